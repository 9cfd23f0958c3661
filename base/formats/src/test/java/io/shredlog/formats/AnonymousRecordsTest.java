package io.shredlog.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.sealing.Form;
import io.shredlog.sealing.schema.Schema;
import java.nio.ByteBuffer;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which binary records an entity that is declared anonymous gives to their day. */
class AnonymousRecordsTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "16, 0", "12, 300"})
  void anIdOfTheWrongLengthIsAFinding(int idBytes, int findings) {
    FramedStream stream =
        new FramedStream(
                """
                version: 2
                type: schema
                entities:
                  Click:
                    anonymous: {expire: 30d}
                    people: [{id: $.user, as: uuid, owns: [$.ip]}]
                """)
            .with(
                1,
                Schema.Format.AVRO,
                """
                {"type": "record", "name": "Click",
                 "fields": [{"name": "ip", "type": "int"}, {"name": "user", "type": "bytes"}]}
                """);
    byte[] click = ByteBuffer.allocate(2 + idBytes).put((byte) 8).put((byte) (2 * idBytes)).array();
    var clicks = Collections.nCopies(300, FramedStream.event(FramedStream.framed(1, click)));
    assertThat(stream.scan(clicks, Form.PRODUCED).findings()).hasSize(findings);
  }
}
