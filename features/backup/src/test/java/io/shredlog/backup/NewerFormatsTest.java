package io.shredlog.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.shredlog.backup.client.Repository;
import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.env.Codec;
import io.shredlog.env.Sha256;
import io.shredlog.env.StoredFormat;
import io.shredlog.env.StoredFormat.NewerFormatException;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keeper.Ledger;
import io.shredlog.raft.Replica;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever a later release has stored is refused, and never taken for damage and replaced. */
class NewerFormatsTest {
  private static final Specimen SPECIMEN = Specimen.make();
  private static final Duration LONG_ENOUGH = Duration.ofSeconds(5);

  static Stream<String> framedFiles() {
    return SPECIMEN.oneOfEachKind().stream()
        .filter(name -> nextVersionOf(SPECIMEN.files().get(name)) != null);
  }

  @ParameterizedTest
  @MethodSource("framedFiles")
  void aFile(String name) {
    assertStopsItsNodeAndStays(name, nextVersionOf(SPECIMEN.files().get(name)));
  }

  static Stream<Arguments> states() {
    byte[] ledger = new StoredFormat<>("SLLS", 8, Codec.BYTES).encode(new byte[9]);
    return Stream.of(
        arguments("controller", newer("SLMD")),
        arguments("stream", new StoredFormat<>("PART", 3, Codec.BYTES).encode(new byte[9])),
        arguments("keys", new byte[] {2}),
        arguments(
            "ledger",
            ByteBuffer.allocate(ledger.length + 8).putInt(ledger.length).put(ledger).array()));
  }

  @ParameterizedTest
  @MethodSource("states")
  @SuppressWarnings({"unchecked", "rawtypes"})
  void theStateInASnapshot(String group, byte[] state) {
    String name = firstFile(".*/groups/" + group + "-.*/snapshot");
    byte[] file = SPECIMEN.files().get(name);
    int end = file.length - Integer.BYTES;
    var format = new StoredFormat<Map>("SLSN", 1, Codec.cbor(Map.class));
    byte[] old = Arrays.copyOfRange(file, end - ByteBuffer.wrap(file).getInt(end), end);
    var summary = new LinkedHashMap<String, Object>(format.decode(name, old));
    summary.put("stateBytes", state.length);
    summary.put("checksum", checksum(ByteBuffer.wrap(state), 0, state.length));
    byte[] frame = format.encode(summary);

    var snapshot = ByteBuffer.allocate(state.length + frame.length + Integer.BYTES);
    assertStopsItsNodeAndStays(name, snapshot.put(state).put(frame).putInt(frame.length).array());
  }

  @Test
  void aPageOfTheKeyring() {
    String name = firstFile(".*\\.pack");
    byte[] pack = SPECIMEN.files().get(name);
    byte[] page = {2, 0, 0};
    var longer = ByteBuffer.allocate(pack.length + Integer.BYTES + 16 + page.length);
    longer.put(pack).putInt(page.length).put(Sha256.create().digest(page), 0, 16);

    assertStopsItsNodeAndStays(name, longer.put(page).array());
  }

  static Stream<Arguments> commands() {
    return Stream.of(
        arguments("controller", newer("SLMC")),
        arguments("ledger", newer("SLLC")),
        arguments("keys", Arrays.copyOf(new byte[] {2}, 18)),
        arguments("stream", new byte[] {4}));
  }

  @ParameterizedTest
  @MethodSource("commands")
  void aCommandInALog(String group, byte[] command) {
    Site site = settled();
    Replica<?> leader = leaderOf(site, group);

    assertThatThrownBy(
            () -> {
              site.world.await(leader.propose(command));
              site.sleep(LONG_ENOUGH);
            })
        .hasRootCauseInstanceOf(NewerFormatException.class);
  }

  @Test
  void aMigrationsNote() {
    Site site = settled();
    var partition = site.services(site.leader()).partitions().find(Site.PARTITION).orElseThrow();

    assertThatThrownBy(() -> site.world.await(partition.commands().note(newer("MNOT"))))
        .hasRootCauseInstanceOf(NewerFormatException.class);
  }

  @Test
  void anAuditRecord() {
    Site site = settled();

    assertThatThrownBy(
            () -> {
              site.world.await(leaderOf(site, "audit").propose(newer("SLAU")));
              site.call(AuditTrail.LIST, new AuditTrail.Position(0));
            })
        .hasStackTraceContaining("has format version 2");
  }

  @Test
  void aBackupsManifest() {
    String name = firstFile("backup/backups/.*");
    byte[] newer = new StoredFormat<>("SLBK", 4, Codec.BYTES).encode(new byte[9]);
    var repository = new Repository(SPECIMEN.with(name, newer).backup());

    assertThatThrownBy(repository::newest).hasMessageContaining("has format version 4");
  }

  @Test
  void aBackupsNoteInTheLedger() {
    Site site = settled();
    site.world.await(Ledger.connect(site.node()).note("backup/later/begun", newer("SLBF")));

    assertThatThrownBy(site::backups).hasStackTraceContaining("has format version 2");
  }

  private static void assertStopsItsNodeAndStays(String name, byte[] newer) {
    SimWorld world = SPECIMEN.with(name, newer).world();

    assertThatThrownBy(() -> Specimen.start(world).sleep(LONG_ENOUGH))
        .hasRootCauseInstanceOf(NewerFormatException.class);

    assertThat(world.machine(Specimen.nodeOf(name)).disk().contents().get(Specimen.pathOf(name)))
        .isEqualTo(newer);
  }

  private static Site settled() {
    Site site = Specimen.start(SPECIMEN.world());
    site.sleep(LONG_ENOUGH);
    return site;
  }

  private static Replica<?> leaderOf(Site site, String group) {
    return site.cluster.ids().stream()
        .<Replica<?>>flatMap(node -> site.cluster.context(node).groups().replicas().stream())
        .filter(replica -> replica.id().name().startsWith(group) && replica.hasLeaderLease())
        .findFirst()
        .orElseThrow();
  }

  private static String firstFile(String pattern) {
    return SPECIMEN.files().keySet().stream()
        .filter(name -> name.matches(pattern))
        .findFirst()
        .orElseThrow();
  }

  private static byte[] newer(String letters) {
    return new StoredFormat<>(letters, 2, Codec.BYTES).encode(new byte[9]);
  }

  /** The file with its frame's version raised, be that all of it, its start or its end; or null. */
  private static byte[] nextVersionOf(byte[] file) {
    var bytes = ByteBuffer.wrap(file.clone());
    int last = file.length - Integer.BYTES;
    for (int[] frame : new int[][] {{0, file.length}, {0, 28}, {last - bytes.getInt(last), last}}) {
      int start = frame[0];
      int checksumAt = frame[1] - Integer.BYTES;
      if (start >= 0
          && start < checksumAt
          && checksumAt <= last
          && checksum(bytes, start, checksumAt) == bytes.getInt(checksumAt)) {
        // Shares are written in version 1 or, when they are wrapped, in version 2.
        int step = new String(file, start, 4, US_ASCII).equals("SLSH") ? 2 : 1;
        bytes.putInt(start + 4, bytes.getInt(start + 4) + step);
        return bytes.putInt(checksumAt, checksum(bytes, start, checksumAt)).array();
      }
    }
    return null;
  }

  private static int checksum(ByteBuffer bytes, int from, int to) {
    var crc = new CRC32C();
    crc.update(Arrays.copyOfRange(bytes.array(), from, to));
    return (int) crc.getValue();
  }
}
