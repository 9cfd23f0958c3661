package io.shredlog.cluster.streams;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.access.Revocations;
import io.shredlog.cluster.access.Right;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.ConsumerInfo.Compression;
import io.shredlog.cluster.readers.ConsumerInfo.Habits;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.readers.ConsumerInfo.Start;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.cluster.readers.UnclaimedGroup;
import io.shredlog.env.Entropy;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The admin operations on consumers. */
public final class ConsumerRoutes {
  private static final long SHORTEST_STALL_MILLIS = 1000;

  /**
   * How a consumer is to read a stream. With no types it gets them all; with some it needs a start.
   *
   * @param newName its name is meant, though it looks like a misspelling
   */
  public record Declaration(
      String name,
      String stream,
      Reads reads,
      @Nullable List<String> types,
      @Nullable Long maxStallMillis,
      @Nullable Start start,
      @Nullable Boolean somePartitions,
      @Nullable Boolean commitConfirmsPurge,
      @Nullable Boolean newName,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Compression compression) {

    /** A declaration of no habits, but that a filtered group begins at the start. */
    public Declaration(
        String name,
        String stream,
        Reads reads,
        @Nullable List<String> types,
        @Nullable Long maxStallMillis) {
      this(
          name,
          stream,
          reads,
          types,
          maxStallMillis,
          types == null || types.isEmpty() ? null : Start.EARLIEST,
          null,
          null,
          null,
          null);
    }

    /** The same, for a name that nobody has typed. */
    public Declaration withNameMeant() {
      return new Declaration(
          name,
          stream,
          reads,
          types,
          maxStallMillis,
          start,
          somePartitions,
          commitConfirmsPurge,
          true,
          compression);
    }

    Habits habits() {
      return new Habits(
          start,
          Boolean.TRUE.equals(somePartitions),
          Boolean.TRUE.equals(commitConfirmsPurge),
          compression);
    }
  }

  /** Declarations that are made together or not at all. */
  public record Declarations(List<Declaration> consumers) {}

  /** One stream's consumers or, with none named, every stream's. */
  public record Filter(@Nullable String stream) {}

  public record Named(String name, String stream) {}

  public record Purged(String name) {}

  /** A consumer, as users see it. It is {@code moved} once it reads a migration's new stream. */
  public record ConsumerView(
      String name,
      String stream,
      boolean declared,
      Reads reads,
      List<String> types,
      long maxStallMillis,
      @Nullable Start start,
      boolean somePartitions,
      boolean commitConfirmsPurge,
      @Nullable Compression compression,
      boolean moved) {

    static ConsumerView of(ConsumerInfo info, StreamInfo stream) {
      int firstGeneration = stream.foundingPolicy() == null ? 0 : 1;
      return new ConsumerView(
          info.name(),
          stream.name(),
          info.declared(),
          info.reads(),
          info.types(),
          info.maxStallMillis(),
          info.habits().start(),
          info.habits().somePartitions(),
          info.habits().commitConfirmsPurge(),
          info.habits().compression(),
          stream.newestGeneration() > firstGeneration && info.moved(stream));
    }
  }

  public static final Route<Declaration, ConsumerView> SET =
      Route.action(
          "consumer/set",
          "Declare a consumer.",
          Grant.ADMIN,
          Declaration.class,
          ConsumerView.class);
  public static final Route<Declarations, ConsumerView[]> APPLY =
      Route.action(
          "consumer/apply",
          "Declare many consumers.",
          Grant.ADMIN,
          Declarations.class,
          ConsumerView[].class);
  public static final Route<Filter, ConsumerView[]> LIST =
      Route.query(
          "consumer/list",
          "List the consumers, declared or discovered.",
          Grant.ADMIN,
          Filter.class,
          ConsumerView[].class);
  public static final Route<Named, Named> REMOVE =
      Route.action(
          "consumer/remove",
          "Forget a consumer that is gone for good.",
          Grant.ADMIN,
          Named.class,
          Named.class);

  /** Served with the receipts, since it changes the ledger too. */
  public static final Route<Purged, Purged> PURGED =
      Route.action(
          "consumer/purged",
          "Say that a consumer no longer has the personal data that it was once served.",
          Grant.ADMIN,
          Purged.class,
          Purged.class);

  private final Metadata metadata;
  private final PolicyReader policies;
  private final Entropy entropy;

  private ConsumerRoutes(Metadata metadata, PolicyReader policies, Entropy entropy) {
    this.metadata = metadata;
    this.policies = policies;
    this.entropy = entropy;
  }

  public static void serve(
      AdminApi admin, Metadata metadata, PolicyReader policies, Entropy entropy) {
    var routes = new ConsumerRoutes(metadata, policies, entropy);
    admin.serve(SET, (_, one) -> routes.apply(List.of(one)).thenApply(views -> views[0]));
    admin.serve(APPLY, (_, many) -> routes.apply(many.consumers()));
    admin.serve(LIST, (_, filter) -> metadata.latest().thenApply(image -> list(image, filter)));
    admin.serve(REMOVE, (_, named) -> routes.remove(named));
  }

  private CompletableFuture<ConsumerView[]> apply(List<Declaration> declarations) {
    // A takeover that lost the change would serve by the earlier declaration.
    boolean replacesAny = declarations.stream().anyMatch(this::isDeclared);
    return metadata
        .transact(tx -> declareAll(tx, declarations))
        .thenCompose(
            views ->
                metadata
                    .awaitEnforced()
                    .thenCompose(_ -> replacesAny ? metadata.awaitSavedByKeepers() : Futures.done())
                    .thenApply(_ -> views));
  }

  private boolean isDeclared(Declaration wanted) {
    Rows rows = metadata.image();
    StreamInfo stream = rows.get(StreamInfo.TABLE, wanted.stream());
    ConsumerInfo row =
        stream == null
            ? null
            : rows.get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(stream.id(), wanted.name()));
    return row != null && row.declared();
  }

  private ConsumerView[] declareAll(MetadataEdit tx, List<Declaration> declarations) {
    Misspellings.refuse(
        tx.unchecked(),
        declarations.stream()
            .filter(one -> !Boolean.TRUE.equals(one.newName()))
            .map(Declaration::name)
            .filter(NameRules::isConsumer)
            .toList());
    var typesByPolicy = new HashMap<String, List<String>>();
    var done = new HashSet<String>();
    var views = new ConsumerView[declarations.size()];
    for (int i = 0; i < views.length; i++) {
      Declaration wanted = declarations.get(i);
      StreamInfo stream = StreamInfo.require(tx, wanted.stream());
      ConsumerInfo row = declare(tx, wanted, stream);
      if (!done.add(row.key())) {
        throw Refusal.invalid("Consumer '" + row.name() + "' is listed twice. Keep one.");
      }
      if (stream.policy() != null) {
        requireTypes(row, typesByPolicy.computeIfAbsent(stream.policy(), policies::entityTypes));
      }
      Recipients.redeclare(tx, stream, row);
      row.saveIn(tx);
      views[i] = ConsumerView.of(row, stream);
    }
    return views;
  }

  private ConsumerInfo declare(Rows rows, Declaration wanted, StreamInfo stream) {
    NameRules.requireConsumer(wanted.name());
    long maxStall =
        Objects.requireNonNullElse(wanted.maxStallMillis(), ConsumerInfo.DEFAULT_MAX_STALL_MILLIS);
    if (maxStall < SHORTEST_STALL_MILLIS) {
      throw Refusal.invalid("The longest stall must be a second or more.");
    }
    ConsumerInfo before =
        rows.get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(stream.id(), wanted.name()));
    List<String> types = Objects.requireNonNullElse(wanted.types(), List.of());
    if (!types.isEmpty() && wanted.start() == null) {
      throw Refusal.invalid(
          ("Consumer '%s' has types, so say where its group begins if it has no position: `--start"
                  + " earliest` or `--start latest`, or `start` in a file or request. Use what its"
                  + " client's auto.offset.reset says.")
              .formatted(wanted.name()));
    }
    var row =
        new ConsumerInfo(
            wanted.name(),
            stream.id(),
            true,
            wanted.reads(),
            types.stream().distinct().sorted().toList(),
            maxStall,
            before == null ? 0 : before.generation(),
            wanted.habits());
    String filterId = (before == null ? row.asNew() : before).filterId();
    boolean firstFilter = !types.isEmpty() && ConsumerInfo.NEVER_FILTERED.equals(filterId);
    return row.withFilterId(firstFilter ? entropy.hex(8) : filterId);
  }

  /** A misspelt type would starve a consumer in silence. */
  public static void requireTypes(ConsumerInfo consumer, List<String> known) {
    for (String type : consumer.types()) {
      if (!known.contains(type)) {
        throw Refusal.invalid(
            "Consumer '%s' wants type '%s', which the policy doesn't have. Choose from: %s."
                .formatted(consumer.name(), type, String.join(", ", known)));
      }
    }
  }

  private static ConsumerView[] list(Rows rows, Filter filter) {
    List<StreamInfo> streams =
        filter.stream() == null
            ? rows.all(StreamInfo.TABLE)
            : List.of(StreamInfo.require(rows, filter.stream()));
    return streams.stream()
        .flatMap(s -> ConsumerInfo.of(rows, s).stream().map(info -> ConsumerView.of(info, s)))
        .toArray(ConsumerView[]::new);
  }

  private CompletableFuture<Named> remove(Named named) {
    return metadata
        .latest()
        .thenCompose(
            image -> {
              String key =
                  ConsumerInfo.keyOf(StreamInfo.require(image, named.stream()).id(), named.name());
              if (image.get(ConsumerInfo.TABLE, key) == null) {
                throw Refusal.notFound(
                    "There is no consumer '" + named.name() + "'. See `shredlog consumer list`.");
              }
              return metadata.update(
                  tx -> {
                    ConsumerInfo row = tx.get(ConsumerInfo.TABLE, key);
                    if (row != null) {
                      UnclaimedGroup.abandon(tx, row);
                      Recipients.remove(tx, StreamInfo.require(tx, named.stream()), row);
                      if (row.declared()) {
                        Revocations.noteTaken(
                            tx,
                            row.name(),
                            List.of(new Right(Grant.OPEN, named.stream())),
                            List.of());
                      }
                    }
                  });
            })
        .thenCompose(_ -> metadata.awaitSpread())
        .thenApply(_ -> named);
  }
}
