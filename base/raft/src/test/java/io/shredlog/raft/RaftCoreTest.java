package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Budget;
import io.shredlog.env.Env;
import io.shredlog.env.NodeId;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.Room;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.core.Effects;
import io.shredlog.raft.core.MembershipChange;
import io.shredlog.raft.core.Message;
import io.shredlog.raft.core.Message.Accepted;
import io.shredlog.raft.core.Message.Append;
import io.shredlog.raft.core.Message.Heartbeat;
import io.shredlog.raft.core.Message.HeartbeatReply;
import io.shredlog.raft.core.Message.Purpose;
import io.shredlog.raft.core.Message.Readmission;
import io.shredlog.raft.core.Message.Sender;
import io.shredlog.raft.core.Message.VoteReply;
import io.shredlog.raft.core.Message.VoteRequest;
import io.shredlog.raft.core.RaftCore;
import io.shredlog.raft.core.RaftLog;
import io.shredlog.raft.core.SnapshotPoint;
import io.shredlog.raft.core.Timing;
import io.shredlog.raft.core.VoteRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Node 2's core alone, with a disk that does nothing until the test lets it. */
class RaftCoreTest {
  private static final NodeId LEADER = new NodeId(1);
  private static final Membership MEMBERS = new Membership(TestGroup.FOUNDERS, List.of());

  private final SimWorld world = new SimWorld(1);
  private final Env env = world.machine(2).boot();
  private final LogStore store = new WholeFileLog(env, "log");
  private final List<Message> sent = new ArrayList<>();
  private final ArrayDeque<Runnable> disk = new ArrayDeque<>();
  private final Effects effects = new Held();
  private final NodeMemory memory = NodeMemory.usual();
  private final RaftLog log =
      new RaftLog(store, effects, new SnapshotPoint(0, 0, MEMBERS, 0, 0, null), List.of(), memory);
  private final RaftCore core =
      new RaftCore(
          env.self(),
          env.clock(),
          new SplittableRandom(1),
          log,
          VoteRecord.blank(Standing.SOUND, 0),
          effects);

  RaftCoreTest() {
    core.witnessed(0);
    core.receive(LEADER, append(1, 0, 0, command(1, 1), command(1, 2)));
    core.receive(LEADER, heartbeat(2));
    runDisk();
    sent.clear();
  }

  @Test
  void truncationHoldsEntriesBackButNotHeartbeats() {
    core.receive(LEADER, append(2, 1, 1, command(2, 2)));
    core.receive(LEADER, append(2, 2, 2, command(2, 3)));

    assertOnlyHeartbeatsAreAnswered();
    assertThat(store.term(2)).isEqualTo(1);
    assertThat(log.lastIndex()).isEqualTo(1);
    runDisk();
    assertThat(store.term(2)).isEqualTo(2);
    assertThat(sent.getLast())
        .isInstanceOfSatisfying(Accepted.class, m -> assertThat(m.syncedIndex()).isEqualTo(3));
  }

  @Test
  void aBusyLogHoldsOnlyTheMessagesThatTheNodeHasRoomFor() {
    Room room = memory.room(Budget.DEFERRED_MESSAGES);
    long others = room.limitBytes() - 1;
    room.add(others);
    core.receive(LEADER, append(2, 1, 1, command(2, 2)));
    core.receive(LEADER, append(2, 2, 2, command(2, 3)));

    runDisk();
    assertThat(store.lastIndex()).isEqualTo(2);
    assertThat(store.term(2)).isEqualTo(2);
    assertThat(room.usedBytes()).isEqualTo(others);

    room.add(1);
    core.receive(LEADER, append(3, 1, 1, command(3, 2)));
    assertThat(log.isBusy()).as("a truncation that would hold its message").isFalse();
  }

  @Test
  void unappliedEntriesLeaveMemoryWhileTheNodeHasTooManyAndWhenTheLogCloses() {
    Room room = memory.room(Budget.LOG_TAILS);
    long others = room.freeBytes();
    room.add(others);
    core.receive(LEADER, append(2, 2, 1, command(2, 3)));
    core.applied(0);

    assertThat(log.recent(1, 3, 1000)).isEmpty();
    assertThat(log.recent(2, 3, 1000)).hasSize(2);
    log.giveBackMemory();
    assertThat(room.usedBytes()).isEqualTo(others);
  }

  @Test
  void membersAreSavedBeforeTheirEntryIsAppended() {
    Membership more = MEMBERS.withLearner(new NodeId(4));
    byte[] payload = MembershipChange.PAYLOAD.encode(more);
    core.receive(LEADER, append(2, 2, 1, new Entry(2, 3, Entry.Kind.MEMBERSHIP, payload)));

    assertOnlyHeartbeatsAreAnswered();
    assertThat(store.lastIndex()).isEqualTo(2);
    runDisk();
    assertThat(log.membership()).isEqualTo(more);
  }

  @Test
  void resetHoldsEntriesBackButNotHeartbeats() {
    core.install(new SnapshotPoint(10, 2, MEMBERS, 10, 2, null), () -> {});
    core.receive(LEADER, append(2, 10, 2, command(2, 11)));

    assertOnlyHeartbeatsAreAnswered();
    assertThat(store.lastIndex()).isEqualTo(2);
    runDisk();
    assertThat(store.firstIndex()).isEqualTo(11);
    assertThat(log.syncedIndex()).isEqualTo(11);
  }

  @Test
  void candidateThatKeepsLosingTriesLessOften() {
    for (int tick = 0; tick < 120 * 20; tick++) {
      world.runFor(Timing.TICK);
      core.tick();
      runDisk();
      if (!sent.isEmpty()
          && sent.getLast() instanceof VoteRequest poll
          && poll.purpose() == Purpose.POLL) {
        core.receive(
            LEADER, new VoteReply(poll.term(), poll.ballot(), true, new Sender(1, Standing.SOUND)));
      }
      sent.clear();
    }

    // With no rest, it would stand about 90 times in these two minutes.
    assertThat(core.term()).isBetween(15L, 45L);
  }

  private void assertOnlyHeartbeatsAreAnswered() {
    core.receive(LEADER, heartbeat(2));
    assertThat(sent).singleElement().isInstanceOf(HeartbeatReply.class);
  }

  private void runDisk() {
    while (!disk.isEmpty()) {
      disk.remove().run();
    }
  }

  private static Heartbeat heartbeat(long term) {
    return new Heartbeat(term, 0, 1, 0, Readmission.NONE, false);
  }

  private static Append append(long term, long previous, long previousTerm, Entry... entries) {
    return new Append(term, previous, previousTerm, 0, false, List.of(entries));
  }

  private static Entry command(long term, long index) {
    return new Entry(term, index, Entry.Kind.COMMAND, new byte[1]);
  }

  private final class Held implements Effects {
    @Override
    public void send(NodeId to, Message message) {
      sent.add(message);
    }

    @Override
    public void save(VoteRecord record, Runnable saved) {
      disk.add(saved);
    }

    @Override
    public void save(List<MembershipChange> changes, Runnable saved) {
      disk.add(saved);
    }

    @Override
    public void truncate(long index, Runnable done) {
      disk.add(() -> store.truncateFrom(index));
      disk.add(done);
    }

    @Override
    public void reset(long index, long term, Runnable done) {
      disk.add(() -> store.reset(index, term));
      disk.add(done);
    }

    @Override
    public boolean mayCampaign(long waitedNanos, boolean again) {
      return true;
    }

    @Override
    public long recoveriesIfForgotten() {
      return 0;
    }

    @Override
    public boolean isBeatTick() {
      return true;
    }

    @Override
    public void sync(Runnable synced) {
      disk.add(synced);
    }

    @Override
    public void load(long from, long to, int maxBytes, Consumer<List<Entry>> loaded) {
      throw new AssertionError("only a leader reads for its peers");
    }

    @Override
    public void fetchSnapshot(NodeId from) {
      throw new AssertionError("the leader has every entry");
    }

    @Override
    public void leadershipEnded() {
      throw new AssertionError("it never leads");
    }

    @Override
    public void superseded() {
      throw new AssertionError("the group is never recovered");
    }
  }
}
