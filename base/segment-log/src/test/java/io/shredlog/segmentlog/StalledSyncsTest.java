package io.shredlog.segmentlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeMemory;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.Entry;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What many logs keep for the journal while none of them is synced. */
class StalledSyncsTest {
  private static final int ENTRY_BYTES = 250 << 10;
  private static final List<String> NAMES =
      IntStream.range(0, 150).mapToObj(n -> "log-" + n).toList();

  private final SimWorld world = new SimWorld(1);
  private final SimMachine machine = world.machine(1);
  private final Env env = machine.boot();
  private final List<SegmentLog> logs = open(env);

  private static List<SegmentLog> open(Env env) {
    Journal journal = Journal.open(env, "journal", NAMES, NodeMemory.usual());
    return NAMES.stream().map(name -> SegmentLog.open(env, name, Layout.PLAIN, journal)).toList();
  }

  /** Appends to every log before it syncs any, and counts the entries that the journal got. */
  private long journaled(int index, int bytes) {
    String label = "entry " + index;
    byte[] payload = (label + ".".repeat(bytes - label.length())).getBytes(ISO_8859_1);
    logs.forEach(log -> log.append(List.of(new Entry(1, index, Entry.Kind.COMMAND, payload))));
    world.await(Futures.all(logs.stream().map(log -> log.sync(env.threads().disk())).toList()));
    return machine.disk().contents().entrySet().stream()
        .filter(file -> file.getKey().startsWith("journal/"))
        .flatMap(
            file ->
                Pattern.compile(label).matcher(new String(file.getValue(), ISO_8859_1)).results())
        .count();
  }

  @Test
  void thoseThatFindNoRoomSyncTheirOwnFilesAndTheRoomComesBack() {
    journaled(1, 10);

    assertThat(journaled(2, ENTRY_BYTES) * ENTRY_BYTES).isBetween(31L << 20, 32L << 20);
    world.runFor(Duration.ofSeconds(6));
    assertThat(journaled(3, 10_000)).isEqualTo(NAMES.size());

    machine.cutPower();
    for (SegmentLog log : open(machine.boot())) {
      assertThat(log.lastIndex()).isEqualTo(3);
      assertThat(log.read(2, 2, 1).getFirst().payload()).hasSize(ENTRY_BYTES);
    }
  }
}
