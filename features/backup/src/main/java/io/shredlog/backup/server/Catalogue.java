package io.shredlog.backup.server;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupInfo.State;
import io.shredlog.backup.api.BackupRoutes.Claim;
import io.shredlog.backup.api.BackupRoutes.Standing;
import io.shredlog.backup.server.BackupFact.Begun;
import io.shredlog.backup.server.BackupFact.Done;
import io.shredlog.backup.server.BackupFact.Held;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.migration.upgrade.SecondSearch;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ledger's facts about backups, at one moment. */
final class Catalogue {
  private final SortedMap<String, BackupFact> facts = new TreeMap<>();
  private final Map<String, List<BackupFact.PolicyAttached>> policies;

  private final Map<String, Integer> spells = new HashMap<>();
  private final Set<String> livingSecrets;

  private Catalogue(List<Map<String, byte[]>> notes, List<String> livingSecrets) {
    this.livingSecrets = Set.copyOf(livingSecrets);
    for (Map<String, byte[]> some : notes) {
      some.forEach(
          (name, bytes) -> facts.put(name, BackupFact.FORMAT.decode("Note " + name, bytes)));
    }
    all(BackupFact.Classified.class).forEach(earlier -> spells.put(earlier.streamId(), 1));
    all(BackupFact.PlaintextSpell.class)
        .forEach(spell -> spells.merge(spell.streamId(), spell.number(), Math::max));
    policies =
        all(BackupFact.PolicyAttached.class).stream()
            .collect(Collectors.groupingBy(BackupFact.PolicyAttached::streamId));
  }

  /** The secrets are read last, so every backup that is noted as done had made its own. */
  static CompletableFuture<Catalogue> read(Ledger ledger) {
    return ledger
        .notes(BackupFact.BEFORE_0_7)
        .thenCompose(
            notes ->
                ledger
                    .livingSecrets(BackupFact.BACKUPS)
                    .thenCombine(
                        ledger.notes(BackupFact.SINCE_0_7),
                        (living, more) -> new Catalogue(List.of(notes, more), living)));
  }

  static CompletableFuture<Void> write(Ledger ledger, BackupFact fact) {
    return ledger.note(fact.name(), BackupFact.FORMAT.encode(fact));
  }

  static CompletableFuture<?> write(Ledger ledger, List<BackupFact> facts) {
    return Futures.all(facts.stream().map(fact -> write(ledger, fact)).toList());
  }

  <F extends BackupFact> List<F> all(Class<F> kind) {
    return facts.values().stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  boolean has(BackupFact fact) {
    return fact.equals(facts.get(fact.name()));
  }

  Begun require(String backup) {
    return all(Begun.class).stream()
        .filter(begun -> begun.backup().equals(backup))
        .findAny()
        .orElseThrow(
            () ->
                Refusal.notFound(
                    "The ledger has no backup " + backup + ". See `shredlog backup list`."));
  }

  /** Refuses the id of a backup that is finished or revoked. */
  void requireOpen(String backup) {
    if (has(new BackupFact.Revoked(backup)) || done(backup).isPresent()) {
      throw Refusal.conflict(
          "Backup " + backup + " is already finished or revoked. Start another.");
    }
  }

  /** Whether a stream can't be restored. That is so from the moment its revocation begins. */
  boolean unreadable(Begun backup, Held held) {
    return revoked(backup, held)
        || (done(backup).isPresent()
            && !livingSecrets.contains(ChunkCipher.secretName(backup.backup(), held.streamId())));
  }

  /** Whether the keepers have finished destroying a stream's secret. */
  boolean revoked(Begun backup, Held held) {
    return has(new BackupFact.StreamRevoked(backup.backup(), held.streamId()));
  }

  State state(Begun backup) {
    if (has(new BackupFact.Revoked(backup.backup()))) {
      return State.REVOKED;
    }
    return done(backup).isPresent() ? State.COMPLETE : State.INCOMPLETE;
  }

  /** Whether a complete backup can restore the stream, in a form that passes the test. */
  boolean covers(String streamId, BiPredicate<Begun, Held> test) {
    return all(Begun.class).stream()
        .filter(backup -> state(backup) == State.COMPLETE)
        .anyMatch(
            backup ->
                backup.held().stream()
                    .filter(held -> held.streamId().equals(streamId) && !unreadable(backup, held))
                    .anyMatch(held -> test.test(backup, held)));
  }

  /**
   * Whether a backup has a stream in the same generation and revision, and neither it nor the one
   * that is wanted awaits a search.
   */
  boolean holdsAlike(String backup, Held wanted, Rows rows) {
    return facts.get(Begun.nameOf(backup)) instanceof Begun begun
        && begun.held().stream()
            .anyMatch(
                held ->
                    held.streamId().equals(wanted.streamId())
                        && held.generation() == wanted.generation()
                        && held.revision() == wanted.revision()
                        && (wanted.personal() || !held.personal())
                        && !awaitsSearch(backup, held, rows))
        && !awaitsSearch("", wanted, rows);
  }

  BackupInfo info(Begun backup, Rows rows) {
    return new BackupInfo(
        backup.backup(),
        state(backup),
        Instant.ofEpochSecond(backup.createdAtMillis() / 1000).toString(),
        backup.destination(),
        done(backup).map(Done::bytes).orElse(0L),
        names(backup, _ -> true),
        names(backup, held -> !revoked(backup, held) && plaintext(held, rows)),
        names(backup, held -> unreadable(backup, held)),
        // A drill can't note what a search finds.
        names(
            backup,
            held ->
                Restoring.find(rows) == null
                    && !unreadable(backup, held)
                    && awaitsSearch(backup.backup(), held, rows)));
  }

  /** Whether a copy may have values that an earlier release sealed wrongly. */
  boolean isUnsearched(String backup, Held held, Rows rows) {
    return held.generation() > 0
        && !(isSound(backup, held) && rulesOf(backup, held).covers(SecondSearch.rulesIn(rows)));
  }

  /** Whether a copy is known to have none, by {@linkplain #rulesOf some release's rules}. */
  boolean isSound(String backup, Held held) {
    return held.sound() || wasSearched(backup, held.streamId());
  }

  /** The latest release by whose rules a copy was sealed or searched. */
  Release rulesOf(String backup, Held held) {
    return Stream.of(Release.V0_6, Release.V0_5)
        .filter(
            rules ->
                held.rules().covers(rules)
                    || has(BackupFact.Sound.by(rules, backup, held.streamId())))
        .findFirst()
        .orElse(Release.V0_4);
  }

  boolean wasSearched(String backup, String streamId) {
    return facts.containsKey(BackupFact.Sound.by(Release.CURRENT, backup, streamId).name());
  }

  /** Whether erasures wait for a copy only because of that. They do from the switch to 0.3.0. */
  boolean awaitsSearch(String backup, Held held, Rows rows) {
    return MisplacedValues.knowsInheritance(rows)
        && isUnsearched(backup, held, rows)
        && !plaintext(held, rows);
  }

  /** Whether a copy is out of an erasure's reach, though its stream may be gone. */
  boolean plaintext(Held held, Rows rows) {
    return held.plaintext(rows) || hasBecomePlaintext(held);
  }

  /** Whether the ledger says so of a copy, because of what has come since it was taken. */
  boolean hasBecomePlaintext(Held held) {
    return laterPolicy(held).isPresent()
        || (held.generation() == 0 && lastSpell(held.streamId()) > held.revision());
  }

  /** The number of the stream's last {@link BackupFact.PlaintextSpell}, or 0. */
  int lastSpell(String streamId) {
    return spells.getOrDefault(streamId, 0);
  }

  /** Refuses a manifest that is not that of a complete backup under these keepers. */
  Standing check(Claim claim, Identity identity, Rows rows) {
    String name = "Backup " + claim.backup();
    if (!claim.registryId().equals(identity.registryId())) {
      throw Refusal.conflict(
          name + " was made under other keepers. Use the profile of the cluster that made it.");
    }
    Begun backup = require(claim.backup());
    Done done =
        done(backup)
            .orElseThrow(() -> Refusal.conflict(name + " never finished. Use an earlier one."));
    if (!done.manifestSha256().equals(claim.manifestSha256())) {
      throw Refusal.conflict(name + " is not what the ledger registered. Use another copy of it.");
    }
    return new Standing(
        info(backup, rows),
        laterPolicies(backup),
        info(newestKeys().orElseThrow(), rows),
        keyRowLimits(backup.epoch(), identity),
        amendedPolicies(backup),
        IntStream.rangeClosed(0, identity.epoch())
            .mapToObj(epoch -> keyRowLimits(epoch, identity))
            .toList(),
        heirs());
  }

  /** By stream id, the policies that have come since a backup. */
  SortedMap<String, String> laterPolicies(Begun backup) {
    var later = new TreeMap<String, String>();
    for (Held held : backup.held()) {
      laterPolicy(held)
          .map(BackupFact.PolicyAttached::policy)
          .ifPresent(policy -> later.put(held.streamId(), policy));
    }
    return later;
  }

  Optional<BackupFact.PolicyAttached> laterPolicy(Held held) {
    return policiesOf(held.streamId())
        .filter(policy -> policy.outdates(held))
        .max(Comparator.comparingInt(BackupFact.PolicyAttached::generation));
  }

  /** Whether a stream has had a migration since that copy, which may so have more in the clear. */
  boolean isMigratedSince(Held held) {
    return policiesOf(held.streamId()).anyMatch(later -> later.generation() > held.generation());
  }

  /** Whether the stream's policy here is one that the old cluster has had since some backup. */
  boolean knowsPolicyOf(StreamInfo stream) {
    return policiesOf(stream.id()).anyMatch(policy -> policy.policy().equals(stream.policy()));
  }

  Optional<BackupFact.PolicyAttached> policyOf(String streamId, int generation) {
    return policiesOf(streamId).filter(policy -> policy.generation() == generation).findAny();
  }

  private Stream<BackupFact.PolicyAttached> policiesOf(String streamId) {
    return policies.getOrDefault(streamId, List.of()).stream();
  }

  /** By stream id, the newest text of the policies that still fit what a backup has sealed. */
  SortedMap<String, String> amendedPolicies(Begun backup) {
    var amended = new TreeMap<String, String>();
    backup.held().stream()
        .filter(held -> laterPolicy(held).isEmpty())
        .flatMap(held -> policyOf(held.streamId(), held.generation()).stream())
        .forEach(policy -> amended.put(policy.streamId(), policy.policy()));
    return amended;
  }

  /** What a cluster has declared as a drill, if anything. */
  Optional<BackupFact.Drill> drill(String cluster) {
    return all(BackupFact.Drill.class).stream()
        .filter(drill -> drill.cluster().equals(cluster))
        .findAny();
  }

  /** The ids of the clusters that have finished a takeover, latest first. */
  List<String> heirs() {
    return all(BackupFact.Drill.class).stream()
        .filter(BackupFact.Drill::tookOver)
        .sorted(Comparator.comparingInt(BackupFact.Drill::epoch).reversed())
        .map(drill -> Restoring.clusterOf(drill.cluster()))
        .toList();
  }

  /** The backup with the newest key tables, unless every one is revoked or unfinished. */
  @Nullable BackupInfo newestCompleteKeys(Rows rows) {
    return newestKeys()
        .filter(backup -> state(backup) == State.COMPLETE)
        .map(backup -> info(backup, rows))
        .orElse(null);
  }

  /** How many rows of a table from that epoch were kept by the epochs after it. */
  int keyRowLimit(int shard, int epoch) {
    return all(BackupFact.TakenOver.class).stream()
        .filter(later -> later.epoch() > epoch)
        .mapToInt(later -> later.keyRows().get(shard))
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  // Tables only grow, so no clock is needed. A revoked backup's files may well have been deleted.
  private Optional<Begun> newestKeys() {
    return all(Begun.class).stream()
        .filter(backup -> done(backup).isPresent())
        .max(
            Comparator.comparing((Begun backup) -> state(backup) == State.COMPLETE)
                .thenComparingInt(Begun::epoch)
                .thenComparingLong(backup -> done(backup).orElseThrow().keyRows())
                .thenComparingLong(Begun::createdAtMillis));
  }

  private List<Integer> keyRowLimits(int epoch, Identity identity) {
    return IntStream.range(0, identity.shards())
        .mapToObj(shard -> keyRowLimit(shard, epoch))
        .toList();
  }

  private Optional<Done> done(Begun backup) {
    return done(backup.backup());
  }

  private Optional<Done> done(String backup) {
    return Optional.ofNullable((Done) facts.get(new Done(backup, "", 0, 0).name()));
  }

  private static List<String> names(Begun backup, Predicate<Held> which) {
    return backup.held().stream().filter(which).map(Held::stream).toList();
  }
}
