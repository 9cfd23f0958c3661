package io.shredlog.envsim;

import io.shredlog.env.FoundingId;
import io.shredlog.env.Frame;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The simulated network. Until told otherwise it is quick, orderly and loses nothing. */
public final class SimNetwork {
  private static final long LEAST_DELAY_NANOS = 100_000;
  private static final long JITTER_NANOS = 500_000;
  private static final long RESEND_NANOS = 200_000_000;

  /** Lets a test lose or hold up chosen messages. */
  @FunctionalInterface
  public interface Interceptor {
    /** How much later the message arrives, or null to lose it. */
    @Nullable Duration delay(NodeId from, NodeId to, String method, boolean reply);
  }

  /** Lets a test overhear the calls of one method. It must not change what it is shown. */
  @FunctionalInterface
  public interface Tap<Q, R> {
    /** A request is arriving. Gives what is to hear its reply arrive, if anything. */
    @Nullable Consumer<R> arriving(NodeId from, NodeId to, Q request);
  }

  private record Slow(long delayNanos, double loss) {}

  private record Link(NodeId from, NodeId to) {}

  private record Wire(Link link, Method.Lane lane) {}

  private final SimWorld world;
  private final Set<Link> cut = new HashSet<>();
  private final Set<NodeId> isolated = new HashSet<>();
  private final Set<NodeId> rejecting = new HashSet<>();
  private final Map<NodeId, Slow> slow = new HashMap<>();
  private final Map<NodeId, Long> bytesPerSecond = new HashMap<>();
  private final Map<Wire, Long> lastArrival = new HashMap<>();
  private final Map<String, Tap<byte[], byte[]>> taps = new HashMap<>();
  private Interceptor interceptor = (_, _, _, _) -> Duration.ZERO;
  private double loss;
  private double repeats;
  private double reordering;
  private long longestDetourNanos = 1;
  private long distanceNanos;
  private long messages;
  private long bytes;

  SimNetwork(SimWorld world) {
    this.world = world;
  }

  /** Loses, repeats and holds up these shares of all messages between machines. */
  public void degrade(double lost, double repeated, double reordered, Duration longestDetour) {
    loss = lost;
    repeats = repeated;
    reordering = reordered;
    longestDetourNanos = Math.max(1, longestDetour.toNanos());
  }

  /**
   * Delays all that a node sends, and loses a share of its packets. As over TCP, those arrive 200
   * ms late, and hold up what follows on their connection.
   */
  public void slow(NodeId node, Duration delay, double lostPackets) {
    slow.put(node, new Slow(delay.toNanos(), lostPackets));
  }

  /** Limits what each of a node's connections carries from it. What is sent meanwhile waits. */
  public void throttle(NodeId node, long mostBytesPerSecond) {
    bytesPerSecond.put(node, mostBytesPerSecond);
  }

  /** Puts all machines that far apart, each way. It is no fault, so healing leaves it. */
  public void stretch(Duration distance) {
    distanceNanos = distance.toNanos();
  }

  public Duration distance() {
    return Duration.ofNanos(distanceNanos);
  }

  /** Loses what one node sends to another, but not what comes back. */
  public void cut(NodeId from, NodeId to) {
    cut.add(new Link(from, to));
  }

  /** Loses everything between two sides. */
  public void partition(Collection<NodeId> side, Collection<NodeId> other) {
    for (NodeId a : side) {
      for (NodeId b : other) {
        cut(a, b);
        cut(b, a);
      }
    }
  }

  /** Loses everything to and from a node. */
  public void isolate(NodeId node) {
    isolated.add(node);
  }

  /** The same by a firewall, which tells those who call it that no process listens. */
  public void reject(NodeId node) {
    isolate(node);
    rejecting.add(node);
  }

  public void intercept(Interceptor newInterceptor) {
    interceptor = newInterceptor;
  }

  /** Overhears a method for the rest of the run. A method has one tap at most. */
  public <Q, R> void tap(Method<Q, R> method, Tap<Q, R> tap) {
    Tap<byte[], byte[]> decoding =
        (from, to, request) -> {
          Consumer<R> hearer = tap.arriving(from, to, method.request().decode(request.clone()));
          return hearer == null
              ? null
              : reply -> hearer.accept(method.reply().decode(reply.clone()));
        };
    if (taps.putIfAbsent(method.name(), decoding) != null) {
      throw new IllegalStateException("two taps on " + method.name());
    }
  }

  /** Ends every fault. */
  public void heal() {
    cut.clear();
    isolated.clear();
    rejecting.clear();
    slow.clear();
    bytesPerSecond.clear();
    intercept((_, _, _, _) -> Duration.ZERO);
    degrade(0, 0, 0, Duration.ZERO);
  }

  /** Messages sent so far. */
  public long messages() {
    return messages;
  }

  /** Their size. */
  public long bytes() {
    return bytes;
  }

  void carry(SimProcess sender, NodeId to, Method.Lane lane, Frame frame) {
    SimProcess receiver = world.machine(to).process();
    if (rejecting.contains(to) && !to.equals(sender.machine().id())) {
      sender.at(world.nanos() + JITTER_NANOS, () -> sender.endpoint().notListening(to, frame));
    } else if (receiver != null) {
      deliver(sender, receiver, lane, frame.unpacked(), frame.method(), null);
    } else if (open(new Link(sender.machine().id(), to))) {
      boolean refuses = world.machine(to).powered() && open(new Link(to, sender.machine().id()));
      sender.at(
          world.nanos() + JITTER_NANOS,
          () -> {
            if (refuses) {
              sender.endpoint().notListening(to, frame);
            } else {
              sender.endpoint().notSent(to, frame);
            }
          });
    }
  }

  private boolean open(Link link) {
    return link.from().equals(link.to())
        || (cut.isEmpty() && isolated.isEmpty())
        || !(cut.contains(link) || isolated.contains(link.from()) || isolated.contains(link.to()));
  }

  private void deliver(
      SimProcess sender,
      SimProcess receiver,
      Method.Lane lane,
      Frame frame,
      String method,
      @Nullable Consumer<byte[]> hearer) {
    var link = new Link(sender.machine().id(), receiver.machine().id());
    boolean remote = !link.from().equals(link.to());
    if (sender.ended() || !open(link) || (remote && chance(loss))) {
      return;
    }
    boolean reply = frame.type() == Frame.Type.REPLY || frame.type() == Frame.Type.REFUSAL;
    Duration held = interceptor.delay(link.from(), link.to(), method, reply);
    if (held == null) {
      return;
    }
    messages++;
    bytes += frame.body().length;
    long due = world.nanos() + LEAST_DELAY_NANOS + world.random().nextLong(JITTER_NANOS);
    due += remote ? distanceNanos : 0;
    Slow way = remote ? slow.get(link.from()) : null;
    if (way != null) {
      due += way.delayNanos() + (chance(way.loss()) ? RESEND_NANOS : 0);
    }
    var wire = new Wire(link, lane);
    Long rate = remote ? bytesPerSecond.get(link.from()) : null;
    if (rate != null) {
      long sending = Duration.ofSeconds(frame.body().length).dividedBy(rate).toNanos();
      due = Math.max(due, lastArrival.getOrDefault(wire, due)) + sending;
    }
    long arrival = lastArrival.merge(wire, due, Math::max) + held.toNanos();
    FoundingId founding = reply ? null : sender.endpoint().founding();
    // A repeated request is answered once: a refusal of the copy must not pass for the outcome.
    var answered = new boolean[1];
    for (int copies = remote && chance(repeats) ? 2 : 1; copies > 0; copies--) {
      long detour = remote && chance(reordering) ? world.random().nextLong(longestDetourNanos) : 0;
      var copy =
          new Frame(
              frame.type(), frame.id(), frame.method(), frame.body().clone(), frame.dueNanos());
      receiver.at(
          arrival + detour,
          () -> {
            boolean first = !answered[0];
            answered[0] = true;
            Consumer<byte[]> replyHearer = overhear(link, copy, hearer);
            receiver
                .endpoint()
                .received(
                    link.from(),
                    founding,
                    copy,
                    answer -> {
                      if (first) {
                        deliver(receiver, sender, lane, answer.unpacked(), method, replyHearer);
                      }
                    });
          });
    }
  }

  private @Nullable Consumer<byte[]> overhear(
      Link link, Frame frame, @Nullable Consumer<byte[]> hearer) {
    if (hearer != null && frame.type() == Frame.Type.REPLY) {
      hearer.accept(frame.body());
    }
    Tap<byte[], byte[]> tap = taps.get(frame.method());
    return tap == null ? null : tap.arriving(link.from(), link.to(), frame.body());
  }

  private boolean chance(double probability) {
    return probability > 0 && world.random().nextDouble() < probability;
  }
}
