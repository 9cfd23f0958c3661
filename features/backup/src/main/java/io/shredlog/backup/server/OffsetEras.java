package io.shredlog.backup.server;

import io.shredlog.backup.server.BackupFact.OffsetEra;
import io.shredlog.cluster.Alarms;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.keeper.Identity;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.SkipRecord;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the ledger how far this node's partitions have skipped. A backup knows nothing of later
 * skips, and a takeover from it must go past them all.
 */
final class OffsetEras implements SkipRecord {
  private static final Duration PERIOD = Duration.ofMillis(500);

  /** Within the time that most clients wait for an answer. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** No run of skips gets further. An imported topic may begin anywhere. */
  private static final long LAST_ERA = 1_000_000;

  private final Alarms alarms;
  private final Keys keys;
  private final Partitions partitions;
  private final Loop loop;
  private volatile long noted;

  /** It belongs to the loop, and never fails. */
  private CompletableFuture<?> noting = Futures.done();

  OffsetEras(NodeContext node, Keys keys, Partitions partitions) {
    this.alarms = node.alarms();
    this.keys = keys;
    this.partitions = partitions;
    this.loop = node.env().threads().sharedLoop();
  }

  void start() {
    partitions.recordSkipsIn(this);
    loop.every(PERIOD, this::look);
  }

  @Override
  public boolean fallsShortOf(long era) {
    return era >= noted + LostOffsets.SLACK / 2 && worthNoting(era) && !keys.readOnly();
  }

  @Override
  public CompletableFuture<?> raise(long era) {
    return loop.within(PATIENCE, loop.compose(() -> noteInTurn(era)), "").exceptionally(_ -> null);
  }

  private CompletableFuture<Void> noteInTurn(long era) {
    CompletableFuture<Void> done = noting.thenComposeAsync(_ -> note(era), loop);
    noting = done.exceptionally(_ -> null);
    return done;
  }

  private CompletableFuture<Void> note(long era) {
    if (era <= noted || !keys.leased() || keys.readOnly()) {
      return Futures.done();
    }
    return alarms
        .watch(
            "tell the keepers of skipped offsets",
            Catalogue.write(keys.tables().ledger(), new OffsetEra(era, 0)))
        .thenRun(() -> noted = era);
  }

  /**
   * The era for the takeover that began this epoch. A short skip is noted only after it is made,
   * and releases before 0.3.0 noted none, so it leaves room.
   */
  static OffsetEra forTakeover(Catalogue catalogue, Identity identity) {
    long used =
        catalogue.all(OffsetEra.class).stream()
            .filter(era -> era.takeover() != identity.epoch())
            .mapToLong(OffsetEra::era)
            .max()
            .orElse(0);
    return new OffsetEra(
        Math.max(used + LostOffsets.SLACK, identity.epoch() * LostOffsets.SLACK), identity.epoch());
  }

  static boolean worthNoting(long era) {
    return era <= LAST_ERA;
  }

  private void look() {
    long reached =
        partitions.hosted().stream()
            .mapToLong(partition -> partition.state().appendedEnd() / LostOffsets.SKIP)
            .filter(OffsetEras::worthNoting)
            .max()
            .orElse(0);
    if (reached > noted && noting.isDone()) {
      var _ = noteInTurn(reached);
    }
  }
}
