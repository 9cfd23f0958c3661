package io.shredlog.keylending;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.schemas.HeldSchemas;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.blanks.ErasedBranches;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.lending.Lending;
import io.shredlog.sealing.lending.Lending.Blank;
import io.shredlog.sealing.lending.Lending.KeyReply;
import io.shredlog.sealing.lending.Lending.KeyRequest;
import io.shredlog.sealing.lending.Lending.Renewal;
import io.shredlog.sealing.lending.Lending.Renewed;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lends keys to the reader library. A reader's lease is its own at the ledger, only relayed here,
 * so an erasure waits for the reader itself and not merely for this node.
 */
public final class LendingHandler {
  // A person has one key across all streams, so a grant on one stream is not enough.
  static final Route<Renewal, Renewed> RENEW =
      Route.query(
          Lending.RENEW_PATH,
          "Renews a reader library's lease.",
          Grant.OPEN,
          Renewal.class,
          Renewed.class);
  static final Route<KeyRequest, KeyReply> KEYS =
      Route.query(
          Lending.KEYS_PATH,
          "Lends keys to a reader library.",
          Grant.OPEN,
          KeyRequest.class,
          KeyReply.class);

  static final Route<Blank, Blank> BLANK =
      Route.query(
          Lending.BLANK_PATH,
          "Tells a reader library what an erased value or map key reads as.",
          Grant.OPEN,
          Blank.class,
          Blank.class);

  static final Route<Lending.Source, Lending.SourceReply> SOURCE =
      Route.query(
          Lending.SOURCE_PATH,
          "Tells a reader library whether a stream has a policy, and is served sealed.",
          Grant.OPEN,
          Lending.Source.class,
          Lending.SourceReply.class);

  private static final Duration POLL_EVERY = Duration.ofMillis(20);
  private static final int POLLS = 20;
  private static final int LONGEST_HOLDER = 64;
  private static final int MOST_IDS_OF_ONE_RECORD = 16;

  private final NodeContext node;
  private final Keys keys;
  private final Ledger ledger;
  private final Loop loop;

  public LendingHandler(NodeContext node, Keys keys, Ledger ledger) {
    this.node = node;
    this.keys = keys;
    this.ledger = ledger;
    this.loop = node.env().threads().sharedLoop();
  }

  public void serve() {
    node.admin().serve(RENEW, this::renew);
    node.admin()
        .serve(
            SOURCE,
            (_, source) -> node.metadata().recent().thenApply(_ -> describe(source.stream())));
    node.admin()
        .serve(
            BLANK,
            (_, stored) ->
                node.metadata()
                    .recent()
                    .thenApplyAsync(_ -> mend(stored), node.env().threads().bulk()));
    node.admin()
        .serve(
            KEYS,
            (principal, request) ->
                node.metadata()
                    .recent()
                    .thenComposeAsync(_ -> lend(principal, request), workersFor(request)));
  }

  private Blank mend(Blank stored) {
    if (!keys.leased()) {
      throw unavailable();
    }
    if (!Stream.of(stored.value(), Objects.requireNonNullElse(stored.schemaHeader(), ""))
        .allMatch(hex -> hex.length() % 2 == 0 && hex.chars().allMatch(HexFormat::isHexDigit))) {
      throw Refusal.invalid("Give the value and the header in hexadecimal.");
    }
    List<Policy> policies =
        node.metadata().image().all(StreamInfo.TABLE).stream()
            .flatMap(stream -> Stream.ofNullable(stream.policy()))
            .distinct()
            .map(Policy::parse)
            .toList();
    return ErasedBranches.mend(policies, keys.hasher(), new HeldSchemas(node.metadata()), stored);
  }

  private Lending.SourceReply describe(String name) {
    Rows rows = node.metadata().image();
    StreamInfo stream = rows.get(StreamInfo.TABLE, name);
    if (stream == null || stream.policy() == null) {
      return new Lending.SourceReply(stream != null, false);
    }
    return new Lending.SourceReply(
        false,
        ConsumerInfo.of(rows, stream).stream()
            .anyMatch(one -> one.reads() == ConsumerInfo.Reads.SEALED));
  }

  private CompletableFuture<Renewed> renew(String principal, Renewal renewal) {
    if (renewal.holder().length() > LONGEST_HOLDER || renewal.position() < Lending.NO_POSITION) {
      throw Refusal.invalid("The holder's name is too long, or its position is negative.");
    }
    if (!keys.leased()) {
      throw unavailable();
    }
    boolean starting = renewal.position() == Lending.NO_POSITION;
    long position = starting ? keys.ledgerPosition() : renewal.position();
    return ledger
        .renewFor("reader " + renewal.holder() + " of " + principal, position)
        .thenCompose(
            granted ->
                starting
                    ? CompletableFuture.completedFuture(
                        new Renewed(
                            granted, new byte[0], true, position, packedWithheldFrom(principal)))
                    : awaitErasureEntries(position, POLLS)
                        .thenApply(_ -> renewed(principal, granted, position)));
  }

  private CompletableFuture<Void> awaitErasureEntries(long position, int pollsLeft) {
    return keys.ledgerPosition() > position || pollsLeft == 0
        ? Futures.done()
        : loop.sleep(POLL_EVERY).thenCompose(_ -> awaitErasureEntries(position, pollsLeft - 1));
  }

  private Renewed renewed(String principal, boolean granted, long from) {
    long through = Math.max(from, keys.ledgerPosition());
    boolean dropAll = through - from > Lending.MOST_IDS;
    var erased = ByteBuffer.allocate(dropAll ? 0 : (int) (through - from) * KeyId.SIZE);
    for (long position = from + 1; erased.hasRemaining(); position++) {
      keys.erasureEntryAt(position).write(erased);
    }
    return new Renewed(granted, erased.array(), dropAll, through, packedWithheldFrom(principal));
  }

  private CompletableFuture<KeyReply> lend(String principal, KeyRequest request) {
    var batch = new KeyBatch();
    var ids = ByteBuffer.wrap(request.ids());
    while (ids.remaining() >= KeyId.SIZE && batch.size() < Lending.MOST_IDS) {
      batch.add(KeyId.read(ids));
    }
    if (batch.size() * KeyId.SIZE != request.ids().length) {
      throw Refusal.invalid(
          "Give up to " + Lending.MOST_IDS + " different key ids of 16 bytes each.");
    }
    boolean askFirstKeys = Boolean.TRUE.equals(request.askFirstKeys());
    return keys.resolve(
            batch, Keys.Need.FIND, isForOneRecord(request) ? Keys.Urgency.LIVE : Keys.Urgency.BULK)
        .thenCompose(
            ticket ->
                (askFirstKeys ? keys.markFirstKeys(batch) : Futures.done())
                    .thenApplyAsync(
                        _ -> reply(principal, batch, ticket, askFirstKeys), workersFor(request)))
        .whenComplete((_, _) -> batch.clear());
  }

  /**
   * A deserializer asks record by record, so it would crawl if each call queued behind a backfill.
   */
  private static boolean isForOneRecord(KeyRequest request) {
    return request.ids().length <= MOST_IDS_OF_ONE_RECORD * KeyId.SIZE;
  }

  private Workers workersFor(KeyRequest request) {
    return isForOneRecord(request) ? node.env().threads().live() : node.env().threads().bulk();
  }

  private KeyReply reply(
      String principal, KeyBatch batch, ErasureGuard ticket, boolean askFirstKeys) {
    var quarantines = new Quarantines(node, keys);
    for (StreamInfo stream : node.metadata().image().all(StreamInfo.TABLE)) {
      // Its key may have been listed only a moment ago.
      if (node.streams().restoreGuard().withholdsQuarantine(stream.id())
          || !node.access().allows(principal, Grant.QUARANTINE, stream.name())) {
        withhold(quarantines.currentKey(stream.id()), batch);
      }
    }
    withheldFrom(principal).forEach(key -> withhold(key, batch));
    byte[] outcomes = new byte[batch.size()];
    byte[] firstKeys = new byte[batch.size()];
    for (int entry = 0; entry < outcomes.length; entry++) {
      outcomes[entry] = (byte) batch.outcome(entry).ordinal();
      firstKeys[entry] = (byte) (batch.isFirstKey(entry) ? 1 : 0);
    }
    if (ticket.check() != ErasureGuard.State.VALID) {
      throw unavailable();
    }
    return new KeyReply(
        outcomes,
        batch.exportKeys(),
        ticket.position(),
        batch.keysWereLost() ? true : null,
        askFirstKeys ? firstKeys : null);
  }

  /** The quarantine keys that a user lacks the grant for, and those that nobody is lent. */
  private List<KeyId> withheldFrom(String principal) {
    Rows rows = node.metadata().image();
    return Stream.concat(
            Quarantines.assignedFrom(rows).stream(),
            Quarantines.listed(rows).stream()
                .filter(copy -> !node.access().allows(principal, Grant.QUARANTINE, copy.stream()))
                .map(Quarantines::keyOf))
        .toList();
  }

  private byte @Nullable [] packedWithheldFrom(String principal) {
    List<KeyId> withheld = withheldFrom(principal);
    var ids = ByteBuffer.allocate(withheld.size() * KeyId.SIZE);
    withheld.forEach(key -> key.write(ids));
    return withheld.isEmpty() ? null : ids.array();
  }

  /** A destroyed key is withheld too, as its assigned events are not erased. */
  private static void withhold(KeyId quarantineKey, KeyBatch batch) {
    int entry = batch.indexOf(quarantineKey.hi(), quarantineKey.lo());
    if (entry >= 0) {
      batch.setNotErased(entry);
    }
  }

  private static Refusal unavailable() {
    return Refusal.unavailable("This node cannot vouch for keys at the moment. Try again.");
  }
}
