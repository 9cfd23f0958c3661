package io.shredlog.cluster.health;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.Codec;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.RecentTimes;
import io.shredlog.raft.GroupHost;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/**
 * Times calls to a few of the nodes that share this one's groups, and learns their own figures from
 * the answers. What is slow with one peer is that peer's trouble, and what is slow with all is this
 * node's. Runs on the control loop.
 *
 * <p>One call is open to a peer at a time, on a connection of its own. TCP then takes 200 ms or
 * more to resend a lost packet, so a loss shows as one very late answer among quick ones.
 */
final class PeerProbes {
  private static final Method<Probe, Figures> PROBE =
      new Method<>("health.probe", Method.Lane.PROBES, Probe.CODEC, Figures.CODEC);
  private static final int MOST_PEERS = 4;
  private static final Duration CHOOSE_EVERY = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final Duration REST_PER_PEER = Duration.ofMillis(25);

  /**
   * No packet is lost on the way to a peer on this machine, so it is asked only for its figures. So
   * are the peers of a store with nothing to hand over, or dozens would hurry a front that is late.
   */
  private static final Duration NEIGHBOUR_REST = Duration.ofMillis(500);

  /** Losses are rare even on a bad link, so after one a node looks harder for a while. */
  private static final Duration EAGER_REST = Duration.ofMillis(3);

  private static final long EAGER_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long RESEND_NANOS = Duration.ofMillis(150).toNanos();
  private static final long KEPT_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long FADING_NANOS = Duration.ofSeconds(8).toNanos();
  private static final int FEWEST_LOSSES = 3;

  /** Says whether the last call between the two was late, which may be either's fault. */
  private record Probe(boolean afterLate) {
    static final Codec<Probe> CODEC =
        Codec.of(probe -> new byte[probe.afterLate ? 1 : 0], bytes -> new Probe(bytes.length > 0));
  }

  /** A node's usual figure for each {@link Symptom}, or NaN where it has none. */
  record Figures(double[] bySymptom) {
    static final Codec<Figures> CODEC = Codec.of(Figures::toBytes, Figures::read);

    private byte[] toBytes() {
      var out = ByteBuffer.allocate(bySymptom.length * Double.BYTES);
      out.asDoubleBuffer().put(bySymptom);
      return out.array();
    }

    private static Figures read(byte[] bytes) {
      var figures = new Figures(new double[bytes.length / Double.BYTES]);
      ByteBuffer.wrap(bytes).asDoubleBuffer().get(figures.bySymptom);
      return figures;
    }
  }

  private record Answer(long atNanos, long tookNanos, boolean lost) {}

  private final Env env;
  private final Loop loop;
  private final GroupHost groups;
  private final Metadata metadata;
  private final Map<NodeId, Peer> peers = new TreeMap<>();
  private volatile long eagerUntilNanos;

  /** Starts asking and answering. It gets its own figures on a network thread. */
  PeerProbes(Env env, GroupHost groups, Metadata metadata, Supplier<Figures> own) {
    this.env = env;
    this.loop = env.threads().controlLoop();
    this.groups = groups;
    this.metadata = metadata;
    eagerUntilNanos = env.clock().nanos();
    env.rpc()
        .serve(
            PROBE,
            (from, probe) -> {
              if (probe.afterLate()) {
                lookHarder(from);
              }
              return CompletableFuture.completedFuture(own.get());
            });
    loop.every(CHOOSE_EVERY, this::choose);
  }

  /** The round trip to the nearest peer, at its best. With only one, it may be that one's fault. */
  OptionalDouble bestDelay() {
    double[] all = each(peer -> peer.times.best().orElse(peer.lastNanos())).toArray();
    return all.length < 2 ? OptionalDouble.empty() : DoubleStream.of(all).min();
  }

  OptionalDouble usualDelay() {
    return lowMedian(each(peer -> peer.times.usual().orElse(peer.lastNanos())));
  }

  /** The share of calls that were lost, if enough were to rule out chance. */
  OptionalDouble provenLoss() {
    return lowMedian(each(peer -> peer.losses() < FEWEST_LOSSES ? 0 : peer.lostShare()));
  }

  /** Counts every late answer, and remembers longer, so that luck doesn't make it look low. */
  OptionalDouble usualLoss() {
    return lowMedian(each(peer -> peer.fadedLate / peer.fadedAnswers));
  }

  /** What the peers say of themselves: the median, or the worse of the middle two. */
  OptionalDouble ofPeers(Symptom symptom) {
    double[] all =
        each(peer -> peer.figures[symptom.ordinal()]).filter(Double::isFinite).sorted().toArray();
    return all.length == 0 ? OptionalDouble.empty() : OptionalDouble.of(all[all.length / 2]);
  }

  private DoubleStream each(ToDoubleFunction<Peer> figure) {
    return peers.values().stream().filter(peer -> !peer.answers.isEmpty()).mapToDouble(figure);
  }

  private static OptionalDouble lowMedian(DoubleStream figures) {
    double[] all = figures.sorted().toArray();
    return all.length == 0 ? OptionalDouble.empty() : OptionalDouble.of(all[(all.length - 1) / 2]);
  }

  /** A loss needs no looking into if the peer has already owned up to a trouble. */
  private void lookHarder(NodeId peer) {
    if (groups.isFit(peer) && !env.rpc().sharesMachine(peer)) {
      eagerUntilNanos = env.clock().nanos() + EAGER_NANOS;
    }
  }

  private void choose() {
    Set<NodeId> sharing = groups.peers();
    peers.keySet().retainAll(sharing);
    List<NodeId> others = new ArrayList<>(sharing);
    others.removeAll(peers.keySet());
    while (peers.size() < MOST_PEERS && !others.isEmpty()) {
      // A front has many times a store's load, so each is held against its like where it can be.
      List<NodeId> alike =
          others.stream().filter(id -> isStore(id) == isStore(env.self())).toList();
      List<NodeId> pool = alike.isEmpty() ? others : alike;
      var peer = new Peer(pool.get(env.entropy().nextInt(pool.size())));
      others.remove(peer.node);
      peers.put(peer.node, peer);
      peer.probe();
    }
  }

  private boolean isStore(NodeId id) {
    return NodeInfo.isStore(metadata.image(), id);
  }

  private final class Peer {
    final NodeId node;
    final RecentTimes times = new RecentTimes(env.clock());
    final ArrayDeque<Answer> answers = new ArrayDeque<>();
    double[] figures = {};
    double fadedAnswers;
    double fadedLate;
    private boolean late;

    Peer(NodeId node) {
      this.node = node;
    }

    void probe() {
      if (!equals(peers.get(node))) {
        return;
      }
      long sent = env.clock().nanos();
      loop.when(
          env.rpc().call(node, PROBE, new Probe(late), TIMEOUT),
          theirs -> answered(sent, theirs),
          _ -> peers.remove(node, this));
    }

    private void answered(long sentNanos, Figures theirs) {
      long now = env.clock().nanos();
      long took = now - sentNanos;
      long quickest = answers.stream().mapToLong(Answer::tookNanos).min().orElse(took);
      late = took - quickest >= RESEND_NANOS;
      // A pause or a full queue holds up every call at once, and a loss only its own.
      long edge = quickest + took / 40;
      boolean lost =
          late && peers.values().stream().anyMatch(p -> p.wasQuick(sentNanos + edge, now - edge));
      if (late) {
        lookHarder(node);
      }
      double kept =
          answers.isEmpty()
              ? 0
              : StrictMath.exp((double) (answers.getLast().atNanos() - now) / FADING_NANOS);
      fadedAnswers = kept * fadedAnswers + 1;
      fadedLate = kept * fadedLate + (late ? 1 : 0);
      answers.removeIf(answer -> now - answer.atNanos() >= KEPT_NANOS);
      answers.add(new Answer(now, took, lost));
      times.add(took);
      figures = theirs.bySymptom();
      loop.after(rest(now), this::probe);
    }

    private Duration rest(long now) {
      if (env.rpc().sharesMachine(node) || (isStore(env.self()) && !groups.leadsAny())) {
        return NEIGHBOUR_REST;
      }
      return now - eagerUntilNanos < 0 ? EAGER_REST : REST_PER_PEER.multipliedBy(peers.size());
    }

    /** Whether a prompt answer came between these times. */
    boolean wasQuick(long fromNanos, long toNanos) {
      return answers.stream()
          .filter(answer -> answer.atNanos() - fromNanos >= 0 && toNanos - answer.atNanos() >= 0)
          .anyMatch(answer -> answer.tookNanos() < toNanos - fromNanos);
    }

    double lastNanos() {
      return (double) answers.getLast().tookNanos();
    }

    long losses() {
      return answers.stream().filter(Answer::lost).count();
    }

    double lostShare() {
      return (double) losses() / answers.size();
    }
  }
}
