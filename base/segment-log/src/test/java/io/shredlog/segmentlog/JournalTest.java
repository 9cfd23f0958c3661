package io.shredlog.segmentlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Disk;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeMemory;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.Entry;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JournalTest {
  private static final List<String> FOLDERS = List.of("a", "b", "c");
  private static final Layout LAYOUT =
      new Layout() {
        @Override
        public long segmentBytes() {
          return 600;
        }

        @Override
        public boolean indexed() {
          return true;
        }

        @Override
        public boolean mayJournal(Entry command) {
          return command.payload()[0] != 'P';
        }
      };

  /** One process with three logs. */
  private static final class Node {
    final Env env;
    final Journal journal;
    final List<SegmentLog> logs;

    Node(SimMachine machine) {
      this(machine.boot());
    }

    Node(Env env) {
      this.env = env;
      journal = Journal.open(env, "journal", FOLDERS, NodeMemory.usual());
      logs = FOLDERS.stream().map(folder -> SegmentLog.open(env, folder, LAYOUT, journal)).toList();
    }

    void append(int log, String text) {
      long index = logs.get(log).lastIndex() + 1;
      logs.get(log)
          .append(List.of(new Entry(1, index, Entry.Kind.COMMAND, text.getBytes(ISO_8859_1))));
    }

    CompletableFuture<?> sync() {
      return Futures.all(logs.stream().map(log -> log.sync(env.threads().disk())).toList());
    }

    List<String> read(int log) {
      List<String> texts = new ArrayList<>();
      for (long index = 1; index <= logs.get(log).lastIndex(); index++) {
        texts.add(new String(logs.get(log).read(index, index, 1).getFirst().payload(), ISO_8859_1));
      }
      return texts;
    }
  }

  private final SimWorld world = new SimWorld(1);
  private final SimMachine machine = world.machine(1);

  private Node started() {
    var node = new Node(machine);
    IntStream.range(0, 3).forEach(log -> node.append(log, "first"));
    world.await(node.sync());
    return node;
  }

  private List<String> journalFilesWith(String text) {
    return machine.disk().contents().entrySet().stream()
        .filter(file -> file.getKey().startsWith("journal/"))
        .filter(file -> new String(file.getValue(), ISO_8859_1).contains(text))
        .map(Map.Entry::getKey)
        .toList();
  }

  @Test
  void aSlowDiskIsCheckpointedTooBothInTimeAndWhenAsked() {
    Node node = started();
    machine.slowDisk(Duration.ofMillis(400));
    node.append(0, "early");
    appendFor(node, 4);
    assertThat(journalFilesWith("early")).isNotEmpty();
    appendFor(node, 2);
    assertThat(journalFilesWith("early")).isEmpty();

    node.append(0, "later");
    appendFor(node, 1);
    node.journal.checkpoint();
    assertThat(journalFilesWith("later")).isEmpty();
  }

  @Test
  void aQuickDiskIsCheckpointedEveryFiveSeconds() {
    Node node = started();
    node.append(0, "early");
    appendFor(node, 4);
    assertThat(journalFilesWith("early")).isNotEmpty();
    appendFor(node, 2);
    assertThat(journalFilesWith("early")).isEmpty();
  }

  private void appendFor(Node node, int seconds) {
    for (int step = 0; step < 2 * seconds; step++) {
      node.append(1, "more");
      node.sync();
      world.runFor(Duration.ofMillis(500));
    }
  }

  @Test
  void whereverThePowerIsCutSyncedEntriesStayAndTruncatedOnesNeverReturn() {
    for (int seed = 0; seed < 150; seed++) {
      new Scenario(seed).run();
    }
  }

  private static final class Scenario {
    private final int seed;
    private final Random random;
    private final SimWorld world;
    private final SimMachine machine;
    private final List<List<String>> written =
        List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    private final int[] synced = new int[3];
    private Node node;

    Scenario(int seed) {
      this.seed = seed;
      random = new Random(seed);
      world = new SimWorld(seed);
      machine = world.machine(1);
      node = new Node(machine);
    }

    void run() {
      for (int step = 0; step < 150; step++) {
        int log = random.nextInt(3);
        List<String> model = written.get(log);
        switch (random.nextInt(12)) {
          case 0 -> {
            int keep = Math.max(0, model.size() - random.nextInt(3));
            node.logs.get(log).truncateFrom(keep + 1L);
            model.subList(keep, model.size()).clear();
            synced[log] = Math.min(synced[log], keep);
          }
          case 1 -> cutPowerDuringASyncOrACheckpoint();
          case 2, 3, 4 -> world.await(sync());
          default -> {
            model.add(
                (random.nextInt(10) == 0 ? "P" : "s") + step + ".".repeat(random.nextInt(20)));
            node.append(log, model.getLast());
          }
        }
      }
    }

    private CompletableFuture<?> sync() {
      return node.sync()
          .thenRun(
              () -> IntStream.range(0, 3).forEach(log -> synced[log] = written.get(log).size()));
    }

    private void cutPowerDuringASyncOrACheckpoint() {
      machine.disk().cutPowerAtChange(1 + random.nextInt(20));
      sync();
      world.runFor(Duration.ofSeconds(random.nextBoolean() ? 1 : 6));
      machine.disk().cutPowerAtChange(0);
      machine.cutPower();
      node = new Node(machine);
      for (int log = 0; log < 3; log++) {
        List<String> found = node.read(log);
        List<String> model = written.get(log);
        assertThat(node.logs.get(log).endsInDamage()).as("seed %d", seed).isFalse();
        assertThat(found.size()).as("seed %d", seed).isBetween(synced[log], model.size());
        model.subList(found.size(), model.size()).clear();
        assertThat(found).as("seed %d", seed).isEqualTo(model);
        node.logs.get(log).truncateFrom(found.size() + 1L);
        synced[log] = found.size();
      }
    }
  }

  @Test
  void itKeepsOnlyWhatTheLayoutAllowsAndOnlyUntilTheNextCheckpoint() {
    Node node = started();
    node.append(0, "sealed");
    node.append(1, "Plaintext");
    world.await(node.sync());
    assertThat(journalFilesWith("sealed")).isNotEmpty();
    assertThat(journalFilesWith("Plaintext")).isEmpty();

    world.runFor(Duration.ofSeconds(6));
    machine.cutPower();
    assertThat(journalFilesWith("sealed")).isEmpty();
    assertThat(new Node(machine).read(0)).containsExactly("first", "sealed");
  }

  @Test
  void droppingTheHeadTakesTheJournalsCopyToo() {
    Node node = started();
    node.append(0, "doomed" + ".".repeat(600));
    world.await(node.sync());
    node.append(0, "next file");
    assertThat(journalFilesWith("doomed")).isNotEmpty();
    node.logs.getFirst().dropBefore(3);

    assertThat(journalFilesWith("doomed")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatALogHasDroppedCanBePurgedFromTheJournal(boolean closes) {
    Node node = started();
    node.append(0, "doomed");
    world.await(node.sync());
    if (closes) {
      node.logs.getFirst().close();
    } else {
      node.logs.getFirst().reset(9, 1);
    }
    assertThat(journalFilesWith("doomed")).isNotEmpty();

    node.journal.purgeDropped();

    assertThat(journalFilesWith("doomed")).isEmpty();
  }

  @Test
  void aCheckpointThatHadAlreadyBegunDoesNotStandInForALaterOne() throws Exception {
    var committing = new CompletableFuture<Boolean>();
    var resume = new CompletableFuture<Boolean>();
    Thread test = Thread.currentThread();
    Runnable pause =
        () -> {
          if (!Thread.currentThread().equals(test)) {
            committing.complete(true);
            resume.join();
          }
        };
    var node = new Node(beforeEachReplace(machine.boot(), pause));
    for (String text : List.of("first", "early")) {
      node.append(0, text);
      world.await(node.sync());
    }
    Thread earlier = Thread.ofPlatform().daemon().start(node.journal::checkpoint);
    committing.get(1, TimeUnit.MINUTES);
    node.append(0, "late");
    world.await(node.sync());
    assertThat(journalFilesWith("late")).isNotEmpty();

    Thread later = Thread.ofPlatform().daemon().start(node.journal::checkpoint);
    while (later.isAlive() && later.getState() != Thread.State.BLOCKED) {
      Thread.sleep(1);
    }
    resume.complete(true);
    earlier.join();
    later.join();

    assertThat(journalFilesWith("late")).isEmpty();
  }

  @Test
  void aPatchThatComesDuringAWriteGetsAnother() {
    List<Runnable> during = new ArrayList<>();
    var node = new Node(beforeEachReplace(machine.boot(), () -> during.forEach(Runnable::run)));
    IntStream.range(0, 3).forEach(log -> node.append(log, "first"));
    world.await(node.sync());
    var late = new CompletableFuture<Void>();
    // The journal's first write also saves where it starts.
    during.add(
        () -> {
          node.append(1, "late");
          Futures.forward(node.logs.get(1).sync(node.env.threads().disk()), late);
        });
    node.append(0, "early");
    node.logs.getFirst().sync(node.env.threads().disk());
    world.runFor(Duration.ofMillis(100));

    assertThat(late).isCompleted();
    assertThat(journalFilesWith("late")).isNotEmpty();
  }

  private static Env beforeEachReplace(Env env, Runnable action) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("replace")) {
            action.run();
          }
          return method.invoke(env.disk(), arguments);
        };
    var disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
    return new Env(
        env.self(), env.clock(), env.entropy(), env.threads(), disk, env.rpc(), env.halt());
  }

  @Test
  void damageToItPutsEveryLogInDoubtUntilItsReplicaKnows() {
    Node node = started();
    node.append(0, "acknowledged");
    world.await(node.sync());
    machine.cutPower();
    machine.disk().flipBit(journalFilesWith("acknowledged").getFirst(), 8 * 70);

    assertThat(new Node(machine).logs).allMatch(SegmentLog::endsInDoubt);
    machine.cutPower();
    List<SegmentLog> logs = new Node(machine).logs;
    assertThat(logs).allMatch(SegmentLog::endsInDoubt);
    logs.forEach(log -> log.truncateFrom(log.lastIndex() + 1));
    machine.cutPower();
    assertThat(new Node(machine).logs).noneMatch(SegmentLog::endsInDoubt);
  }

  @Test
  void onAFullDiskLogsSyncTheirOwnFiles() {
    Node node = started();
    node.append(0, "no room for a copy");
    machine.disk().setCapacity(machine.disk().usedBytes());
    world.await(node.sync());
    machine.cutPower();
    machine.disk().setCapacity(1 << 20);

    assertThat(new Node(machine).read(0)).containsExactly("first", "no room for a copy");
  }

  @Test
  void aFailedWriteDuringAnotherLogsCheckpointLosesNothing() {
    Node node = started();
    node.append(1, "acknowledged");
    world.await(node.sync());
    machine.disk().failNextWriteIn("b");

    node.env.threads().disk().execute(node.journal::checkpoint);
    assertThatThrownBy(() -> world.runFor(Duration.ofSeconds(1)))
        .hasMessageContaining("A write to b failed");

    machine.cutPower();
    assertThat(new Node(machine).read(1)).containsExactly("first", "acknowledged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b/revision-1", "journal"})
  void aLogWhosePatchesAreOutOfReachIsInDoubt(String deleted) {
    Node node = started();
    node.append(1, "acknowledged");
    world.await(node.sync());
    machine.kill();
    machine.disk().remove(deleted);

    assertThat(new Node(machine).logs.get(1).endsInDoubt()).isTrue();
  }

  @Test
  void whatAReplayPutBackIsMissedWhenTheFileIsCutShort() {
    Node node = started();
    String file = "b/0-00000000000000000001.log";
    byte[] before = machine.disk().contents().get(file);
    node.append(1, "acknowledged");
    world.await(node.sync());
    machine.kill();
    assertThat(new Node(machine).read(1)).hasSize(2);
    machine.kill();
    machine.disk().overwrite(file, before);

    assertThat(new Node(machine).logs.get(1).endsInDamage()).isTrue();
  }
}
