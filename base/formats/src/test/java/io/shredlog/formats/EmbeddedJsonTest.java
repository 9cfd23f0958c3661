package io.shredlog.formats;

import static io.shredlog.formats.FramedStream.event;
import static io.shredlog.formats.FramedStream.framed;
import static io.shredlog.sealing.schema.Schema.Format.AVRO;
import static io.shredlog.sealing.schema.Schema.Format.PROTOBUF;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Event;
import io.shredlog.sealing.Form;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a policy looks into is never clear merely because it is not a string of JSON. */
class EmbeddedJsonTest {
  private static final String POLICY =
      """
      version: 2
      entities:
        outbox:
          clear: [$.id, $.payload.**]
          people: [{id: [$.id, "$.payload{}.id"], owns: ["$.payload{}.email"]}]
      """;
  private static final String JSON = "{\"email\":\"secret\",\"total\":9}";

  private static FramedStream avro(String payload) {
    String schema =
        """
        {"type":"record","name":"Outbox","fields":[{"name":"id","type":["null","long"]},{"name":"payload","type":%s}]}"""
            .formatted(payload);
    return new FramedStream(POLICY).with(1, AVRO, schema);
  }

  private static Event binary(String bytes) {
    return event(framed(1, bytes.getBytes(ISO_8859_1)));
  }

  private static String avroBytes(String content) {
    return (char) (2 * content.length()) + content;
  }

  /** The value once person 1 is erased, which sealing and masking must agree on. */
  private static String afterErasure(FramedStream stream, Event event) {
    Event sealed = stream.seal(event);
    assertThat(stream.open(sealed)).isEqualTo(event);
    Event opened = stream.erase("1").open(sealed);
    assertThat(stream.mask(List.of(event), Form.PRODUCED)).containsExactly(opened);
    assertThat(stream.open(stream.seal(List.of(opened), Form.MASKED))).containsExactly(opened);
    return new String(opened.value(), ISO_8859_1);
  }

  @Test
  void bytesAreLookedIntoLikeAString() {
    String blanked = JSON.replace("\"secret\"", "null");
    assertThat(afterErasure(avro("\"bytes\""), binary("\2\2" + avroBytes(JSON))))
        .endsWith(avroBytes(blanked));

    FramedStream protobuf =
        new FramedStream(POLICY)
            .with(
                1,
                PROTOBUF,
                "syntax = \"proto3\"; message Outbox { int64 id = 1; bytes payload = 2; }");
    assertThat(afterErasure(protobuf, binary("\0\10\1\22" + (char) JSON.length() + JSON)))
        .endsWith((char) blanked.length() + blanked);
  }

  @Test
  void anIdInBytesNamesItsPerson() {
    Event event = binary("\0" + avroBytes(JSON.replace("total\":9", "id\":1")));
    assertThat(afterErasure(avro("\"bytes\""), event)).doesNotContain("secret");
  }

  @Test
  void bytesThatCannotBeLookedIntoAreSealedWhole() {
    assertThat(afterErasure(avro("\"bytes\""), binary("\2\2" + avroBytes("\377secret"))))
        .doesNotContain("secret");
    String fixed = "{\"type\":\"fixed\",\"name\":\"F\",\"size\":" + JSON.length() + "}";
    assertThat(afterErasure(avro(fixed), binary("\2\2" + JSON))).doesNotContain("secret");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'email':'secret'}",
        "['secret']",
        "'\\'{\\\\\\'email\\\\\\':\\\\\\'secret\\\\\\'}\\''"
      })
  void soAreAnObjectAListAndJsonThatIsEncodedTwice(String payload) {
    Event event = Event.of(0, null, ("{'id':1,'payload':" + payload + "}").replace('\'', '"'));
    assertThat(afterErasure(new FramedStream(POLICY), event))
        .isEqualTo("{\"id\":1,\"payload\":null}");
  }
}
