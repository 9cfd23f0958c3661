package io.shredlog.schemasync;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Timer;
import io.shredlog.env.Words;
import io.shredlog.env.Workers;
import io.shredlog.imports.Credentials;
import io.shredlog.keeper.Ledger;
import io.shredlog.schemas.Definition;
import io.shredlog.schemas.FollowedRegistry;
import io.shredlog.schemas.ReusedSchemas;
import io.shredlog.schemas.SchemaAdmin;
import io.shredlog.schemas.SchemaRoutes.Batch;
import io.shredlog.schemas.SchemaRoutes.Loaded;
import io.shredlog.schemas.SchemaRoutes.Refused;
import io.shredlog.schemas.StoredSchema;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cluster's schemas up with the followed registry, while this node leads the controller.
 * It fetches a schema as soon as a node misses it, and looks through the registry now and then, and
 * whenever an erasure waits for its {@link RegistryCopy}.
 */
public final class Follower {
  /** For the calls that block on the registry. */
  static final Workers OWN = task -> Thread.ofVirtual().name("schema-registry").start(task);

  /** Refuses unless that registry answers this node. */
  static final Method<FollowedRegistry, Boolean> CHECK =
      Method.of("schemas.check", Method.Lane.LIVE, FollowedRegistry.class, Boolean.class);

  /** Compares the followed registry with the cluster's schemas now, or refuses. */
  static final Method<Nothing, Boolean> COMPARE =
      Method.of("schemas.compare", Method.Lane.LIVE, Nothing.class, Boolean.class);

  private static final String USER = "schema-sync";
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final Duration BETWEEN_PASSES = Duration.ofMinutes(5);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(30);
  private static final Duration ALARM_LASTS = Duration.ofSeconds(5);

  /** A registry that was rebuilt may give the same versions other ids. */
  private static final int PASSES_BETWEEN_COMPARISONS = 12;

  private static final int MOST_FETCHES = 16;

  private final NodeContext node;
  private final Loop loop;
  private final Credentials credentials;
  private final SchemaAdmin schemas;
  private final Ledger ledger;
  private boolean leading;
  private @Nullable Session session;

  private Follower(NodeContext node) {
    this.node = node;
    this.loop = node.env().threads().sharedLoop();
    this.credentials = new Credentials(node);
    this.schemas = new SchemaAdmin(node);
    this.ledger = Ledger.connect(node);
  }

  /** Starts on a node that has the controller's role. */
  public static void start(NodeContext node) {
    var follower = new Follower(node);
    var rpc = node.env().rpc();
    rpc.serve(CHECK, (_, registry) -> OWN.submit(() -> follower.check(registry)));
    rpc.serve(
        FollowedRegistry.FETCH,
        (_, name) -> follower.loop.compose(() -> follower.leader().fetch(name)));
    rpc.serve(
        COMPARE,
        (_, _) -> follower.loop.compose(() -> follower.leader().compare(0)).thenApply(_ -> true));
    node.metadata().whileLeading(follower.loop, follower::lead);
  }

  private Timer lead() {
    leading = true;
    Timer ticks = loop.every(TICK, this::tick);
    return () -> {
      leading = false;
      ticks.cancel();
      current();
    };
  }

  private void tick() {
    Session now = current();
    if (now != null) {
      now.tick();
    }
  }

  private Session leader() {
    Session now = current();
    if (now == null) {
      throw Refusal.notLeader(null);
    }
    return now;
  }

  private @Nullable Session current() {
    FollowedRegistry wanted = leading ? FollowedRegistry.of(node.metadata().image()) : null;
    Session before = session;
    if (!Objects.equals(wanted, before == null ? null : before.registry)) {
      if (before != null) {
        before.close();
      }
      session = wanted == null ? null : new Session(wanted);
    }
    return session;
  }

  private boolean check(FollowedRegistry registry) {
    try (SchemaSync sync = connect(registry)) {
      sync.check();
      return true;
    } catch (Refusal refusal) {
      throw Refusal.invalid(
          "%s, which leads the controller, can't follow it. %s"
              .formatted(node.self().name(), refusal.getMessage()));
    }
  }

  private SchemaSync connect(FollowedRegistry registry) {
    return new SchemaSync(
        registry.url(), credentials.open(registry.login(), registry.url()), this::load);
  }

  private Loaded load(Batch batch) {
    Loaded loaded = schemas.load(USER, batch.schemas()).join();
    if (loaded.added() > 0) {
      var details =
          new TreeMap<>(Map.of("from", batch.from(), "schemas", loaded.added() + " added"));
      String at = Words.time(node.env().clock().epochMillis());
      String id = node.env().entropy().hex(8);
      AuditTrail.record(node, new AuditTrail.Event(id, at, USER, "schema load", details, "done"))
          .join();
    }
    return loaded;
  }

  /** The following of one registry, in one spell as leader. Its state is the loop's. */
  private final class Session {
    private final FollowedRegistry registry;
    private final Map<String, CompletableFuture<Boolean>> fetches = new HashMap<>();
    private @Nullable CompletableFuture<SchemaSync> sync;
    private long passAtNanos = node.env().clock().nanos();
    private int passes;
    private boolean passing;
    private CompletableFuture<Long> asking = CompletableFuture.completedFuture(0L);

    /** How far keys were last known to be destroyed. */
    private long keyDestroyed;

    /** A pass for an erasure rests for as long as the last one took, or after a failure. */
    private long restsUntilNanos = passAtNanos;

    private boolean failedBefore;
    private @Nullable Alarm failure;
    private @Nullable Alarm conflict;

    Session(FollowedRegistry registry) {
      this.registry = registry;
    }

    private CompletableFuture<SchemaSync> sync() {
      if (sync == null || sync.isCompletedExceptionally()) {
        sync = OWN.submit(() -> connect(registry));
      }
      return sync;
    }

    CompletableFuture<Boolean> fetch(String name) {
      fetches.values().removeIf(CompletableFuture::isDone);
      if (fetches.size() >= MOST_FETCHES && !fetches.containsKey(name)) {
        throw Refusal.unavailable("Many schemas are being fetched. Try again.");
      }
      return fetches.computeIfAbsent(
          name, _ -> sync().thenAcceptAsync(open -> open.copy(name), OWN).thenApply(_ -> true));
    }

    void tick() {
      for (Alarm alarm : new Alarm[] {failure, conflict}) {
        if (alarm != null) {
          node.alarms().raise(alarm, ALARM_LASTS);
        }
      }
      long now = node.env().clock().nanos();
      boolean awaited = isAwaited() && now - restsUntilNanos >= 0;
      if (!passing && (awaited || now - passAtNanos >= 0)) {
        passing = true;
        boolean whole = ++passes % PASSES_BETWEEN_COMPARISONS == 0 || awaited;
        loop.when(
            whole
                ? compare(keyDestroyed)
                : sync()
                    .thenApplyAsync(open -> open.copyAll(_ -> {}), OWN)
                    .thenCompose(loaded -> record(loaded, 0)),
            loaded -> passed(loaded, now),
            this::failed);
      }
    }

    /** Whether an erasure is known to wait for a comparison. It also asks again. */
    private boolean isAwaited() {
      Image image = node.metadata().image();
      if (asking.isDone()) {
        keyDestroyed = asking.isCompletedExceptionally() ? keyDestroyed : asking.resultNow();
        asking =
            (RegistryCopy.isDue(image)
                    ? node.metadata().update(RegistryCopy::listIfDue)
                    : Futures.done())
                .thenCompose(_ -> ledger.keyDestroyedThrough());
      }
      PlaintextCopy copy = RegistryCopy.of(image);
      return copy != null && copy.cleanThrough() < keyDestroyed;
    }

    /**
     * A registry still gives a deleted version by its id, so an id that was listed isn't asked for.
     */
    CompletableFuture<Loaded> compare(long through) {
      return sync()
          .thenApplyAsync(
              open -> {
                Image image = node.metadata().image();
                return open.compareAll(
                    image.all(StoredSchema.TABLE).stream()
                        .map(StoredSchema::name)
                        .filter(name -> !ReusedSchemas.wasListed(image, name))
                        .flatMap(name -> Stream.ofNullable(Definition.idOf(name)))
                        .toList(),
                    name ->
                        Optional.ofNullable(StoredSchema.find(image, name))
                            .map(StoredSchema::text));
              },
              OWN)
          .thenCompose(loaded -> record(loaded, through));
    }

    private CompletableFuture<Loaded> record(Loaded loaded, long through) {
      List<String> reused =
          loaded.refused().stream().filter(Refused::conflict).map(Refused::schema).toList();
      return (reused.isEmpty() && through == 0
              ? Futures.done()
              : node.metadata().update(tx -> RegistryCopy.compared(tx, through, reused)))
          .thenApply(_ -> loaded);
    }

    /** A schema that can't be used matters only once an event names it, which has its own alarm. */
    private void passed(Loaded loaded, long begunNanos) {
      long now = node.env().clock().nanos();
      restsUntilNanos = now + (now - begunNanos);
      failure = null;
      failedBefore = false;
      conflict =
          loaded.refused().stream()
              .filter(Refused::conflict)
              .map(one -> Alarm.of("schema-conflict", one.reason()))
              .findFirst()
              .orElse(null);
      again(BETWEEN_PASSES);
    }

    private void failed(Throwable error) {
      String message =
          "New schemas can't be fetched, and erasures wait. " + Refusal.of(error).getMessage();
      failure = failedBefore ? Alarm.of("schema-sync-failed", message) : null;
      failedBefore = true;
      again(AFTER_FAILURE);
      restsUntilNanos = passAtNanos;
    }

    private void again(Duration wait) {
      passing = false;
      passAtNanos = node.env().clock().nanos() + wait.toNanos();
    }

    void close() {
      if (sync != null) {
        sync.thenAcceptAsync(SchemaSync::close, OWN);
      }
    }
  }
}
