package io.shredlog.scenarios.system;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.Manifest;
import io.shredlog.backup.client.BackupJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimWorld;
import io.shredlog.scenarios.Coverage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * One stream through a row of backups, classifications, restores and takeovers, and a migration.
 * After each step, a backup that had personal data must count as plaintext, a restore must have all
 * of its backup, and no event may have lost its last copy unasked.
 */
final class Dynasty {
  private static final String TWICE = "a cluster that had taken over was taken over";
  private static final String FROM_TAINTED = "a takeover's backup was from before a classification";
  private static final String KEPT = "a plaintext backup was kept for the events that only it had";
  private static final String REVOKED = "a plaintext backup was revoked for a later one";
  private static final int STEPS = 12;

  /** The reign counts the takeovers before it. */
  private record Taken(String id, int reign, Contents contents, Set<Long> events) {}

  private final SimWorld world;
  private final RandomGenerator random;
  private final Coverage coverage;
  private final Site founder;
  private final Repository repository = new Repository(new Shelf(new TreeMap<>()));
  private final List<Taken> backups = new ArrayList<>();

  /** The impersonal backups of a stream that has since been said to be plaintext. */
  private final Set<String> tainted = new HashSet<>();

  private final Set<Long> trimmed = new HashSet<>();
  private Site site;
  private Notebook stream;
  private int reign;
  private long events;
  private boolean hasPolicy;

  private Dynasty(SimWorld world, Coverage coverage) {
    this.world = world;
    this.random = world.random();
    this.coverage = coverage;
    founder = new Site(world, Layouts.bare(), coverage);
    site = founder;
    stream = new Notebook(site);
  }

  static void run(SimWorld world, Coverage coverage) {
    new Dynasty(world, coverage).play();
  }

  static Stream<String> required() {
    return Stream.of(
        TWICE, FROM_TAINTED, KEPT, REVOKED, Aftershocks.EMPTIED_AGAIN, Aftershocks.DRILL_RECOVERED);
  }

  private void play() {
    world.runUntil("the nodes start", site::allStarted);
    stream.create(random.nextInt(4) == 0 ? Contents.PLAINTEXT : Contents.NO_PERSONAL_DATA);
    backUp();
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(10)) {
        case 0, 1, 2, 3 -> backUp();
        case 4, 5 -> ownUpAndClean();
        case 6 -> restoreInPlace();
        case 7, 8 -> takeOver();
        default -> migrateAndMaybeLoseAll(step);
      }
      checkBackups();
    }
    migrate();
    backUp();
    checkBackups();
    List<Taken> readable = readable();
    coverage.reached(
        readable.stream().allMatch(one -> one.contents == Contents.SEALED) ? REVOKED : KEPT);
    world.runFor(Duration.ofMillis(1));
  }

  private void backUp() {
    for (int left = random.nextInt(2, 6); left > 0; left--) {
      stream.append(left % Notebook.PARTITIONS, ++events);
    }
    var terminal = new Terminal(site);
    String id = new BackupJob(terminal, repository, terminal).run(List.of(), false).backup().id();
    Contents contents = hasPolicy ? Contents.SEALED : stream.info().contents();
    backups.add(new Taken(id, reign, contents, stream.events()));
    Set<Manifest.Chunk> chunks = eventChunks(id);
    require(
        contents == Contents.PLAINTEXT
            || tainted.stream()
                .flatMap(old -> eventChunks(old).stream())
                .noneMatch(chunks::contains),
        () -> "P3: backup " + id + " shares a chunk with one that has personal data");
  }

  private Set<Manifest.Chunk> eventChunks(String backup) {
    var chunks = new HashSet<Manifest.Chunk>();
    repository.manifest(backup).manifest().partitions().stream()
        .flatMap(List::stream)
        .flatMap(run -> run.chunks().stream())
        .forEach(one -> chunks.add(new Manifest.Chunk(one.sha256(), 0, one.from(), one.to())));
    return chunks;
  }

  private void ownUpAndClean() {
    if (!hasPolicy) {
      stream.classify(Contents.PLAINTEXT);
      taintBackups();
      trimmed.addAll(stream.trim(random.nextInt(Notebook.PARTITIONS)));
      stream.classify(Contents.NO_PERSONAL_DATA);
    }
  }

  private void taintBackups() {
    backups.stream()
        .filter(one -> one.contents == Contents.NO_PERSONAL_DATA)
        .forEach(one -> tainted.add(one.id));
  }

  private void migrateAndMaybeLoseAll(int step) {
    if (step >= STEPS / 3) {
      migrate();
      if (random.nextBoolean()) {
        takeOver();
      }
    }
  }

  private void migrate() {
    StreamInfo before = stream.info();
    if (before.policy() == null || before.migrating()) {
      stream.migrate();
    }
    hasPolicy = true;
  }

  /** From any backup that the manual says will fit. */
  private void restoreInPlace() {
    StreamInfo before = stream.info();
    List<Taken> fitting =
        readable().stream()
            .filter(one -> one.reign == reign && !tainted.contains(one.id))
            .filter(one -> one.contents == before.contents() && one.contents != Contents.PLAINTEXT)
            .toList();
    if (fitting.isEmpty() || before.migrating() || hasPolicy != (before.policy() != null)) {
      return;
    }
    Taken from = fitting.get(random.nextInt(fitting.size()));
    new Aftershocks(site, repository, from.id).restoreInPlace();
    requireWhole(from);
    require(
        stream.info().contents() == before.contents(),
        () -> "Y1: restoring its partitions changed a stream's classification");
  }

  private void takeOver() {
    List<Taken> readable = readable();
    Taken from = readable.get(random.nextInt(readable.size()));
    boolean skips = random.nextInt(hasPolicy ? 2 : 5) == 0;
    List.copyOf(site.members()).stream()
        .filter(node -> !node.has(Role.KEEPER))
        .forEach(node -> site.remove(node.id()));
    Site heir = new Site(world, Layouts.bareHeirOf(founder, ++reign), coverage);
    world.runUntil("the nodes start", heir::allStarted);
    site = heir;
    stream = new Notebook(site);
    new Aftershocks(site, repository, from.id)
        .takeOver(
            skips ? List.of(Notebook.NAME) : List.of(),
            /* mayBeShaken= */ !skips && (!hasPolicy || from.contents == Contents.SEALED));
    if (reign > 1) {
      coverage.reached(TWICE);
    }
    StreamInfo restored = stream.info();
    if (!skips) {
      requireWhole(from);
    }
    if (!skips && !hasPolicy && tainted.contains(from.id)) {
      require(
          restored.contents() == Contents.PLAINTEXT,
          () -> "P3: a takeover brought personal data back as " + restored.contents());
      coverage.reached(FROM_TAINTED);
    }
    if (!hasPolicy && restored.contents() == Contents.PLAINTEXT) {
      taintBackups();
    }
  }

  private void requireWhole(Taken from) {
    Set<Long> served = stream.events();
    Set<Long> missing = lacking(served, from);
    require(
        missing.isEmpty() && from.events.containsAll(served),
        () -> "H1: a restore of " + from + " has " + served);
  }

  private void checkBackups() {
    world.runFor(Duration.ofSeconds(1));
    List<Taken> readable = readable();
    var saved = new HashSet<Long>();
    readable.forEach(one -> saved.addAll(one.events));
    for (Taken backup : backups) {
      Set<Long> lost = lacking(saved, backup);
      require(lost.isEmpty(), () -> "AL17: the last copy of " + lost + " was revoked: " + backup);
    }
    for (BackupInfo info : listed()) {
      require(
          !tainted.contains(info.id())
              || !info.plaintext().isEmpty()
              || !info.revokedStreams().isEmpty(),
          () -> "P3: backup " + info.id() + " has personal data, and is not called plaintext");
    }
  }

  private Set<Long> lacking(Set<Long> some, Taken backup) {
    var lacking = new TreeSet<>(backup.events);
    lacking.removeAll(some);
    lacking.removeAll(trimmed);
    return lacking;
  }

  private List<Taken> readable() {
    List<String> ids =
        listed().stream()
            .filter(one -> one.revokedStreams().isEmpty())
            .map(BackupInfo::id)
            .toList();
    return backups.stream().filter(one -> ids.contains(one.id)).toList();
  }

  private List<BackupInfo> listed() {
    return List.of(new Terminal(site).call(BackupRoutes.LIST, Nothing.NOTHING));
  }

  private static void require(boolean holds, Supplier<String> broken) {
    if (!holds) {
      throw new AssertionError(broken.get());
    }
  }
}
