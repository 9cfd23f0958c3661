package io.shredlog.formats;

import static io.shredlog.formats.FramedStream.event;
import static io.shredlog.formats.FramedStream.framed;
import static io.shredlog.sealing.schema.Schema.Format.AVRO;
import static io.shredlog.sealing.schema.Schema.Format.PROTOBUF;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Event;
import io.shredlog.sealing.Finding.Reason;
import io.shredlog.sealing.Form;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that are damaged, or at a limit, or past it. */
class BadBinaryTest {
  private final FramedStream stream =
      new FramedStream(
              """
              version: 2
              entities:
                node:
                  clear: [$.id]
                  people: [{id: $.id, owns: [$.next, $.name, $.nulls, "$.lists.*[*]", $.vast]}]
              unattributed: quarantine
              """)
          .with(1, AVRO, record("{'name':'next','type':['null','Node']}"))
          .with(
              2,
              PROTOBUF,
              "syntax = 'proto3'; message Node { int64 id = 1; Node next = 2; string name = 3;"
                  + " repeated int32 nulls = 4; map<string, string> vast = 5; }")
          .with(3, AVRO, record("{'name':'nulls','type':{'type':'array','items':'null'}}"))
          .with(
              4,
              AVRO,
              record(
                  "{'name':'lists','type':{'type':'map','values':{'type':'array','items':'int'}}}"))
          .with(5, AVRO, record("{'name':'next','type':'Node'}"))
          .with(
              6,
              AVRO,
              record(
                  "{'name':'vast','type':{'type':'record','name':'V','fields':[{'name':'f','type':{'type':'fixed','name':'F','size':2000000000}}]}}"));

  private static String record(String field) {
    return ("{'type':'record','name':'Node','fields':[{'name':'id','type':'long'}," + field + "]}")
        .replace('\'', '"');
  }

  private @Nullable Reason flaw(int schema, String payload) {
    return flaw(schema, HexFormat.of().parseHex(payload));
  }

  /** Whatever is wrong with it, it is kept and comes back. */
  private @Nullable Reason flaw(int schema, byte[] payload) {
    Event event = event(framed(schema, payload));
    assertThat(stream.open(stream.seal(event))).isEqualTo(event);
    return stream.flaw(event);
  }

  @Test
  void avroNestsAThousandDeep() {
    assertThat(flaw(1, "0202".repeat(999) + "0200")).isNull();
    assertThat(flaw(1, "0202".repeat(1000) + "0200")).isEqualTo(Reason.TOO_COMPLEX);
    assertThat(flaw(5, "02".repeat(100_000))).isEqualTo(Reason.TOO_COMPLEX);
  }

  @Test
  void protobufNestsAHundredDeep() {
    assertThat(flaw(2, nested(100))).isNull();
    assertThat(flaw(2, nested(101))).isEqualTo(Reason.TOO_COMPLEX);
    assertThat(flaw(2, "000801" + "4b".repeat(100_000))).isEqualTo(Reason.TOO_COMPLEX);
  }

  private static byte[] nested(int depth) {
    byte[] message = {};
    for (int level = 0; level < depth; level++) {
      message =
          new Encoded()
              .bytes(new byte[] {8, 1, 0x12})
              .varint(message.length, 0)
              .bytes(message)
              .toByteArray();
    }
    return new Encoded().varint(0, 0).bytes(message).toByteArray();
  }

  @Test
  void aHugeCountIsNotCountedOut() {
    assertThat(flaw(3, nulls(10_000))).isNull();
    for (long count : new long[] {20_000, Long.MAX_VALUE}) {
      assertThat(flaw(3, nulls(count))).isEqualTo(Reason.TOO_COMPLEX);
    }
    assertThat(flaw(3, nulls(Long.MIN_VALUE))).isEqualTo(Reason.TOO_COMPLEX);
  }

  private static byte[] nulls(long count) {
    return new Encoded().zigzag(1, 0).zigzag(count, 0).zigzag(0, 0).toByteArray();
  }

  @Test
  void pathsMayNotDwarfTheirEvent() {
    assertThat(flaw(4, lists(20, 100_000))).isNull();
    assertThat(flaw(4, lists(100_000, 100_000))).isEqualTo(Reason.TOO_COMPLEX);
    assertThat(flaw(4, lists(1000, 1000))).isEqualTo(Reason.TOO_COMPLEX);
    assertThat(flaw(4, lists(1, 250_000))).isNull();
    assertThat(flaw(4, lists(1, 250_001))).isEqualTo(Reason.TOO_COMPLEX);
  }

  private static byte[] lists(int keyLength, int count) {
    var avro =
        new Encoded().zigzag(1, 0).zigzag(1, 0).zigzag(keyLength, 0).bytes(new byte[keyLength]);
    return avro.zigzag(count, 0).bytes(new byte[count + 2]).toByteArray();
  }

  @Test
  void aLengthPastItsEndOrBytesAfterTheEndAreDamage() {
    assertThat(flaw(2, "0008011a0241")).isEqualTo(Reason.MALFORMED_BINARY);
    assertThat(flaw(2, "0008011affffffff0f41")).isEqualTo(Reason.MALFORMED_BINARY);
    assertThat(flaw(2, "0008011a01ff")).isEqualTo(Reason.MALFORMED_BINARY);
    assertThat(flaw(2, "0202")).isEqualTo(Reason.MALFORMED_BINARY);
    assertThat(flaw(2, "")).isEqualTo(Reason.MALFORMED_BINARY);
    assertThat(flaw(1, "020041")).isEqualTo(Reason.MALFORMED_BINARY);
    assertThat(flaw(1, "")).isEqualTo(Reason.MALFORMED_BINARY);
    assertThat(flaw(4, "020108020000000000")).isEqualTo(Reason.MALFORMED_BINARY);
    assertThat(flaw(6, "0241")).isEqualTo(Reason.MALFORMED_BINARY);
  }

  @Test
  void aTruncatedEventGoesWithWhomItNames() {
    Event sealed = stream.seal(event(framed(2, HexFormat.of().parseHex("0008111a05416461"))));
    assertThat(stream.plan.mayHideSomeone(0)).isTrue();
    assertThat(sealed.value()).isNull();
    assertThat(stream.erase("17").open(sealed).value()).isNull();
  }

  /** Each has Ada's name, some damage, and then her id. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1a01ff", // Text that is not UTF-8
        "120107", // A message with a bad tag
        "12031a0541", // A length past its message's end
        "12041202ffff", // The same, two messages down
        "2201ff", // A packed list that is cut short
        "2a0107", // A map entry with a bad tag
        "2a021801", // A map entry with a third field
        "12022001" + "12022002" // A message given twice, with a list in its second part
      })
  void anIdAfterADamagedPartOfProtobufStillNamesItsPerson(String damage) {
    Event event = event(framed(2, HexFormat.of().parseHex("001a03416461" + damage + "0811")));
    Event sealed = stream.seal(event);
    assertThat(stream.plan.mayHideSomeone(0)).isTrue();
    assertThat(stream.open(sealed)).isEqualTo(event);

    assertThat(stream.erase("17").mask(List.of(event), Form.PRODUCED).getFirst().value()).isNull();
    assertThat(stream.open(sealed).value()).isNull();
  }

  @Test
  void whatFollowsALengthThatIsTooShortNamesNobody() {
    // The inner message ends in mid-name, and two of the name's bytes then look like an id.
    assertThat(flaw(2, "00" + "1203" + "1a0541" + "0811" + "4f"))
        .isEqualTo(Reason.MALFORMED_BINARY);
    assertThat(stream.plan.nameless(0)).isTrue();
  }

  @Test
  void endlessDamageIsGivenUpOn() {
    assertThat(flaw(2, "00" + "120107".repeat(200_000) + "0811"))
        .isEqualTo(Reason.MALFORMED_BINARY);
    assertThat(stream.plan.nameless(0)).isTrue();
  }

  @Test
  void twoIdsForOnePersonAreDamage() {
    assertThat(flaw(2, "00080108011a0141")).isNull();
    assertThat(flaw(2, "00080108021a0141")).isEqualTo(Reason.REPEATED_MEMBER);
  }
}
