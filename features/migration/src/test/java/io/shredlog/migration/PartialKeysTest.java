package io.shredlog.migration;

import static io.shredlog.migration.Customers.record;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.keeper.ErasureState;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.View;
import io.shredlog.partitions.pages.Priority;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A table whose keys are sealed only in part. */
class PartialKeysTest {
  private static final String POLICY =
      """
      version: 2
      unattributed: quarantine
      entities:
        "*": {clear: ["key:$.shop"], people: [{id: "key:$.user", owns: ["key:$.email", value]}]}
        no_value: {clear: ["key:$.shop"], people: [{id: "key:$.user", owns: ["key:$.email"]}]}
      """;
  private static final String GUEST = "{\"shop\":\"uk\",\"email\":\"ada@example.com\"}";
  private static final String MEMBER = "{\"shop\":\"uk\",\"user\":7}";

  private static List<String> keysServed(Customers table, View view) {
    var page =
        table.site.world.await(
            ((LocalPartition) table.leader())
                .reads()
                .read(view, 0, 2, 1 << 20, Priority.LIVE, _ -> {}));
    return new EventBatch()
        .read(page.batch().duplicate()).events().stream().map(Event::keyText).toList();
  }

  @Test
  void aKeyThatIsWithheldInPartIsNull() {
    var table = new Customers(1, POLICY);
    table.write(record(GUEST, "{}"), record(MEMBER, "{}"));

    assertThat(keysServed(table, new View(1, true, false))).containsExactly(null, MEMBER);
    assertThat(keysServed(table, new View(1, true, true))).containsExactly(GUEST, MEMBER);
  }

  @Test
  void soIsOneThatADrillWithholdsFromPlaintext() {
    var table = new Customers(2, null);
    table.write(record(GUEST, "{}"), record(MEMBER, "{}"));
    table.site.world.await(
        table.leader().commands().attachPolicy(new PartitionState.AttachedPolicy(1, 1, POLICY)));

    assertThat(keysServed(table, new View(0, true, false, List.of(), View.Masking.AND_QUARANTINED)))
        .containsExactly(null, MEMBER);
  }

  @Test
  void aSealedReaderIsToldThatSuchARecordIsARow() {
    var table = new Customers(3, POLICY);
    table.write(record(MEMBER, "{}"));
    table.site.declare("archive", ConsumerInfo.Reads.SEALED);

    assertThat(table.site.read("archive", 0, 0).getFirst().headers())
        .map(Event.Header::name)
        .containsExactly("shredlog-sealed", "shredlog-row");
  }

  @Test
  void soIsItOfOneWhoseKeyWasErasedBeforeItWasStored() {
    var table = new Customers(4, POLICY);
    table.site.erase(ErasureState.KEY_DESTROYED, "7");
    table.write(record(MEMBER, null), record(MEMBER, "{}"));
    table.site.declare("archive", ConsumerInfo.Reads.SEALED);

    assertThat(table.site.read("archive", 0, 0))
        .map(event -> event.headers().getLast().name())
        .containsExactly("shredlog-row", "shredlog-row");
  }
}
