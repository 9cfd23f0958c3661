package io.shredlog.cluster.streams;

import io.shredlog.cluster.Cleanup;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.Leaders;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.RestoreGuard;
import io.shredlog.cluster.RestoredPartition;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.StreamRule;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.Streams.Alteration;
import io.shredlog.cluster.Streams.DeletionGuard;
import io.shredlog.cluster.Streams.FinalOffset;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.health.HealthCalls.NodeHealth;
import io.shredlog.cluster.health.HealthReporter;
import io.shredlog.cluster.marks.Purge;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.cluster.placement.Capacity;
import io.shredlog.cluster.placement.Placements;
import io.shredlog.cluster.placement.Planner;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Creates, alters, classifies and deletes streams. */
public final class StreamCatalog implements Streams {

  private static final Duration LEADER_WAIT = Duration.ofSeconds(10);

  private final Env env;
  private final Metadata metadata;
  private final Leaders leaders;
  private final HealthReporter health;
  private final PolicyReader policies;
  private volatile DeletionGuard deletionGuard = (_, _) -> CompletableFuture.completedFuture(false);
  private volatile FinalOffset finalOffset = _ -> CompletableFuture.completedFuture(0L);
  private volatile Function<StreamInfo, CompletableFuture<Purge>> purges =
      _ -> CompletableFuture.completedFuture(Purge.NONE);
  private volatile RestoreGuard restoreGuard = RestoreGuard.NONE;
  private volatile BiFunction<Rows, String, Optional<String>> origins = (_, _) -> Optional.empty();

  public StreamCatalog(
      Env env, Metadata metadata, Leaders leaders, HealthReporter health, PolicyReader policies) {
    this.policies = policies;
    this.env = env;
    this.metadata = metadata;
    this.leaders = leaders;
    this.health = health;
    StreamDeletion.reopenAbandoned(env, metadata);
  }

  @Override
  public void check(NewStream stream) {
    StreamInfo.requireUsers(stream.name());
    requireNoDrill(metadata.image(), stream);
    check(metadata.image(), stream);
  }

  /**
   * After a takeover it would get a real namesake's writes. A conflict would say that it exists.
   */
  private void requireNoDrill(Rows rows, NewStream stream) {
    if (restoreGuard.isDrill(rows)
        && !stream.name().startsWith(StreamInfo.OWN_PREFIX)
        && rows.get(StreamInfo.TABLE, stream.name()) == null) {
      throw Refusal.invalid(
          "This cluster is a drill, and has only its backup's streams. Take over first.");
    }
  }

  /** What the stream's maker says that it holds, or else the rule for its name. */
  private static StreamRule ruleFor(Rows rows, NewStream stream) {
    return stream.contents() == null
        ? StreamRule.require(rows, stream.name())
        : new StreamRule(stream.name(), stream.contents(), stream.policy(), List.of());
  }

  private StreamRule check(Rows rows, NewStream stream) {
    NameRules.requireStream(stream.name());
    StreamLimits.require(
        stream.partitions(),
        stream.retentionMillis(),
        stream.retentionBytes(),
        Objects.requireNonNullElse(stream.topicSettings(), Map.of()));
    StreamLimits.requirePolicyIfSealed(stream.contents(), stream.policy());

    if (rows.get(StreamInfo.TABLE, stream.name()) != null) {
      throw Refusal.conflict("Stream '" + stream.name() + "' exists already. Choose another name.");
    }
    StreamRule rule = ruleFor(rows, stream);
    // A restore takes a table as it was, though an earlier release allowed more.
    StreamLimits.requireCleanup(
        Objects.requireNonNullElse(stream.topicSettings(), Map.of()),
        restoreGuard.isDrill(rows) ? null : rule.policy(),
        policies);
    return rule;
  }

  @Override
  public CompletableFuture<StreamInfo> create(NewStream wanted) {
    return createWith(wanted, _ -> {});
  }

  @Override
  public CompletableFuture<StreamInfo> createWith(
      NewStream wanted, Consumer<MetadataEdit> alongside) {
    return create(wanted, env.entropy().hex(16), tx -> requireNoDrill(tx, wanted), alongside);
  }

  @Override
  public CompletableFuture<StreamInfo> create(NewStream wanted, String id) {
    return create(wanted, id, _ -> {}, _ -> {});
  }

  private CompletableFuture<StreamInfo> create(
      NewStream wanted, String id, Consumer<Rows> guard, Consumer<MetadataEdit> alongside) {
    return health
        .overview()
        .thenCompose(
            overview ->
                metadata.transact(
                    tx -> {
                      guard.accept(tx);
                      boolean isNew = tx.get(StreamInfo.TABLE, wanted.name()) == null;
                      StreamInfo stream = add(tx, wanted, id, overview.nodes());
                      if (isNew) {
                        UsedOffsets.requireKnown(tx, stream);
                        alongside.accept(tx);
                      }
                      return stream;
                    }))
        .thenCompose(this::awaitUsable);
  }

  private CompletableFuture<StreamInfo> awaitUsable(StreamInfo stream) {
    return metadata
        .awaitSpread()
        .thenCompose(_ -> awaitLeaders(stream, env.clock().nanos() + LEADER_WAIT.toNanos()))
        .thenApply(_ -> stream);
  }

  @Override
  public void check(Alteration change) {
    altered(metadata.image(), change);
  }

  /**
   * Changes a stream. Without a policy, any legal hold suspends retention, so a tighter limit is
   * judged as a deletion is.
   */
  public CompletableFuture<StreamInfo> alter(Alteration change) {
    return metadata
        .latest()
        .thenCompose(
            image -> {
              StreamInfo before = StreamInfo.require(image, change.name());
              StreamInfo after = altered(image, change);
              HoldStamp stamp = HoldStamp.of(image);
              boolean endangers = before.policy() == null && StreamLimits.keepsLess(before, after);
              return (endangers
                      ? deletionGuard.checkAlteration(
                          before, Boolean.TRUE.equals(change.overrideHolds()))
                      : Futures.done())
                  .thenCompose(_ -> health.overview())
                  .thenCompose(
                      overview ->
                          metadata.transact(
                              tx -> alter(tx, before.id(), change, stamp, overview.nodes())))
                  .thenCompose(
                      altered ->
                          (after.topicSettings().equals(before.topicSettings())
                                  ? Futures.done()
                                  : metadata.awaitEnforced())
                              .thenCompose(_ -> noteRetention(change, before, after))
                              .thenCompose(_ -> saveSettings(change))
                              .thenCompose(_ -> awaitUsable(altered)));
            });
  }

  /** A takeover finds them in the keepers' copy of the metadata. */
  private CompletableFuture<Void> saveSettings(Alteration change) {
    return change.topicSettings() == null || change.topicSettings().isEmpty()
        ? Futures.done()
        : metadata.awaitSavedByKeepers();
  }

  /** One that changes nothing may be the repeat of one that was not noted. */
  private CompletableFuture<?> noteRetention(
      Alteration change, StreamInfo before, StreamInfo after) {
    boolean named =
        change.retentionMillis() != null
            || change.retentionBytes() != null
            || (change.topicSettings() != null
                && change.topicSettings().containsKey(Cleanup.POLICY));
    boolean onlyShorter =
        StreamLimits.keepsLess(before, after)
            && !StreamLimits.keepsLess(after, before)
            && before.compacted() == after.compacted();
    return named && !onlyShorter ? restoreGuard.noteRetention(after.id()) : Futures.done();
  }

  private StreamInfo alter(
      MetadataEdit tx, String id, Alteration change, HoldStamp stamp, List<NodeHealth> nodes) {
    StreamInfo before = StreamInfo.require(tx, change.name());
    if (!before.id().equals(id)) {
      throw Refusal.conflict("Stream '" + change.name() + "' was deleted meanwhile.");
    }
    StreamInfo after = altered(tx, change);
    after.saveIn(tx);
    if (Boolean.TRUE.equals(change.overrideHolds())) {
      stamp.override(tx, id);
    }
    if (after.partitions() > before.partitions()) {
      place(tx, after, before.partitions(), nodes);
    }
    return after;
  }

  private StreamInfo altered(Rows rows, Alteration change) {
    StreamInfo.requireUsers(change.name());
    StreamInfo before = StreamInfo.require(rows, change.name());
    int partitions = Objects.requireNonNullElse(change.partitions(), before.partitions());
    if (partitions < before.partitions()) {
      throw Refusal.invalid(
          "Stream '%s' has %d partitions, and can only gain more."
              .formatted(before.name(), before.partitions()));
    }
    if (partitions > before.partitions()) {

      requireSettled(rows, before, "Add partitions");
    }
    var settings = new TreeMap<>(before.topicSettings());
    settings.putAll(Objects.requireNonNullElse(change.topicSettings(), Map.of()));
    settings.values().removeIf(value -> value == null || value.isEmpty());
    StreamInfo after =
        before.altered(
            partitions,
            Objects.requireNonNullElse(change.retentionMillis(), before.retentionMillis()),
            Objects.requireNonNullElse(change.retentionBytes(), before.retentionBytes()),
            settings);
    StreamLimits.require(
        after.partitions(), after.retentionMillis(), after.retentionBytes(), settings);
    StreamLimits.requireCleanup(settings, before.compacted() ? null : after.policy(), policies);
    if (after.compacted() && !before.compacted() && before.migrating()) {
      requireSettled(rows, before, "Have it compacted");
    }
    // A drill may keep more, or its takeover could delete at once what it has restored.
    if (partitions != before.partitions()
        || Boolean.TRUE.equals(change.overrideHolds())
        || !settings.equals(Cleanup.keepingAsLongAs(before.topicSettings(), settings))
        || StreamLimits.keepsLess(before, after)) {
      restoreGuard.requireChangeable(rows);
    }
    return after;
  }

  @Override
  public void requireSettled(Rows rows, StreamInfo stream, String action) {
    if (stream.migrating()) {
      throw Refusal.conflict(
          "Stream '%s' is being migrated. %s after `shredlog migrate retire`."
              .formatted(stream.name(), action));
    }
    if (isMirror(rows, stream.name())) {
      throw Refusal.conflict(
          "Stream '%s' is being imported. %s after `shredlog stream promote`."
              .formatted(stream.name(), action));
    }
  }

  @Override
  public CompletableFuture<Void> growMirror(
      String name, int partitions, Consumer<MetadataEdit> alongside) {
    return health
        .overview()
        .thenCompose(
            overview ->
                metadata.update(
                    tx -> {
                      StreamInfo before = StreamInfo.require(tx, name);
                      if (before.migrating()) {
                        requireSettled(tx, before, "It gets its source's new partitions");
                      }
                      grow(tx, before, partitions, overview.nodes());
                      alongside.accept(tx);
                    }));
  }

  private static void grow(
      MetadataEdit tx, StreamInfo before, int partitions, List<NodeHealth> nodes) {
    if (partitions > before.partitions()) {
      StreamInfo after =
          before.altered(
              partitions,
              before.retentionMillis(),
              before.retentionBytes(),
              before.topicSettings());
      StreamLimits.require(
          partitions, after.retentionMillis(), after.retentionBytes(), after.topicSettings());
      after.saveIn(tx);
      place(tx, after, before.partitions(), nodes);
    }
  }

  @Override
  public CompletableFuture<Void> inherit(
      List<StreamInfo> lost, BiConsumer<MetadataEdit, StreamInfo> whenMade) {
    return health
        .overview()
        .thenCompose(
            overview ->
                metadata.update(
                    tx -> {
                      // Another call may have finished the takeover.
                      if (restoreGuard.isDrill(tx)) {
                        lost.forEach(last -> inherit(tx, last, whenMade, overview.nodes()));
                      }
                    }));
  }

  private void inherit(
      MetadataEdit tx,
      StreamInfo last,
      BiConsumer<MetadataEdit, StreamInfo> whenMade,
      List<NodeHealth> nodes) {
    StreamInfo here = tx.get(StreamInfo.TABLE, last.name());
    if (here != null && here.id().equals(last.id())) {
      grow(tx, here, last.partitions(), nodes);
      return;
    }
    if (here != null) {
      StreamDeletion.remove(tx, here);
    }
    add(tx, NewStream.like(last), last.id(), nodes);
    whenMade.accept(tx, last);
  }

  @Override
  public boolean isMirror(Rows rows, String name) {
    return origins.apply(rows, name).isPresent();
  }

  @Override
  public RestoreGuard restoreGuard() {
    return restoreGuard;
  }

  @Override
  public void guardRestores(RestoreGuard guard) {
    restoreGuard = guard;
  }

  @Override
  public void findMirrorsBy(BiFunction<Rows, String, Optional<String>> origins) {
    this.origins = origins;
  }

  private StreamInfo add(MetadataEdit tx, NewStream wanted, String id, List<NodeHealth> nodes) {
    StreamInfo existing = tx.get(StreamInfo.TABLE, wanted.name());
    if (existing != null && existing.id().equals(id)) {
      return existing;
    }
    StreamRule rule = check(tx, wanted);
    // Generation 0 is always plaintext, so a stream that is sealed from the start has none.
    int generation = rule.policy() == null ? 0 : 1;
    var stream =
        new StreamInfo(
            wanted.name(),
            id,
            wanted.partitions(),
            Objects.requireNonNull(rule.contents()),
            rule.policy(),
            rule.policy(),
            generation,
            generation,
            wanted.retentionMillis(),
            wanted.retentionBytes(),
            wanted.appendTime(),
            Objects.requireNonNullElse(wanted.topicSettings(), Map.of()),
            List.of());
    stream.saveIn(tx);
    place(tx, stream, 0, nodes);
    for (String reader : rule.readers()) {
      ConsumerInfo row =
          ConsumerRouter.undeclared(reader, stream).declaredAs(ConsumerInfo.Reads.OPEN);
      row.saveIn(tx);
    }
    return stream;
  }

  private static void place(MetadataEdit tx, StreamInfo stream, int first, List<NodeHealth> nodes) {
    List<Placement> placed =
        Planner.informed(tx, GroupKind.PARTITION, nodes)
            .place(stream.id(), first, stream.partitions());
    Capacity.require(
        tx,
        placed,
        nodes.stream()
            .filter(node -> node.report().partitionCapacity() > 0)
            .collect(
                Collectors.toMap(NodeHealth::node, node -> node.report().partitionCapacity())));
    for (Placement placement : placed) {
      placement.saveIn(tx);
    }
    Placements.listCopies(tx, stream, hosts(tx, stream));
  }

  private CompletableFuture<Void> awaitLeaders(StreamInfo stream, long deadlineNanos) {
    return leaders
        .locate(stream.groups())
        .thenCompose(
            found ->
                found.size() == stream.partitions() || env.clock().nanos() - deadlineNanos > 0
                    ? Futures.done()
                    : env.threads()
                        .controlLoop()
                        .sleep(Duration.ofMillis(25 + stream.partitions() / 4))
                        .thenCompose(_ -> awaitLeaders(stream, deadlineNanos)));
  }

  @Override
  public void guardDeletion(DeletionGuard guard) {
    deletionGuard = guard;
  }

  @Override
  public void findFinalOffsetsBy(FinalOffset finder) {
    finalOffset = finder;
  }

  @Override
  public void findPurgesBy(Function<StreamInfo, CompletableFuture<Purge>> finder) {
    purges = finder;
  }

  @Override
  public CompletableFuture<Void> delete(String name, boolean overrideHolds) {
    return delete(name, null, overrideHolds);
  }

  CompletableFuture<Void> delete(String name, @Nullable String id, boolean overrideHolds) {
    return metadata
        .latest()
        .thenCompose(
            image -> {
              StreamInfo.requireUsers(name);
              restoreGuard.requireChangeable(image);
              StreamInfo stream = StreamInfo.require(image, name);
              if (id != null && !id.equals(stream.id())) {
                throw Refusal.notFound("Stream '" + name + "' has been deleted and made again.");
              }
              return new StreamDeletion(
                      env, metadata, stream, HoldStamp.of(image), finalOffset, origins)
                  .run(this::checkDeletion, overrideHolds);
            })
        .thenCompose(_ -> metadata.awaitEnforced());
  }

  /** Once a stream has gone, only the ledger can tell that its policy has overtaken its backups. */
  private CompletableFuture<Boolean> checkDeletion(StreamInfo stream, boolean overrideHolds) {
    CompletableFuture<Boolean> searched = deletionGuard.check(stream, overrideHolds);
    return stream.mayHoldPersonalData()
        ? searched
            .thenCompose(_ -> requireNoted("deleted", "its policy"))
            .thenCompose(_ -> searched)
        : searched;
  }

  private CompletableFuture<Void> requireNoted(String change, String fact) {
    return restoreGuard
        .notePolicies()
        .thenAccept(_ -> {})
        .exceptionally(
            _ -> {
              throw Refusal.unavailable(
                  "The stream is not %s: the keepers have yet to note %s. Try again."
                      .formatted(change, fact));
            });
  }

  @Override
  public CompletableFuture<Void> discardOwn(StreamInfo stream) {
    String id = env.entropy().hex(16);
    return health
        .overview()
        .thenCompose(
            overview -> metadata.update(tx -> makeAgain(tx, stream, id, overview.nodes())));
  }

  private void makeAgain(MetadataEdit tx, StreamInfo old, String id, List<NodeHealth> nodes) {
    if (old.isOwn() && old.equals(tx.get(StreamInfo.TABLE, old.name()))) {
      List<ConsumerInfo> consumers = ConsumerInfo.of(tx, old);
      StreamDeletion.remove(tx, old);
      StreamInfo empty = add(tx, NewStream.like(old), id, nodes);
      consumers.forEach(consumer -> consumer.inheritedBy(empty, false).saveIn(tx));
    }
  }

  /** Records the operator's word on whether a stream with no policy holds personal data. */
  public CompletableFuture<StreamInfo> classify(String name, Contents contents) {
    return metadata
        .latest()
        .thenCompose(
            rows -> {
              StreamInfo seen = StreamInfo.require(rows, name);
              boolean loosens =
                  seen.contents() == Contents.PLAINTEXT && contents == Contents.NO_PERSONAL_DATA;
              // Afterwards nothing would show that its earlier backups have personal data.
              return (loosens
                      ? requireNoted("classified", "that it is plaintext")
                          .thenCompose(_ -> purges.apply(seen))
                      : CompletableFuture.completedFuture(Purge.NONE))
                  .thenCompose(
                      purge -> metadata.transact(tx -> takeWord(tx, seen, contents, purge)));
            })
        .thenCompose(
            stream ->
                (contents == Contents.PLAINTEXT ? restoreGuard.notePolicies() : Futures.done())
                    .thenCompose(_ -> metadata.awaitSavedByKeepers())
                    .thenApply(_ -> stream));
  }

  private StreamInfo takeWord(MetadataEdit tx, StreamInfo seen, Contents contents, Purge purge) {
    restoreGuard.requireChangeableUnlessLoading(tx);
    StreamInfo before = StreamInfo.require(tx, seen.name());
    if (before.policy() != null) {
      throw Refusal.conflict(
          "Stream '%s' has a policy, so it holds personal data. Leave it as it is."
              .formatted(seen.name()));
    }
    if (contents == Contents.SEALED) {
      throw Refusal.invalid("Only a migration seals a stream. See `shredlog migrate run`.");
    }
    if (before.contents() != contents) {
      if (!before.id().equals(seen.id()) || before.contents() != seen.contents()) {
        throw Refusal.unavailable("The stream has changed meanwhile. Try again.");
      }
      if (contents == Contents.NO_PERSONAL_DATA) {
        // The word can't cover events that are yet to be loaded.
        RestoredPartition.requireNoneLoading(tx, before);
      }
      if (purge.deletedAny()) {
        purge.saveIn(tx, before.id());
      }
    }
    return classify(tx, before, contents);
  }

  /** Classifies a stream that has no policy, within an edit. */
  public static StreamInfo classify(MetadataEdit tx, StreamInfo before, Contents contents) {
    StreamInfo stream = before.classified(contents);
    stream.saveIn(tx);
    if (contents == Contents.NO_PERSONAL_DATA && Purge.find(tx, stream.id()) == null) {
      tx.withPrefix(PlaintextCopy.TABLE, PlaintextCopy.prefixOf(stream.id()))
          .forEach(copy -> PlaintextCopy.remove(tx, copy.id()));
    }
    Placements.listCopies(tx, stream, hosts(tx, stream));
    return stream;
  }

  /** The nodes that host any partition of a stream. */
  public static Set<NodeId> hosts(Rows rows, StreamInfo stream) {
    var hosts = new TreeSet<NodeId>();
    Placement.of(rows, stream).forEach(placement -> hosts.addAll(placement.hosts()));
    return hosts;
  }
}
