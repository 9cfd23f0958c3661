package io.shredlog.raft.host;

import io.shredlog.env.NodeId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What other nodes have said of a disk since it started, and whether that is enough to trust it.
 */
final class Testimony {
  private final CommitPeers lastRun;
  private final Set<NodeId> answered = new HashSet<>();
  private final Set<NodeId> remembering = new HashSet<>();
  private final Set<NodeId> vouchers = new HashSet<>();
  private final Rolls atCut = new Rolls();
  private final Rolls sinceLastRun = new Rolls();
  private boolean endWasSeen;

  /** Several witnesses' rolls. A node has stopped only if none of them took it to be running. */
  private static final class Rolls {
    final Set<NodeId> running = new HashSet<>();
    private final Set<NodeId> stopped = new HashSet<>();

    void add(NodeId witness, Witness.Roll roll) {
      roll.stopped().stream().map(NodeId::new).forEach(stopped::add);
      roll.running().stream().map(NodeId::new).forEach(running::add);
      running.add(witness);
    }

    Set<NodeId> stopped() {
      return stopped.stream().filter(node -> !running.contains(node)).collect(Collectors.toSet());
    }
  }

  Testimony(CommitPeers lastRun) {
    this.lastRun = lastRun;
  }

  /** Any two runs are heard by some witness in common. */
  static int answersNeeded(int witnesses) {
    return witnesses / 2 + 1;
  }

  void add(NodeId from, boolean witness, Witness.Answer answer) {
    answered.add(from);
    if (answer.earlierCount() > 0) {
      remembering.add(from);
    }
    if (!witness || !answer.vouches()) {
      return;
    }
    vouchers.add(from);
    Witness.Roll cut = answer.cut();
    Witness.Roll silence = answer.silence();
    if (cut != null) {
      atCut.add(from, cut);
      sinceLastRun.add(from, cut);
    }
    if (silence != null) {
      sinceLastRun.add(from, silence);
    }
    endWasSeen |= cut == null && silence == null;
  }

  /** Whether asking that node again could add anything. */
  boolean awaits(NodeId node, boolean witness) {
    return !(witness ? vouchers : answered).contains(node);
  }

  boolean allAnswered(List<NodeId> nodes) {
    return answered.containsAll(nodes);
  }

  boolean halfAnswered(List<NodeId> nodes) {
    return 2 * nodes.stream().filter(answered::contains).count() >= nodes.size();
  }

  /** Whether the disk can be trusted for each group that has answered, if nobody objects. */
  boolean vouches(List<NodeId> witnesses) {
    return 2 * witnesses.stream().filter(vouchers::contains).count() >= witnesses.size()
        && witnesses.stream().filter(answered::contains).count() >= answersNeeded(witnesses.size())
        // Those that seem to have stopped together may have been seconds apart.
        && witnesses.stream().filter(atCut.running::contains).allMatch(remembering::contains)
        && (endWasSeen || enoughPartnersAnswered());
  }

  /** If the last run ended in a cut of all power, the nodes that had stopped well before it. */
  Set<NodeId> longDead() {
    return Set.copyOf(atCut.stopped());
  }

  // A later run may have been hidden from most witnesses. It then joined a group only once every
  // other voter had heard of it.
  boolean eachGroupAnswered() {
    return lastRun.circles().stream()
        .allMatch(voters -> voters.stream().map(NodeId::new).anyMatch(answered::contains));
  }

  // The last run may have gone on behind a cut. Whoever committed anything with it was told so.
  private boolean enoughPartnersAnswered() {
    Set<NodeId> gone = sinceLastRun.stopped();
    return lastRun.all().stream()
            .filter(peer -> !answered.contains(peer))
            .filter(peer -> lastRun.heard().contains(peer) || !gone.contains(peer))
            .count()
        <= lastRun.harmless();
  }
}
