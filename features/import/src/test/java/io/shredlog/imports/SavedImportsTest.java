package io.shredlog.imports;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.SealedSettings;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.env.Codec;
import java.util.List;
import org.junit.jupiter.api.Test;

class SavedImportsTest {
  private static final StreamInfo STREAM =
      new StreamInfo(
          "orders",
          "ab",
          1,
          StreamInfo.Contents.PLAINTEXT,
          null,
          null,
          0,
          0,
          0,
          0,
          false,
          null,
          null);
  private static final Import FOLLOWING =
      new Import(
          "orders",
          "ab",
          7,
          new Import.Address("kafka:9092", "old", new SealedSettings("import/1", "AA==", "AQ==")),
          "topic",
          List.of(1L),
          null,
          false,
          null,
          Import.Groups.UNTOLD,
          null);

  private static Rows with(Import row) {
    return new Rows() {
      @Override
      public <V> V get(Table<V> table, String key) {
        return table.type().cast(table.equals(Import.TABLE) ? row : STREAM);
      }

      @Override
      public <V> List<V> withPrefix(Table<V> table, String prefix) {
        throw new UnsupportedOperationException();
      }
    };
  }

  @Test
  void anImportIsSavedStoppedAndWithoutItsLogin() {
    Import saved =
        Codec.cbor(Import.class).decode(new SavedImports().save(with(FOLLOWING), STREAM));

    assertThat(Import.refusesAppends(with(saved), "orders")).isTrue();
    assertThat(saved.source()).isEqualTo(new Import.Address("kafka:9092", "old", null));
    assertThat(saved.stopped()).contains("stream import");
    assertThat(saved.stoppedForGood()).isFalse();
  }

  @Test
  void aPromotedOneIsNotSaved() {
    Import promoted = FOLLOWING.promotedAt(List.of(9L), Import.Groups.UNTOLD);

    assertThat(new SavedImports().save(with(promoted), STREAM)).isNull();
  }

  @Test
  void oneThatAnEarlierReleaseDidNotSaveIsStoppedAndTakesItsTopicsIdWhenResumed() {
    Import row =
        SavedImports.unsaved(
            STREAM, "the source of stream 'orders': topic 'old' at a:1,b:2", List.of(4L));

    assertThat(Import.refusesAppends(with(row), "orders")).isTrue();
    assertThat(row.source()).isEqualTo(new Import.Address("a:1,b:2", "old", null));
    assertThat(row.stopped()).contains("stream import", "stream promote");
    Import resumed = row.following("ab", row.source(), "first");
    assertThat(resumed.following("ab", row.source(), "second").topicId()).isEqualTo("first");
  }
}
