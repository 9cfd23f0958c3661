package io.shredlog.migration.backfill;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Pool;
import io.shredlog.env.Repeat;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.api.FindingGroup;
import io.shredlog.partitions.LargeEvents;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.RangeFilter;
import io.shredlog.partitions.Sealing;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.records.EventBatch;
import io.shredlog.schemas.MissingSchemas;
import io.shredlog.sealing.Finding;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.block.Cuts;
import io.shredlog.sealing.ids.KeyId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Seals a stretch of the old stream into blocks. It works in steps of some ten thousand events,
 * which share one key look-up. It needs no replica and no disk.
 */
final class StretchSealer {
  /** Small enough to stay in a core's cache from decoding to scanning, and again from sealing. */
  static final int PART_BYTES = 128 << 10;

  /** Making keys costs a round of Raft in every shard, however few they are. */
  private static final int STEP_BYTES = 7 << 20;

  private static final int MAX_PARTS = 64;

  /** These fill two blocks, in about 4 ms. */
  private static final int PARTS_A_TASK = 8;

  /** A person takes far more memory here than the few bytes with which an event can name them. */
  private static final int MAX_PEOPLE = 64 << 10;

  private static final Optional<RangeFilter.Factory> FILTERS =
      ServiceLoader.load(RangeFilter.Factory.class, StretchSealer.class.getClassLoader())
          .findFirst();

  /** Whose events they are, and how to seal them. The format is that of a range file. */
  record Order(
      String streamId,
      PartitionId partition,
      @Nullable List<String> earlierPolicies,
      String policy,
      int format,
      @Nullable KeyId destroyedQuarantineKey,
      @Nullable Long epochDay) {}

  /** Where the blocks go. */
  interface Sink {
    /** Takes whole blocks, in a buffer that is then reused. */
    void append(ByteBuffer blocks);

    /** Completes when it is ready for more. */
    CompletableFuture<Void> room();
  }

  /** A blocked stretch has findings that are not quarantined, and its blocks are of no use. */
  record Result(boolean blocked, List<FindingGroup> findings) {}

  private record Part(EventBatch events, SealPlan plan) {}

  private final class Scratch {
    final List<Part> parts = new ArrayList<>();
    final Sealing sealing = new Sealing(env, keys, quarantines);
    final EventBatch spare = new EventBatch();
    final BlockEncoder blocks = new BlockEncoder();

    Part part(int number) {
      if (number == parts.size()) {
        parts.add(new Part(new EventBatch(), SealPlan.forWindows().forBlocks()));
      }
      return parts.get(number);
    }

    /** Each part keeps the most that it has held, and in time every one may have held a window. */
    void trim() {
      if (parts.stream().mapToLong(part -> part.events.capacityBytes()).sum() > 4L * STEP_BYTES) {
        parts.clear();
      }
    }
  }

  private final Env env;
  private final Keys keys;
  private final Partitions partitions;
  private final Quarantines quarantines;
  private final Pool<Scratch> scratches;

  StretchSealer(NodeContext node, Keys keys, Partitions partitions, int mostAtOnce) {
    this.scratches = new Pool<>(mostAtOnce, Scratch::new);
    this.env = node.env();
    this.keys = keys;
    this.partitions = partitions;
    this.quarantines = new Quarantines(node, keys);
  }

  /** Call it on the bulk workers. The function gives the people to whom an event was assigned. */
  CompletableFuture<Result> seal(
      Order order, OldEvents source, LongFunction<List<KeyId>> assigned, Sink sink) {
    Function<Scratch, CompletableFuture<Result>> work =
        scratch -> new Run(order, source, assigned, sink, scratch).start();
    return source.largestEventBytes() > LargeEvents.ORDINARY_BYTES
        ? work.apply(new Scratch())
        : scratches.lend(work);
  }

  /** Lets go of the buffers. */
  void rest() {
    scratches.empty();
  }

  /** The sealing of one stretch. Its steps run one after another, on any worker. */
  private final class Run {
    private final Order order;
    private final OldEvents source;
    private final LongFunction<List<KeyId>> assigned;
    private final Sink sink;
    private final Scratch scratch;
    private final @Nullable RangeFilter filter;
    private List<FindingGroup> findings = List.of();
    private boolean blocked;
    // What has been scanned, and waits for its keys.
    private int parts;
    private long bytes;
    private long growth;

    Run(
        Order order,
        OldEvents source,
        LongFunction<List<KeyId>> assigned,
        Sink sink,
        Scratch scratch) {
      this.order = order;
      this.source = source;
      this.assigned = assigned;
      this.sink = sink;
      this.scratch = scratch;
      String stream = order.partition().stream();
      this.filter = FILTERS.flatMap(factory -> factory.forRange(env.disk(), stream)).orElse(null);
      scratch.blocks.begin(order.format(), rules(), sink::append);
      scratch.sealing.clear();
    }

    private StreamRules rules() {
      StreamRules rules =
          partitions.rules(
              order.streamId(),
              Objects.requireNonNullElse(order.earlierPolicies(), List.of()),
              order.policy());
      return Quarantines.forHistory(rules, order.destroyedQuarantineKey(), order.epochDay());
    }

    CompletableFuture<Result> start() {
      return Repeat.on(env.threads().bulk(), this::step)
          .whenComplete((_, _) -> scratch.sealing.clear())
          .thenApply(_ -> new Result(blocked, findings));
    }

    private CompletableFuture<Boolean> step() {
      while (source.hasBatch() && !isFull()) {
        scanPart();
      }
      return isFull() || source.isSpent() ? sealScanned() : source.readMore();
    }

    private boolean isFull() {
      return bytes >= STEP_BYTES
          || growth >= STEP_BYTES
          || parts == MAX_PARTS
          || scratch.sealing.people().size() >= MAX_PEOPLE;
    }

    private void scanPart() {
      Part part = scratch.part(parts++);
      var form = source.decode(part.events.clear(), PART_BYTES);
      scratch.sealing.scan(
          order.streamId(), rules().assigning(assigned::apply), part.events, form, part.plan);
      source.resumeAfter(part.plan);
      record(part.plan);
      blocked |= !part.plan.sealable();
      bytes += part.events.heldBytes();
      growth += part.plan.growthBytes();
    }

    private CompletableFuture<Boolean> sealScanned() {
      // A blocked range is still read to its end, so that one amendment can answer every finding.
      return (blocked || parts == 0 ? Futures.done() : sealParts(scratch.parts.subList(0, parts)))
          .thenApply(
              _ -> {
                scratch.sealing.clear();
                scratch.trim();
                parts = 0;
                bytes = 0;
                growth = 0;
                if (source.isSpent()) {
                  scratch.blocks.flush();
                }
                return !source.isSpent();
              });
    }

    private CompletableFuture<Void> sealParts(List<Part> scanned) {
      Iterator<Part> left = scanned.iterator();
      Callable<CompletableFuture<Boolean>> step =
          () -> write(left.next()).thenApply(_ -> left.hasNext());
      return scratch
          .sealing
          .findKeys(Keys.Urgency.BULK)
          .thenCompose(_ -> Repeat.inRuns(env.threads().bulk(), PARTS_A_TASK, step));
    }

    private void record(SealPlan plan) {
      List<Finding> found = plan.findings();
      if (!found.isEmpty()) {
        var all = new ArrayList<>(findings);
        List<String> missed = MissingSchemas.namesIn(plan);
        found.forEach(
            one ->
                all.add(FindingGroup.of(order.partition().index(), one.withoutSchemaId(), missed)));
        findings = FindingGroup.merge(all);
      }
    }

    private CompletableFuture<Void> write(Part part) {
      EventBatch sealed = scratch.spare.clear();
      scratch.sealing.seal(part.plan, sealed);
      if (filter == null) {
        scratch.blocks.add(sealed, part.plan.cuts());
      } else {
        scratch.blocks.add(filter.apply(part.plan, sealed), new Cuts());
      }
      return sink.room();
    }
  }
}
