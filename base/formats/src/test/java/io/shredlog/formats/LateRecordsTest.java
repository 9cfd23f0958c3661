package io.shredlog.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.schema.Schema;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which binary records count as late writes, and so are refused or raise the alarm. */
class LateRecordsTest {
  @ParameterizedTest
  @CsvSource({"1, 0e00, false", "1, 0e020400, true", "2, 000807, false", "2, 0008071001, true"})
  void onlyOneWhoseErasedFieldIsSet(int schema, String hex, boolean isLate) {
    FramedStream stream =
        new FramedStream(
                "{version: 2, entities: {e: {clear: [$.id], people: [{id: $.id, owns: [$.ads]}]}}}")
            .with(
                1,
                Schema.Format.AVRO,
                """
                {"type": "record", "name": "Order", "fields": [{"name": "id", "type": "int"},
                 {"name": "ads", "type": {"type": "array", "items": "int"}}]}
                """)
            .with(
                2,
                Schema.Format.PROTOBUF,
                "syntax = \"proto3\"; message Order { int32 id = 1; bool ads = 2; }")
            .erase("7");
    var order = FramedStream.event(FramedStream.framed(schema, HexFormat.of().parseHex(hex)));

    SealPlan plan = stream.scan(Collections.nCopies(300, order), Form.PRODUCED);

    assertThat(plan.losesValues(0)).isEqualTo(isLate);
    assertThat(plan.seal(new Random(1), new EventBatch())).isEqualTo(isLate ? 300 : 0);
  }
}
