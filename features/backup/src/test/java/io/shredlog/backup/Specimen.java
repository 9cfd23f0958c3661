package io.shredlog.backup;

import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.access.Secrets;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.Step;
import io.shredlog.raft.Replica;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Every file of a small cluster that was killed in mid-migration, and of its backup. It has each
 * kind of stored thing, both in a snapshot and in the log after it.
 *
 * @param files by {@code NODE/PATH}, or {@code backup/NAME}
 */
record Specimen(SortedMap<String, byte[]> files) {
  private static final String BACKUP = "backup/";
  private static final long SEGMENT_BYTES = 1 << 10;
  private static final List<String> HISTORY = IntStream.range(0, 8).mapToObj(n -> "p" + n).toList();
  private static final AuditTrail.Event AUDITED =
      new AuditTrail.Event("1", "now", "officer", "erase", new TreeMap<>(), "done");

  static Specimen make() {
    Site site = Site.owner(new SimWorld(1), SEGMENT_BYTES).withStream(null);
    HISTORY.forEach(site::visit);
    site.migrate(Site.POLICY, Step.READERS, Step.BACKFILL);
    site.erase("p0", ERASED);
    site.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("p2"), "CASE-1"));
    site.call(ErasureRoutes.ERASE, new ErasureRoutes.Erase(List.of("p2"), null, null));
    site.world.await(site.node().metadata().update(Specimen::addUserAndConsumer));
    // A stray member is removed again, which leaves a record of both changes.
    var partition = site.services(site.leader()).partitions().find(Site.PARTITION).orElseThrow();
    site.world.await(partition.replica().addLearner(new NodeId(101)));
    site.sleep(Duration.ofSeconds(2));
    for (int node : site.cluster.ids()) {
      var replicas = site.cluster.context(node).groups().replicas();
      site.world.await(Futures.all(replicas.stream().map(Replica::snapshotNow).toList()));
    }
    var store = new MemoryStore();
    site.visit("ada").backUp(store);
    site.erase("p1", ERASED);
    site.world.await(AuditTrail.record(site.node(), AUDITED));
    site.visit("ben").sleep(Duration.ofMillis(500));

    var files = new TreeMap<String, byte[]>();
    store.objects.forEach((name, bytes) -> files.put(BACKUP + name, bytes));
    for (int node : site.cluster.ids()) {
      site.cluster
          .machine(node)
          .disk()
          .contents()
          .forEach((path, bytes) -> files.put(node + "/" + path, bytes));
    }
    return new Specimen(files);
  }

  private static void addUserAndConsumer(MetadataEdit tx) {
    var scram = new Secrets.Scram(new byte[] {1}, new byte[] {2});
    var verifiers = new Secrets.Verifiers(new byte[] {3}, 4096, scram, scram, "hash");
    tx.put(User.TABLE, "officer", User.administrator("officer", verifiers));
    ConsumerInfo archive = archiveOf(StreamInfo.require(tx, Site.STREAM));
    tx.put(ConsumerInfo.TABLE, archive.key(), archive);
  }

  private static ConsumerInfo archiveOf(StreamInfo stream) {
    return new ConsumerInfo(
        "archive", stream.id(), true, ConsumerInfo.Reads.SEALED, List.of("visit"), 3_600_000, 0);
  }

  /** The same with one file changed or, given no bytes, gone. */
  Specimen with(String name, byte[] bytes) {
    var changed = new TreeMap<>(files);
    changed.compute(name, (_, _) -> bytes);
    return new Specimen(changed);
  }

  /** A world whose machines have these disks, and are yet to boot. */
  SimWorld world() {
    var world = new SimWorld(2);
    files.forEach(
        (name, bytes) -> {
          if (!name.startsWith(BACKUP)) {
            SimDisk disk = world.machine(nodeOf(name)).disk();
            disk.overwrite(pathOf(name), bytes);
          }
        });
    return world;
  }

  static Site start(SimWorld world) {
    return Site.owner(world, SEGMENT_BYTES);
  }

  MemoryStore backup() {
    var store = new MemoryStore();
    files.keySet().stream()
        .filter(name -> name.startsWith(BACKUP))
        .forEach(name -> store.put(pathOf(name), files.get(name)));
    return store;
  }

  /** One file of each kind that the nodes have. */
  List<String> oneOfEachKind() {
    var byKind = new TreeMap<String, String>();
    for (String name : files.keySet()) {
      if (!name.startsWith(BACKUP) && files.get(name).length > 0) {
        byKind.merge(
            pathOf(name).replaceAll("\\p{XDigit}{8,}|(?<=-|/)\\d+", "N"),
            name,
            (one, other) -> files.get(one).length >= files.get(other).length ? one : other);
      }
    }
    return List.copyOf(byKind.values());
  }

  static int nodeOf(String name) {
    return Integer.parseInt(name.substring(0, name.indexOf('/')));
  }

  static String pathOf(String name) {
    return name.substring(name.indexOf('/') + 1);
  }

  /** What an open consumer is served, up to and including some later visitors. */
  static List<String> names(String... later) {
    return Stream.of(
            Stream.of("null", "null"),
            HISTORY.stream().skip(2).map("%S"::formatted),
            Stream.of(later))
        .flatMap(names -> names)
        .toList();
  }

  /** Checks that a started specimen remembers everything, and can finish its work. */
  static void assertWhole(Site site) {
    assertThat(site.names()).isEqualTo(names("ADA", "BEN"));
    assertThat(Stream.of("p0", "p1").map(site::erasure)).containsOnly(ERASED);
    assertThat(site.call(AuditTrail.LIST, new AuditTrail.Position(0)).events())
        .containsExactly(AUDITED);
    assertThat(site.erasure("p2")).isEqualTo(ErasureState.HELD);
    Image image = site.node().metadata().image();
    StreamInfo stream = StreamInfo.require(image, Site.STREAM);
    assertThat(ConsumerInfo.of(image, stream)).contains(archiveOf(stream));
    User officer = image.get(User.TABLE, "officer");
    assertThat(officer.has(Grant.ERASE, null)).isTrue();
    assertThat(officer.verifiers().sha512().serverKey()).containsExactly(2);
    site.visit("p0", "ada", "cat").erase("ben", KEY_DESTROYED);
    site.migrate(Site.POLICY, Step.CUTOVER, Step.CUTOVER);
    assertThat(site.names()).isEqualTo(names("ADA", "null", "null", "ADA", "CAT"));
  }
}
