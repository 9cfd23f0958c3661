package io.shredlog.backup.server;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.server.BackupFact.Begun;
import io.shredlog.backup.server.BackupFact.Held;
import io.shredlog.backup.server.BackupFact.PlaintextSpell;
import io.shredlog.backup.server.BackupFact.PolicyAttached;
import io.shredlog.backup.server.BackupFact.Sound;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.migration.upgrade.SecondSearch;
import io.shredlog.partitions.GuessedKeys;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.policy.Amendment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Works out what the ledger must note of the streams, so that restores and drills learn what has
 * become of them since a backup.
 *
 * @param rows read after the catalogue, so that no stream is older than its notes
 */
record StreamNotes(Catalogue catalogue, Rows rows) {
  /** What it lacks for the streams of every backup. A revoked one may still have drills. */
  List<BackupFact> due() {
    Map<String, List<Held>> copies =
        catalogue.all(Begun.class).stream()
            .flatMap(backup -> backup.held().stream())
            .collect(Collectors.groupingBy(Held::streamId));
    var due = new ArrayList<BackupFact>();
    for (StreamInfo stream : rows.all(StreamInfo.TABLE)) {
      List<Held> held = copies.get(stream.id());
      if (held != null) {
        due.addAll(due(stream, held));
        due.addAll(retention(stream));
      }
    }
    catalogue.all(Begun.class).forEach(backup -> due.addAll(shownSound(backup)));
    due.addAll(QuarantineInBackups.due(catalogue, rows));
    return due;
  }

  /** What it lacks of one stream's retention. */
  List<BackupFact> dueRetention(String streamId) {
    StreamInfo stream = StreamInfo.withId(rows, streamId);
    return stream != null && savedStreams().contains(streamId) ? retention(stream) : List.of();
  }

  /** The ids of the streams that some backup has, or had. */
  Set<String> savedStreams() {
    return catalogue.all(Begun.class).stream()
        .flatMap(backup -> backup.held().stream())
        .map(Held::streamId)
        .collect(Collectors.toSet());
  }

  private List<BackupFact> retention(StreamInfo stream) {
    var retained = BackupFact.Retained.of(stream);
    return catalogue.has(retained) ? List.of() : List.of(retained);
  }

  /** What the searches of the streams themselves have shown of a backup. */
  private List<Sound> shownSound(Begun backup) {
    var sound = new ArrayList<Sound>();
    for (Held held : backup.held()) {
      StreamInfo stream = StreamInfo.withId(rows, held.streamId());
      if (stream == null
          || stream.policy() == null
          || !catalogue.awaitsSearch(backup.backup(), held, rows)) {
        continue;
      }
      boolean searched = MisplacedValues.areBackupsSound(rows, stream);
      Release rules = SecondSearch.rulesIn(rows);
      boolean mayMissIds =
          MisplacedValues.mayBeMisread(stream, catalogue.rulesOf(backup.backup(), held), rules);
      // One that is under way may yet take a guessed key.
      boolean shown =
          GuessedKeys.areGuessedIn(stream)
              ? searched && catalogue.state(backup) == BackupInfo.State.COMPLETE
              : searched || (held.soundIfFramed() && !mayMissIds);
      if (shown || (catalogue.isSound(backup.backup(), held) && !mayMissIds)) {
        sound.add(Sound.by(rules, backup.backup(), held.streamId()));
      }
    }
    return sound;
  }

  /** What it lacks for a stream that has those copies. */
  List<BackupFact> due(StreamInfo stream, List<Held> copies) {
    Optional<? extends BackupFact> fact =
        stream.policy() == null ? spell(stream, copies) : policy(stream, copies);
    return fact.stream().filter(one -> !catalogue.has(one)).<BackupFact>map(one -> one).toList();
  }

  /** A stream as a backup that begins now holds it. */
  Held held(StreamInfo stream) {
    return Held.of(stream, rows, revision(stream));
  }

  /** One that an earlier release noted is noted again, once {@link #misclassified} is seen to. */
  private Optional<PlaintextSpell> spell(StreamInfo stream, List<Held> copies) {
    boolean personal = stream.contents() == StreamInfo.Contents.PLAINTEXT;
    int number =
        copies.stream()
            .filter(held -> !held.personal() && (personal || isNotedTheOldWay(stream)))
            .mapToInt(held -> personal ? held.revision() + 1 : 1)
            .max()
            .orElse(0);
    return Optional.of(new PlaintextSpell(stream.id(), number)).filter(_ -> number > 0);
  }

  private boolean isNotedTheOldWay(StreamInfo stream) {
    return catalogue.lastSpell(stream.id()) == 1
        && !catalogue.has(new PlaintextSpell(stream.id(), 1));
  }

  /**
   * The impersonal streams that an earlier release's takeover may have filled from a backup with
   * personal data, having forgotten that it had any.
   */
  List<StreamInfo> misclassified() {
    return rows.all(StreamInfo.TABLE).stream()
        .filter(stream -> stream.contents() == StreamInfo.Contents.NO_PERSONAL_DATA)
        .filter(stream -> stream.policy() == null && isNotedTheOldWay(stream))
        .filter(this::wasSavedBeforeATakeover)
        .toList();
  }

  private boolean wasSavedBeforeATakeover(StreamInfo stream) {
    int lastTakeover =
        catalogue.all(BackupFact.Drill.class).stream()
            .filter(BackupFact.Drill::tookOver)
            .mapToInt(BackupFact.Drill::epoch)
            .max()
            .orElse(0);
    return catalogue.all(Begun.class).stream()
        .anyMatch(
            backup -> backup.epoch() < lastTakeover && backup.copyOf(stream.id()).isPresent());
  }

  private Optional<PolicyAttached> policy(StreamInfo stream, List<Held> copies) {
    int generation = RestoredGenerations.newest(rows, stream);
    String text = Objects.requireNonNull(stream.policy());
    boolean matters =
        copies.stream().anyMatch(held -> held.generation() < generation)
            || noted(stream).isPresent()
            || isMisplaced(stream)
            || !text.equals(beganWith(stream));
    return matters
        ? Optional.of(
            new PolicyAttached(
                stream.id(),
                generation,
                text,
                revision(stream),
                isMisplaced(stream),
                assignments(stream)))
        : Optional.empty();
  }

  private int revision(StreamInfo stream) {
    if (stream.policy() == null) {
      return stream.contents() == StreamInfo.Contents.PLAINTEXT
          ? 0
          : catalogue.lastSpell(stream.id());
    }
    PolicyAttached noted = noted(stream).orElse(null);
    Integer counted = noted == null ? null : noted.revision();
    Long assigned = noted == null ? null : noted.assignments();
    boolean assignedSince =
        assigned != null && assigned < Quarantines.assignments(rows, stream.id());
    int found =
        assignedSince || (isMisplaced(stream) && (noted == null || !noted.misplaced())) ? 1 : 0;
    return noted == null || counted == null
        ? Math.max(found, step(beganWith(stream), stream))
        : counted + Math.max(found, step(noted.policy(), stream));
  }

  /** See {@link PolicyAttached#assignments}. */
  private @Nullable Long assignments(StreamInfo stream) {
    OrderedPolicy ordered = OrderedPolicy.inForce(rows, stream);
    return ordered != null && ordered.quarantined() && attributesMore(stream)
        ? Quarantines.assignments(rows, stream.id())
        : null;
  }

  private boolean attributesMore(StreamInfo stream) {
    String began = beganWith(stream);
    if (began == null) {
      return true;
    }
    try {
      Amendment.Effect effect =
          Policy.parse(Objects.requireNonNull(stream.policy())).effectOn(Policy.parse(began), true);
      return effect.retypes() || effect.namesMore() || effect.reattribution() != null;
    } catch (Refusal _) {
      return true;
    }
  }

  private boolean isMisplaced(StreamInfo stream) {
    return MisplacedValues.copyOf(rows, stream.id()) != null;
  }

  private Optional<PolicyAttached> noted(StreamInfo stream) {
    return catalogue.policyOf(stream.id(), RestoredGenerations.newest(rows, stream));
  }

  private @Nullable String beganWith(StreamInfo stream) {
    OrderedPolicy ordered = OrderedPolicy.find(rows, stream.id());
    String began = ordered == null ? null : ordered.beganWith();
    return began != null ? began : stream.foundingPolicy();
  }

  /** 1 if what an earlier text sealed may be out of an erasure's reach under the stream's, or 0. */
  private int step(@Nullable String earlier, StreamInfo stream) {
    OrderedPolicy ordered = OrderedPolicy.inForce(rows, stream);
    if (earlier == null || ordered == null || earlier.equals(stream.policy())) {
      return 0;
    }
    try {
      Policy before = Policy.parse(earlier);
      Policy now = Policy.parse(ordered.policy().text());
      now.checkAmends(before);
      return now.effectOn(before, ordered.quarantined()).reattribution() == null ? 0 : 1;
    } catch (Refusal _) {
      // An earlier release allowed more, and images that are put back undo amendments.
      return 1;
    }
  }
}
