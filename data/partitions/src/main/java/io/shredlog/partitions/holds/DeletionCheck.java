package io.shredlog.partitions.holds;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.partitions.GuessedKeys;
import io.shredlog.partitions.holds.HoldSearch.Found;
import io.shredlog.partitions.holds.HoldSearch.Stretch;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Refuses to delete events that are, or may be, about someone under a legal hold. */
public final class DeletionCheck implements Streams.DeletionGuard {
  private static final Duration PER_TRY = HoldSearch.ANSWER_WITHIN.plusSeconds(3);
  private static final Duration LIMIT = PER_TRY.plusSeconds(4);
  private static final Found UNREADABLE = new Found(true, List.of(), true, null, null);

  private final NodeContext node;
  private final LegalHolds holds;

  public DeletionCheck(NodeContext node, LegalHolds holds) {
    this.node = node;
    this.holds = holds;
  }

  @Override
  public CompletableFuture<Boolean> check(StreamInfo stream, boolean overrideHolds) {
    return checkWhole(stream, overrideHolds, "stream delete");
  }

  @Override
  public CompletableFuture<Boolean> checkAlteration(StreamInfo stream, boolean overrideHolds) {
    return checkWhole(stream, overrideHolds, "stream alter");
  }

  private CompletableFuture<Boolean> checkWhole(
      StreamInfo stream, boolean overrideHolds, String command) {
    return GuessedKeys.listNoted(node, stream)
        .thenCompose(_ -> check(stream, whole(stream, null), overrideHolds, command));
  }

  /** Says whether anyone is held. The command is the one that could override the holds. */
  CompletableFuture<Boolean> check(
      StreamInfo stream, List<Stretch> doomed, boolean overrideHolds, String command) {
    if (!stream.mayHoldPersonalData()) {
      return CompletableFuture.completedFuture(false);
    }
    return holds
        .latest()
        .thenCompose(
            held ->
                held.people().isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : Futures.all(doomed.stream().map(this::searchIfReadable).toList())
                        .thenAccept(found -> judge(stream, held, found, overrideHolds, command))
                        .thenApply(_ -> true));
  }

  /**
   * Refuses if an event under one of the stream's quarantine keys names someone who is held, or is
   * one that the policy no longer quarantines. It looks twice, the second time at what was appended
   * during the first.
   */
  public CompletableFuture<Void> checkUnder(StreamInfo stream, KeyIds keys) {
    Supplier<CompletableFuture<Void>> look =
        () ->
            Futures.all(whole(stream, keys).stream().map(this::search).toList())
                .thenAccept(found -> judgeQuarantine(stream, found));
    return look.get().thenCompose(_ -> look.get());
  }

  private static List<Stretch> whole(StreamInfo stream, @Nullable KeyIds under) {
    return stream.groups().stream().map(g -> new Stretch(g, Long.MAX_VALUE, under)).toList();
  }

  private static void judgeQuarantine(StreamInfo stream, List<Found> found) {
    for (int partition = 0; partition < found.size(); partition++) {
      Found one = found.get(partition);
      if (!one.refs().isEmpty()) {
        throw Refusal.conflict(
            "The quarantined event at offset %s of partition %d names someone under %s. Keep it with `shredlog quarantine assign %s`, or see `shredlog hold release`."
                .formatted(
                    Objects.toString(one.offset(), "unknown"),
                    partition,
                    LegalHolds.describe(one.refs()),
                    stream.name()));
      }
      if (one.attributed() != null) {
        throw Refusal.conflict(
            "The policy now attributes or clears the quarantined event at offset %d of partition %d, and this key would take it too. First run `shredlog migrate run %s --policy FILE --again` with the present policy, which keeps such events."
                .formatted(one.attributed(), partition, stream.name()));
      }
    }
    if (!found.stream().allMatch(Found::finished)) {
      throw Refusal.timedOut(
          "Stream '%s' is still being searched for quarantined events that must be kept. Try again in a while."
              .formatted(stream.name()));
    }
  }

  private CompletableFuture<Found> search(Stretch stretch) {
    return node.leaders().call(stretch.group(), HoldSearch.SEARCH, stretch, PER_TRY, LIMIT);
  }

  private CompletableFuture<Found> searchIfReadable(Stretch stretch) {
    return search(stretch).exceptionally(_ -> UNREADABLE);
  }

  private static void judge(
      StreamInfo stream,
      LegalHolds.Held held,
      List<Found> found,
      boolean overrideHolds,
      String command) {
    List<String> refs = found.stream().flatMap(one -> one.refs().stream()).toList();
    if (!refs.isEmpty()) {
      throw Refusal.conflict(
          "Stream '%s' has events of people under %s. See `shredlog hold release`."
              .formatted(stream.name(), LegalHolds.describe(refs)));
    }
    if (!found.stream().allMatch(Found::finished)) {
      throw Refusal.timedOut(
          "Stream '%s' is still being searched for people under %s. Try again in a while."
              .formatted(stream.name(), held.refs()));
    }
    if (!overrideHolds && found.stream().anyMatch(Found::unattributed)) {
      throw Refusal.conflict(
          "Stream '%s' may have events of people under %s: it has no policy, events that name nobody, or a partition that can't be read. If you know that it has none, run `shredlog %3$s %1$s` with --override-holds, which is audited."
              .formatted(stream.name(), held.refs(), command));
    }
  }
}
