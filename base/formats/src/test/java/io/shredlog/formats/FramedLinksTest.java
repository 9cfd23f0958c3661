package io.shredlog.formats;

import static io.shredlog.sealing.schema.Schema.Format.AVRO;
import static io.shredlog.sealing.schema.Schema.Format.PROTOBUF;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.LinkReader;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FramedLinksTest {
  private final FramedStream merges =
      new FramedStream(
              """
              version: 2
              entities:
                merge:
                  clear: [$.user]
                  people: [{id: $.user, owns: [$.old], also_known_as: [{id: $.old}]}]
              """)
          .with(
              1,
              AVRO,
              """
              {"type":"record","name":"M","fields":[
                {"name":"user","type":"long"},{"name":"old","type":"long"}]}""")
          .with(2, PROTOBUF, "syntax = \"proto3\"; message M { int64 user = 1; int64 old = 2; }");

  @ParameterizedTest
  @CsvSource({"1, 020a", "2, 0008011005"})
  void anErasedNumberIsNoLinkToPersonZero(int schema, String payload) {
    byte[] value = FramedStream.framed(schema, HexFormat.of().parseHex(payload));
    Event sealed = merges.seal(FramedStream.event(value));

    assertThat(linksIn(sealed)).containsExactly("1>5");
    merges.erase("1");
    assertThat(linksIn(sealed)).isEmpty();
  }

  private List<String> linksIn(Event sealed) {
    var links = new ArrayList<String>();
    new LinkReader(merges.rules)
        .read(
            EventBatch.of(List.of(merges.open(sealed))),
            0,
            "merge",
            (_, person, other) -> links.add(person.text() + ">" + other.text()));
    return links;
  }
}
