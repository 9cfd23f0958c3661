package io.shredlog.grantlease;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.access.Operators;
import io.shredlog.cluster.access.Revocations;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.access.Users;
import io.shredlog.env.Clock;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.RequestScope;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.ledger.LedgerCalls;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's right to act on the grants that it knows. Either the controller or the keepers can renew
 * it, so a cluster serves on while one of them is away. The controller renews it by giving the
 * latest metadata. The keepers give, for each user who has ever lost a right, the version of the
 * metadata that took it, and a node that is behind that refuses this user alone. Thread-safe.
 *
 * <p>A recovered controller passes every version, whatever it lacks. So only administrators are
 * served, and only for a rescue, until the keepers' notes have been applied to it, and after a
 * start until {@link Continuity} is shown. A rescue that changes anything then goes by the metadata
 * of half of the keepers, since most of them have it before any revocation is noted.
 */
public final class GrantLease {
  private static final Duration RENEW_EVERY = Duration.ofMillis(700);
  private static final int MOST_IN_FLIGHT = 3;
  private static final long ASK_KEEPERS_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

  /** Less than the silence after which a command stops waiting for a node to hear of its change. */
  private static final long CURRENT_FOR_NANOS = Duration.ofMillis(2500).toNanos();

  private static final Duration SAVING = Duration.ofSeconds(1);
  private static final long SETTLING_NANOS = Duration.ofMillis(500).toNanos();

  /** A revocation, as the name of a note. One name a version, so that racing writers all count. */
  private record Revocation(String user, long version) {
    static Revocation parse(String name) {
      String[] parts = name.split("/", -1);
      return new Revocation(
          parts[parts.length - 2].replace("%2F", "/").replace("%25", "%"),
          Long.parseLong(parts[parts.length - 1]));
    }

    /** A slash in a user's name must not put its notes among another's. */
    static String folderOf(String user) {
      return user.replace("%", "%25").replace("/", "%2F") + "/";
    }
  }

  private final Metadata metadata;
  private final Ledger ledger;
  private final Continuity continuity;
  private final Clock clock;
  private final Loop loop;
  private final boolean secure;
  private final String prefix;
  private final Map<String, Long> revokedAt = new ConcurrentHashMap<>();

  // Invariant: this is when a renewal was asked for, and every revocation that the ledger had by
  // then is in this node's image or in revokedAt.
  private volatile long renewedAtNanos;

  private volatile long currentAtNanos;
  private volatile long caughtUpAtNanos;
  private volatile List<Revocations.Note> lastNotes = List.of();
  private CompletableFuture<?> checking = Futures.done();
  private int askingController;

  private GrantLease(NodeContext node) {
    this.metadata = node.metadata();
    this.ledger = Ledger.connect(node);
    this.continuity = new Continuity(node, this::lacksNoRevocation);
    this.clock = node.env().clock();
    this.loop = node.env().threads().controlLoop();
    this.secure = node.settings().secure();
    this.prefix = Ledger.REVOCATION_NOTES + node.settings().clusterId() + "/";
    this.renewedAtNanos = clock.nanos() - LedgerCalls.LEASE.toNanos();
    this.currentAtNanos = renewedAtNanos;
  }

  /** Starts renewing. A cluster that is not secure has no grants, and needs no lease. */
  public static GrantLease start(NodeContext node) {
    var lease = new GrantLease(node);
    if (lease.secure) {
      lease.loop.execute(lease::renew);
      lease.loop.every(RENEW_EVERY, lease::renew);
      lease.metadata.leases().onOpening(lease::renew);
    }
    return lease;
  }

  /** Whether metadata that is read after this call has every reported revocation of a user. */
  public boolean covers(String user) {
    return coversRescueBy(user) && (!secure || hasAllRevocations(metadata.image()));
  }

  /**
   * Like {@link #covers}, but also true of an administrator while the keepers have yet to say who
   * is one. It is for what may be needed to bring them back, and for nothing else.
   */
  public boolean coversRescueBy(String user) {
    return !secure || (isHeld() && !lacksRevocationOf(user));
  }

  /** Whether only the keepers' metadata can now say who the administrators are. */
  public boolean needsKeepersWord() {
    return secure
        && (!isHeld() || (!hasAllRevocations(metadata.image()) && metadata.isHeldByKeepers()));
  }

  /**
   * For a rescue, which can't wait for a leader. Completes once this node's image has every
   * revocation of an administrator that is in the metadata of half of the keepers.
   */
  public CompletableFuture<Void> standInForLease(String administrator) {
    if (!needsKeepersWord()) {
      return Futures.done();
    }
    return metadata
        .hearKeepers()
        .thenAccept(
            forks -> {
              User here = Users.find(metadata.image(), administrator);
              if (!forks.stream()
                  .allMatch(fork -> isSameAdministrator(here, Users.find(fork, administrator)))) {
                throw outOfTouch();
              }
            });
  }

  private static boolean isSameAdministrator(@Nullable User here, @Nullable User there) {
    return here != null
        && there != null
        && there.has(Grant.ADMIN, null)
        && there.verifiers().tokenHash().equals(here.verifiers().tokenHash());
  }

  private boolean isHeld() {
    return metadata.leases().holdsOnMetadata(renewedAtNanos, LedgerCalls.LEASE);
  }

  private boolean hasAllRevocations(Image image) {
    return continuity.isShown() && Revocations.areChecked(image);
  }

  /** Whether the keepers have told, or may yet tell, of a revocation that this node lacks. */
  public boolean lacksRevocationOf(String user) {
    Image image = metadata.image();
    List<String> rows = Operators.rowsOf(user);
    for (String row : rows) {
      if (image.version() < revokedAt.getOrDefault(row, 0L)) {
        return true;
      }
    }
    return secure
        && !hasAllRevocations(image)
        && rows.stream().noneMatch(row -> isSurelyAdministrator(image, row));
  }

  private boolean lacksNoRevocation() {
    long version = metadata.image().version();
    return revokedAt.values().stream().allMatch(at -> at <= version);
  }

  /** Someone must be able to bring the keepers back. */
  private boolean isSurelyAdministrator(Image image, String name) {
    User user = image.get(User.TABLE, name);
    return user != null
        && user.has(Grant.ADMIN, null)
        && lastNotes.stream().noneMatch(note -> note.user().equals(name) && !note.isIn(image));
  }

  /** No revocation that this node has yet to hear of can return so soon. Ask before the rights. */
  public Duration timeLeft() {
    return secure
        ? LedgerCalls.LEASE.minusNanos(clock.nanos() - renewedAtNanos)
        : RequestScope.UNLIMITED;
  }

  /** Refuses, retriably, unless the lease {@link #covers} the user. */
  public void require(String user) {
    if (!covers(user)) {
      throw outOfTouch();
    }
  }

  /**
   * Whether the controller has lately given this node its metadata. Only then may it deny. Callers
   * ask after a look-up has failed, so a node that has only just caught up does not count.
   */
  public boolean isCurrent() {
    long now = clock.nanos();
    return !secure
        || (now - currentAtNanos < CURRENT_FOR_NANOS && now - caughtUpAtNanos > SETTLING_NANOS);
  }

  /** Whether the controller or the keepers have lately answered. */
  public boolean isInTouch() {
    return !secure || clock.nanos() - renewedAtNanos < CURRENT_FOR_NANOS;
  }

  /** Refuses, retriably, unless this node {@link #isCurrent}. */
  public void requireCurrent() {
    if (!isCurrent()) {
      throw outOfTouch();
    }
  }

  /** The refusal of a node that can't tell. */
  public static Refusal outOfTouch() {
    return Refusal.unavailable(
        "This node is out of touch with the controller, and can't tell what you may do."
            + " Try another, and see `shredlog cluster status`.");
  }

  /** Completes once no node can act on older rights of a user than this node's image gives. */
  public CompletableFuture<Void> endOlderRights(String user) {
    String ofUser = prefix + Revocation.folderOf(user);
    Image image = metadata.image();
    long version = image.version();
    return metadata
        .lodgeWithKeepers()
        .thenCompose(_ -> ledger.note(ofUser + version, Revocations.noteOf(image, user)))
        .thenCompose(
            _ -> {
              // A note that is left behind only takes room.
              if (Revocations.areChecked(image)) {
                ledger.notes(ofUser).thenAccept(notes -> forgetOlder(notes.keySet(), version));
              }
              var outlasted = loop.sleep(LedgerCalls.LONGEST_LEASE);
              // A keeper that had stopped before saving the metadata would lack it by now.
              return loop.sleep(SAVING)
                  .thenCompose(_ -> metadata.lodgeWithKeepers())
                  .thenCompose(_ -> outlasted);
            })
        .exceptionally(
            _ -> {
              throw Refusal.timedOut(
                  "The change is made, but the keepers are out of reach, so a node that is cut off"
                      + " may not enforce it. Start the keepers, and run the command again.");
            });
  }

  private void forgetOlder(Collection<String> notes, long version) {
    notes.stream()
        .filter(name -> Revocation.parse(name).version() < version)
        .forEach(name -> ledger.note(name, new byte[0]));
  }

  private void renew() {
    long askedAtNanos = clock.nanos();
    if (askingController < MOST_IN_FLIGHT) {
      askingController++;
      loop.when(
          metadata.latest().whenCompleteAsync((_, _) -> askingController--, loop),
          _ -> {
            renewedAt(askedAtNanos);
            if (clock.nanos() - currentAtNanos >= CURRENT_FOR_NANOS) {
              caughtUpAtNanos = clock.nanos();
            }
            if (askedAtNanos - currentAtNanos > 0) {
              currentAtNanos = askedAtNanos;
            }
          },
          _ -> {});
    }
    continuity.askPeers();
    if (askedAtNanos - renewedAtNanos > ASK_KEEPERS_AFTER_NANOS
        || !isHeld()
        || continuity.isSought()) {
      loop.when(
          ledger.notes(prefix),
          notes -> {
            notes.keySet().stream()
                .map(Revocation::parse)
                .forEach(found -> revokedAt.merge(found.user(), found.version(), Math::max));
            lastNotes = oldestFirst(notes);
            continuity.keepersAnswered();
            renewedAt(askedAtNanos);
          },
          _ -> {});
    }
    Image image = metadata.image();
    if (!Revocations.areChecked(image) && checking.isDone()) {
      checking = makeRevocationsAgain(image);
    }
  }

  private CompletableFuture<?> makeRevocationsAgain(Image recovered) {
    return ledger
        .notes(prefix)
        .thenApply(GrantLease::oldestFirst)
        .thenCompose(notes -> metadata.update(tx -> Revocations.makeAgain(tx, recovered, notes)));
  }

  private static List<Revocations.Note> oldestFirst(Map<String, byte[]> notes) {
    return notes.entrySet().stream()
        .sorted(Comparator.comparingLong(note -> Revocation.parse(note.getKey()).version()))
        .flatMap(note -> Revocations.Note.read(note.getValue()).stream())
        .toList();
  }

  private void renewedAt(long askedAtNanos) {
    if (askedAtNanos - renewedAtNanos > 0) {
      renewedAtNanos = askedAtNanos;
    }
  }
}
