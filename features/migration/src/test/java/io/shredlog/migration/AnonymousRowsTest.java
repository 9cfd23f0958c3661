package io.shredlog.migration;

import static io.shredlog.migration.Customers.record;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Env;
import io.shredlog.partitions.LogCut;
import io.shredlog.partitions.compaction.ExposedRecords;
import io.shredlog.partitions.compaction.KeyMap;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.List;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table with sealed keys and anonymous events, which release 0.4.0 and the simulator accept. */
class AnonymousRowsTest {
  private static final String POLICY =
      """
      version: 2
      type: $.type
      entities:
        cart:
          anonymous: {expire: 30d}
          people: [{id: key:$.user, owns: [key, $.items]}]
        no_value:
          anonymous: {expire: 1d}
          people: [{id: key:$.user, owns: [key]}]
      """;
  private static final String KEY = "{\"user\":null,\"session\":\"s1\"}";

  private Customers table = new Customers(1, POLICY);

  @BeforeEach
  void deleteACart() {
    table.write(stampedNow("{\"type\":\"cart\",\"items\":\"a hat\"}"), stampedNow(null));
  }

  /** An old timestamp would make a pass due at once. */
  private Event stampedNow(String value) {
    Event event = record(KEY, value);
    long now = table.site.anyNode().env().clock().epochMillis();
    return new Event(0, now, event.key(), event.value(), List.of());
  }

  @Test
  void itRaisesAnAlarmWhileTheRowIsStillDeleted() {
    table.site.awaitAlarm("table-anonymous");
    assertThat(table.read()).isEqualTo(table.written);
  }

  @Test
  void thePassThatTheAlarmAdvisesDropsTheDeletedValue() {
    table.beginPass();
    table.sleep(30);
    assertThat(table.read()).as("%s", table.progress()).isEqualTo(table.last());
  }

  @Test
  void whatABackupLeavesOutIsFoundInAnyMemory() {
    table.alter(null, "min.compaction.lag.ms=3600000");
    var random = table.site.world.random();
    long now = table.site.anyNode().env().clock().epochMillis();
    for (int n = 0; n < 200; n++) {
      String key = KEY.replace("s1", "s" + random.nextInt(40));
      Event event = record(key, random.nextInt(3) == 0 ? null : "{\"type\":\"cart\",\"items\":1}");
      table.write(new Event(0, now, event.key(), event.value(), List.of()));
    }
    List<Event> all = table.written;
    assertThat(table.read()).isEqualTo(all);
    List<Event> deleted =
        all.stream()
            .filter(
                old ->
                    all.stream()
                        .filter(one -> one.offset() > old.offset() && one.value() == null)
                        .anyMatch(one -> one.keyText().equals(old.keyText())))
            .toList();

    Env env = table.site.cluster.context(table.site.leader(0)).env();
    for (long bytes : new long[] {KeyMap.bytesFor(3), 1 << 20}) {
      LongPredicate exposed =
          table.site.world.await(
              ExposedRecords.find(env, table.leader(), 0, LogCut.at(all.size()), bytes));
      assertThat(all.stream().filter(one -> exposed.test(one.offset()))).isEqualTo(deleted);
    }
  }

  @Test
  void theRowStaysDeletedWhenItsTombstoneExpires() {
    table.site.world.machines().forEach(machine -> machine.jumpWallClock(Duration.ofDays(3)));
    table.sleep(45);

    assertThat(Customers.fold(table.read().stream().filter(one -> one.key() != null).toList()))
        .isEmpty();
    // The tombstone itself goes only after a pass.
    table.sleep(45);
    assertThat(table.read()).isEmpty();
  }

  @Test
  void theTombstoneWaitsUnderAnAlarmForAPassThatCannotRun() {
    table.alter(null, "min.compaction.lag.ms=" + Duration.ofDays(10).toMillis());

    passDays(3);
    assertThat(table.read()).isEqualTo(table.written);
    table.site.awaitAlarm("keep-overdue");

    passDays(8);
    assertThat(table.read()).isEmpty();
  }

  @Test
  void theRowStaysDeletedThroughTheMigrationThatTheAlarmAdvises() {
    table.site.readers(
        """
        version: 2
        type: $.type
        entities:
          cart: {clear: [key, $]}
          no_value: {clear: [key]}
        """);

    passDays(3);
    table.site.writers().backfill().cutover().retire();
    passDays(0);

    assertThat(Customers.fold(table.read().stream().filter(one -> one.key() != null).toList()))
        .isEmpty();
  }

  @Test
  void recordsThatExpireInTheirOrderWaitForNoPass() {
    table = new Customers(2, POLICY.replace("30d", "1d"), "min.compaction.lag.ms=8640000000");
    deleteACart();

    passDays(3);

    assertThat(table.read()).isEmpty();
    assertThat(table.progress().passes()).isZero();
  }

  private void passDays(int days) {
    table.site.world.machines().forEach(machine -> machine.jumpWallClock(Duration.ofDays(days)));
    table.sleep(90);
  }
}
