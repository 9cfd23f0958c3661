package io.shredlog.migration;

import static io.shredlog.migration.Customers.record;
import static io.shredlog.migration.Customers.row;
import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.Ledger;
import io.shredlog.records.Event;
import io.shredlog.sealing.ids.KeyIds;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records of a table whose key has gone, though the rule for keys did not take the whole row. */
class KeylessRowsTest {
  private static final String BUYERS_KEY =
      """
      version: 2
      entities:
        "*":
          clear: [$.buyer, $.seller]
          people:
            - {id: $.buyer, owns: ["key:$.mail", $.name]}
            - {id: $.seller, owns: [$.shop]}
      """;

  private static final String QUARANTINING =
      """
      version: 2
      type: $.type
      unattributed: quarantine
      entities:
        customer: {clear: [$.type], people: [{id: key, owns: [key, $]}]}
        no_value: {people: [{id: key, owns: [key]}]}
      """;

  private static Event sale(int buyer, int seller) {
    return record(
        "{\"mail\":\"m%d\"}".formatted(buyer),
        "{\"buyer\":%d,\"seller\":%d,\"name\":\"Ada\",\"shop\":\"Ben's\"}"
            .formatted(buyer, seller));
  }

  @Test
  void aLivingPersonsValuesAreServedThoughAnEarlierPolicysErasureTookTheKey() {
    var table = new Customers(1, BUYERS_KEY, "cleanup.policy=delete");
    table.write(sale(1, 8), sale(2, 9), sale(1, 2));
    table.site.erase(ErasureState.ERASED, "1", "2");
    String clearKeys =
        BUYERS_KEY.replace("\"key:$.mail\", ", "").replace("clear: [", "clear: [key, ");
    table.site.readers(clearKeys).writers().backfill().cutover().retire();
    table.alter(null, "cleanup.policy=compact");
    assertOnlyShopsOf(table, 0L, 1L);
    assertOnlyShopsOf(table.compact(), 0L, 1L);

    table.site.readers(clearKeys + "# again\n").writers();
    assertOnlyShopsOf(table, 0L, 1L);
    table.site.backfill().cutover().retire();

    table.site.erase(ErasureState.ERASED, "8");
    assertOnlyShopsOf(table, 1L);
    assertOnlyShopsOf(table.compact(), 1L);
  }

  /** What is left of two keys is equal, so neither may be served. */
  private static void assertOnlyShopsOf(Customers table, Long... offsets) {
    assertThat(table.read())
        .allMatch(event -> event.key() == null && event.valueText().contains("Ben's"))
        .noneMatch(event -> event.valueText().contains("Ada"))
        .map(Event::offset)
        .containsExactly(offsets);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQuarantinedRecordReplacesNoRowWhetherOrNotAPassMeetsIt(boolean pass) {
    var table = new Customers(2, QUARANTINING);
    Event good = table.write(row(1, 0), record("1", "{\"type\":\"new\"}")).getFirst();
    if (pass) {
      table.compact();
    }

    var node = table.site.anyNode();
    var stream = StreamInfo.require(node.metadata().image(), STREAM);
    var key = table.site.keys.get(node.self().id()).hasher().quarantine(stream.id(), 0);
    table.site.world.await(Ledger.connect(node).erase(KeyIds.of(List.of(key)), "gone", "tester"));
    table.sleep(15);
    assertThat(table.read()).containsExactly(good);
    assertThat(table.compact().read()).containsExactly(good);
  }
}
