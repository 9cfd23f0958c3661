package io.shredlog.raft.core;

import io.shredlog.env.NodeId;
import io.shredlog.raft.Entry;
import io.shredlog.raft.ReplicaStatus;
import io.shredlog.raft.Standing;
import io.shredlog.raft.core.Message.Accepted;
import io.shredlog.raft.core.Message.Append;
import io.shredlog.raft.core.Message.HeartbeatReply;
import io.shredlog.raft.core.Message.Readmission;
import io.shredlog.raft.core.Message.Rejected;
import io.shredlog.raft.core.Message.Sender;
import java.util.ArrayDeque;
import java.util.List;

/** A leader's dealings with one life of one peer: what it has, and what to send it next. */
final class PeerProgress {
  private static final int MESSAGE_BYTES = 1 << 20;
  private static final long WINDOW_BYTES = 8 << 20;

  /** Smaller, so that a peer that is catching up leaves the connection to other groups. */
  private static final long CATCH_UP_WINDOW_BYTES = 2 << 20;

  /** It grows by this for each 10 ms of the peer's distance, so that it carries as much. */
  private static final long BYTES_ON_THE_WAY = 1 << 20;

  private static final long DISTANCE_STEP_NANOS = 10_000_000;

  private record InFlight(long lastIndex, long bytes) {}

  private final Context context;
  private final RaftLog log;
  private final long term;
  private final NodeId node;
  private final long firstSeenNanos;
  private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>();
  private long inFlightBytes;
  private long nextIndex;
  private long matchIndex;
  private long progressNanos;
  private long allSentNanos;

  // While probing, no entries are sent: only the question whether the peer has nextIndex - 1.
  private boolean probing = true;
  private boolean loading;
  private boolean stopped;

  private Sender sender;
  private long heardNanos;
  private long answeredRound;
  private long quickestBeatNanos = Long.MAX_VALUE;
  private long answeredBeatNanos = Long.MIN_VALUE;
  private long readmissionRound = Long.MAX_VALUE;
  private long readmissionIndex = Long.MAX_VALUE;

  PeerProgress(Context context, NodeId node, Sender sender) {
    this.context = context;
    this.log = context.log();
    this.term = context.voteState().term();
    this.node = node;
    this.sender = sender;
    firstSeenNanos = context.now();
    heardNanos = firstSeenNanos;
    allSentNanos = firstSeenNanos;
    nextIndex = log.lastIndex() + 1;
    probe();
  }

  NodeId node() {
    return node;
  }

  long life() {
    return sender.life();
  }

  boolean counts() {
    return sender.standing() == Standing.SOUND;
  }

  long matchIndex() {
    return matchIndex;
  }

  long heardNanos() {
    return heardNanos;
  }

  long answeredRound() {
    return answeredRound;
  }

  long answeredBeatNanos() {
    return answeredBeatNanos;
  }

  /** The last entry that memory need not keep for this peer. One that lags is served from disk. */
  long sentIndex() {
    boolean lags = probing || context.now() - allSentNanos > Timing.LOYALTY_NANOS;
    return lags ? Long.MAX_VALUE : nextIndex - 1;
  }

  ReplicaStatus.Peer status(long recentCommitIndex) {
    boolean alive = context.now() - heardNanos < Timing.LOYALTY_NANOS;
    return new ReplicaStatus.Peer(
        node, matchIndex, counts() && alive && matchIndex > 0 && matchIndex >= recentCommitIndex);
  }

  void heard(Sender from) {
    heardNanos = context.now();
    // Within a life, a sound replica stays sound; a reply that says otherwise was overtaken.
    if (!counts()) {
      sender = from;
    }
  }

  void on(HeartbeatReply reply) {
    answeredRound = Math.max(answeredRound, reply.round());
    answeredBeatNanos = Math.max(answeredBeatNanos, reply.sentNanos());
    quickestBeatNanos = Math.min(quickestBeatNanos, context.now() - reply.sentNanos());
  }

  void on(Accepted accepted) {
    if (accepted.syncedIndex() > matchIndex) {
      matchIndex = accepted.syncedIndex();
      progressNanos = context.now();
    }
    while (!inFlight.isEmpty() && inFlight.getFirst().lastIndex() <= matchIndex) {
      inFlightBytes -= inFlight.removeFirst().bytes();
    }
    if (accepted.agreedIndex() >= nextIndex - 1) {
      probing = false;
      nextIndex = accepted.agreedIndex() + 1;
    }
    replicate();
  }

  void on(Rejected rejected) {
    long asked = rejected.previousIndex();
    if (asked <= matchIndex || asked < log.firstIndex() || (probing && asked != nextIndex - 1)) {
      return;
    }
    long shared = log.lastAtMost(Math.min(rejected.hintIndex(), asked - 1), rejected.hintTerm());
    nextIndex = Math.max(matchIndex, shared) + 1;
    probe();
  }

  /** Sends what the window allows. */
  void replicate() {
    long end = lastToSend();
    while (!probing && !loading && nextIndex <= end && inFlightBytes < WINDOW_BYTES) {
      if (nextIndex < log.firstIndex()) {
        probe();
        return;
      }
      List<Entry> entries = log.recent(nextIndex, end, MESSAGE_BYTES);
      if (entries.isEmpty()) {
        load();
        return;
      }
      send(entries);
    }
  }

  /** Asks a peer that has gone quiet what it has, since a message may have been lost. */
  void tick() {
    if (nextIndex > lastToSend()) {
      allSentNanos = context.now();
    }
    if (context.now() - progressNanos < Timing.RESEND_NANOS) {
      return;
    }
    if (probing || nextIndex < log.firstIndex()) {
      probe();
    } else if (matchIndex < lastToSend()) {
      progressNanos = context.now();
      context.effects().send(node, append(List.of()));
      replicate();
    }
  }

  /** Starts to readmit a peer that is not sound, once its forgotten votes can do no harm. */
  void considerReadmission(long nextRound) {
    if (!counts()
        && readmissionRound == Long.MAX_VALUE
        && context.now() - firstSeenNanos >= Timing.READMISSION_WAIT_NANOS) {
      readmitAfter(nextRound);
    }
  }

  /** The peer may count once the round is confirmed without it and it has today's whole log. */
  void readmitAfter(long round) {
    readmissionRound = round;
    readmissionIndex = log.lastIndex();
  }

  Readmission readmission(long confirmedRound) {
    return !counts() && confirmedRound >= readmissionRound
        ? new Readmission(life(), readmissionIndex)
        : Readmission.NONE;
  }

  void stop() {
    stopped = true;
  }

  /**
   * A learner is sent only what is committed. An entry that every voter then lost would otherwise
   * have it refuse its consent to all of them, and it can't be elected itself.
   */
  private long lastToSend() {
    return log.membership().learners().contains(node) ? log.commitIndex() : log.lastIndex();
  }

  private void probe() {
    probing = true;
    inFlight.clear();
    inFlightBytes = 0;
    nextIndex = Math.max(nextIndex, log.firstIndex());
    progressNanos = context.now();
    context.effects().send(node, append(List.of()));
  }

  private void load() {
    long steps = quickestBeatNanos == Long.MAX_VALUE ? 0 : quickestBeatNanos / DISTANCE_STEP_NANOS;
    if (inFlightBytes >= CATCH_UP_WINDOW_BYTES + steps * BYTES_ON_THE_WAY) {
      return;
    }
    loading = true;
    long from = nextIndex;
    context
        .effects()
        .load(
            from,
            lastToSend(),
            MESSAGE_BYTES,
            entries -> {
              loading = false;
              if (stopped || entries.isEmpty()) {
                return;
              }
              if (!probing && from == nextIndex && from >= log.firstIndex()) {
                send(entries);
              }
              replicate();
            });
  }

  private void send(List<Entry> entries) {
    if (inFlight.isEmpty()) {
      progressNanos = context.now();
    }
    context.effects().send(node, append(entries));
    long bytes = Tail.weight(entries);
    nextIndex += entries.size();
    inFlight.add(new InFlight(nextIndex - 1, bytes));
    inFlightBytes += bytes;
    if (nextIndex > lastToSend()) {
      allSentNanos = context.now();
    }
  }

  private Append append(List<Entry> entries) {
    long previous = nextIndex - 1;
    return new Append(
        term,
        previous,
        log.term(previous),
        log.commitIndex(),
        nextIndex == log.firstIndex(),
        entries);
  }
}
