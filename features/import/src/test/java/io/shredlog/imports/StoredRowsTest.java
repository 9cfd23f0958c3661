package io.shredlog.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.SealedSettings;
import io.shredlog.cluster.Table;
import io.shredlog.env.Codec;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An import's rows, as version 1 of the metadata has them. */
class StoredRowsTest {
  @Test
  void anImportStillOpens() {
    var settings = new SealedSettings("import/1", "AA==", "AQ==");
    var source = new Import.Address("kafka:9092", "old", settings);

    assertStored(
        new Import(
            "orders",
            "ab",
            7,
            source,
            "topic",
            List.of(1L),
            "why",
            false,
            List.of(9L),
            Import.Groups.UNTOLD,
            null,
            null),
        Import.class,
        "v2ZzdHJlYW1mb3JkZXJzaHN0cmVhbUlkYmFib2NsYWltZWRBdE1pbGxpcwdmc291cmNlv2dzZXJ2ZXJz"
            + "amthZmthOjkwOTJldG9waWNjb2xka2NyZWRlbnRpYWxzv2ZzZWNyZXRoaW1wb3J0LzFlbm9uY2VkQUE9"
            + "PWpjaXBoZXJ0ZXh0ZEFRPT3//2d0b3BpY0lkZXRvcGljbHN0YXJ0T2Zmc2V0c4EBZ3N0b3BwZWRjd2h5"
            + "bGZpbmFsT2Zmc2V0c4EJ/w==");
  }

  @Test
  void aMismatchIsAlarmedAboutForAsLongAsItsRowStands() {
    var source = new Import.Address("kafka:9092", "old", null);
    var row =
        new Import(
            "orders",
            "ab",
            7,
            source,
            "t",
            List.of(1L),
            null,
            false,
            null,
            Import.Groups.UNTOLD,
            null,
            null);
    Codec<Import> codec = Codec.cbor(Import.class);

    Import stopped =
        codec.decode(codec.encode(row.stoppedBy(new ImportStopped("It differs.", "refund"))));

    assertThat(stopped.accepting(true, List.of()).alarms())
        .extracting(Alarm::kind, Alarm::entityType)
        .containsExactly(tuple("import-stopped", null), tuple("import-mismatch", "refund"));
    assertThat(stopped.promotedAt(List.of(9L), row.groups()).alarms()).isEmpty();
    assertThat(stopped.following("ab", source, "t").alarms()).isEmpty();
  }

  @Test
  void itsComparisonStillOpens() {
    assertStored(
        new CheckProgress("ab", 2, 9, Map.of("order", 5L), 3, null, null),
        CheckProgress.class,
        "v2hzdHJlYW1JZGJhYmlwYXJ0aXRpb24CZ3Rocm91Z2gJZmV2ZW50c79lb3JkZXIF/2dza2lwcGVkA/8=");
  }

  @Test
  void aComparisonThatKeptNoLastEventStartsAgainUnlessItsImportIsPromoted() {
    var stored = new CheckProgress("ab", 0, 9, Map.of("order", 5L), 3, null, null);
    var rows =
        new Rows() {
          @Override
          @SuppressWarnings("unchecked")
          public <V> V get(Table<V> table, String key) {
            return (V) stored;
          }

          @Override
          public <V> List<V> withPrefix(Table<V> table, String prefix) {
            throw new UnsupportedOperationException();
          }
        };
    var source = new Import.Address("kafka:9092", "old", null);
    var row =
        new Import(
            "orders",
            "ab",
            7,
            source,
            "topic",
            List.of(1L),
            null,
            false,
            null,
            Import.Groups.UNTOLD,
            null,
            null);

    assertThat(CheckProgress.of(rows, row, 0))
        .isEqualTo(new CheckProgress("ab", 0, 1, Map.of(), 0, null, null));
    assertThat(CheckProgress.of(rows, row.promotedAt(List.of(9L), row.groups()), 0))
        .isEqualTo(stored);
  }

  private static <T> void assertStored(T row, Class<T> type, String base64) {
    assertThat(Codec.cbor(type).decode(Base64.getDecoder().decode(base64))).isEqualTo(row);
  }
}
