package io.shredlog.cluster.audit;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Hosting.Hosted;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Codec;
import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.StoredFormat;
import io.shredlog.raft.Entry;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.LogStore;
import io.shredlog.raft.Replica;
import io.shredlog.raft.StateMachine;
import java.io.InputStream;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Who asked for what: a Raft group on the controller nodes, whose log is kept for ever. */
public final class AuditTrail {
  private static final GroupId GROUP = GroupKind.AUDIT.group(0);
  private static final int PAGE_BYTES = 1 << 20;
  static final StoredFormat<Event> FORMAT = new StoredFormat<>("SLAU", 1, Codec.cbor(Event.class));
  private static final Method<Event, Nothing> RECORD =
      Method.of("audit.record", Method.Lane.APPEND, Event.class, Nothing.class);
  private static final Method<Position, Page> READ =
      Method.of("audit.read", Method.Lane.BULK, Position.class, Page.class);

  public static final Route<Position, Page> LIST =
      Route.query("audit/list", "Read the audit trail.", Grant.ADMIN, Position.class, Page.class);

  /**
   * A request, before it is acted on, or its outcome. An event may be recorded twice.
   *
   * @param request the same for a request and its outcome
   * @param details what the request named, which is never a person
   * @param outcome {@code asked}, then {@code done} or the kind of refusal; or {@code continued}
   *     for the next part of a long value, whose request has a dot and a number added
   */
  public record Event(
      String request,
      String at,
      String user,
      String operation,
      SortedMap<String, String> details,
      String outcome) {}

  /** Where to read on from; 0 is the start. */
  public record Position(long after) {}

  /** Some events, oldest first, and where the next page starts, if there is one. */
  public record Page(List<Event> events, @Nullable Long next) {}

  private record Open(Replica<Nothing> replica, LogStore log) implements Hosted {}

  private final NodeContext node;
  private final LogStore.Factory logs;
  private volatile @Nullable Open open;

  private AuditTrail(NodeContext node, LogStore.Factory logs) {
    this.node = node;
    this.logs = logs;
  }

  /** Hosts the trail if it is placed here, and serves its route. */
  public static void start(NodeContext node, LogStore.Factory logs) {
    var trail = new AuditTrail(node, logs);
    node.hosting().register(GroupKind.AUDIT, trail::host);
    node.env()
        .rpc()
        .serve(RECORD, (_, event) -> trail.here().replica().propose(FORMAT.encode(event)));
    node.env().rpc().serve(READ, (_, position) -> trail.read(position.after()));
    node.admin()
        .serve(
            LIST,
            (_, position) ->
                PendingEvents.whenAllMoved(node)
                    .thenCompose(_ -> node.leaders().call(GROUP, READ, position)));
    node.admin().owed().resume(node);
    if (node.self().has(Role.CONTROLLER)) {
      PendingEvents.start(node);
    }
  }

  /** Completes once a majority has the event. */
  public static CompletableFuture<Nothing> record(NodeContext node, Event event) {
    return node.leaders().call(GROUP, RECORD, event);
  }

  private Hosted host(Placement placement, boolean founded) {
    LogStore log = logs.open(node.env(), GROUP.logFolder());
    var spec = GroupSpec.of(GROUP, placement.founders(), founded, new KeepEverything());
    var opened = new Open(node.groups().open(spec.withLog(log)), log);
    open = opened;
    return opened;
  }

  private Open here() {
    Open hosted = open;
    if (hosted == null) {
      throw Refusal.notLeader(null);
    }
    return hosted;
  }

  private CompletableFuture<Page> read(long after) {
    Open hosted = here();
    return hosted
        .replica()
        .confirmLeadership()
        .thenApplyAsync(
            last -> page(hosted.log(), Math.max(after, 0), last), node.env().threads().disk());
  }

  private static Page page(LogStore log, long after, long last) {
    if (after >= last) {
      return new Page(List.of(), null);
    }
    List<Entry> entries;
    try {
      entries = log.read(after + 1, last, PAGE_BYTES);
    } catch (StoredFormat.DamagedException _) {
      throw Refusal.unavailable("The audit trail's leader is mending a damaged file. Try again.");
    }
    long end = entries.getLast().index();
    return new Page(
        entries.stream()
            .filter(entry -> entry.kind() == Entry.Kind.COMMAND)
            .map(entry -> FORMAT.decode("the audit trail", entry.payload()))
            .toList(),
        end < last ? end : null);
  }

  /** The log is the state. */
  private static final class KeepEverything implements StateMachine<Nothing> {
    @Override
    public Nothing apply(Entry command) {
      return Nothing.NOTHING;
    }

    @Override
    public Snapshot snapshot() {
      return _ -> {};
    }

    @Override
    public Runnable restore(long index, InputStream in) {
      return () -> {};
    }

    @Override
    public long keepFrom() {
      return 1;
    }
  }
}
