package io.shredlog.formats;

import static io.shredlog.formats.FramedStream.event;
import static io.shredlog.formats.FramedStream.framed;
import static io.shredlog.sealing.schema.Schema.Format.PROTOBUF;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.envsim.KnownBug;
import io.shredlog.records.Event;
import io.shredlog.sealing.Form;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stored form doesn't show which choice of a oneof was set, wherever a serializer put it. */
class FieldOrderTest {
  private static final String POLICY =
      "{version: 2, entities: {result: {clear: [$.id, $.at], people: [{id: $.id, owns: [$]}]}}}";

  /** All that can be read of the record without its key. */
  private static String readable(Event sealed, int ciphertextBytes) {
    byte[] header = sealed.headers().getLast().value();
    return HexFormat.of().formatHex(sealed.value())
        + HexFormat.of().formatHex(Arrays.copyOf(header, header.length - ciphertextBytes));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          oneof o { int32 a = 2; int32 b = 3; } int32 at = 4;                           | 2063 1001, 2063 1801 | 20
          oneof o { int32 a = 2; int32 b = 4; } int32 at = 3;                           | 1863 1001, 1863 2001, 1001 1863 | 20
          oneof o { int32 a = 2; int32 b = 4; int32 c = 6; } int32 at = 3; bool ill = 5; | 1863 1001, 1863 2001, 1863 3001 | 22
          oneof o { int32 a = 2; int32 b = 6; } oneof p { int32 c = 3; int32 d = 4; }   | 1001 1801, 3001 1801, 3001 2001, 1001 2001 | 24
          """)
  void everyChoiceIsStoredAlike(String fields, String messages, int ciphertextBytes) {
    FramedStream stream =
        new FramedStream(POLICY)
            .with(
                1,
                PROTOBUF,
                "syntax = \"proto3\"; message Result { int32 id = 1; " + fields + " }");
    List<Event> events =
        Arrays.stream(messages.replace(" ", "").split(","))
            .map(message -> event(framed(1, HexFormat.of().parseHex("000811" + message))))
            .toList();
    List<Event> sealed = events.stream().map(stream::seal).toList();

    assertThat(sealed.stream().map(one -> readable(one, ciphertextBytes)).distinct()).hasSize(1);
    assertThat(sealed.stream().map(stream::open)).containsExactlyElementsOf(events);
    stream.erase("17");
    assertThat(sealed.stream().map(stream::open).distinct())
        .containsExactlyElementsOf(stream.mask(events, Form.PRODUCED).stream().distinct().toList())
        .hasSize(1);
  }

  @KnownBug("sealing-12")
  @Test
  void aBooleanThatIsWrittenOutOfTurnIsStoredAsAnUnsetOneIs() {
    FramedStream stream =
        new FramedStream(POLICY)
            .with(
                1,
                PROTOBUF,
                "syntax = \"proto3\"; message Result { int32 id = 1; bool ill = 2; int32 at = 3; string note = 4; }");
    // The notes make up for the boolean's two bytes.
    Event set = event(framed(1, HexFormat.of().parseHex("0008111863" + "1001" + "220178")));
    Event unset = event(framed(1, HexFormat.of().parseHex("0008111863" + "2203787878")));

    assertThat(readable(stream.seal(set), 23)).isEqualTo(readable(stream.seal(unset), 23));
  }
}
