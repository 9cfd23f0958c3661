package io.shredlog.erasureapi;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamRule;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Words;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.keeper.NotedConsumers;
import io.shredlog.keeper.NotedDays;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Erasures;
import io.shredlog.keeper.ledger.Erasures.Story;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.Terms;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.Lifetime;
import io.shredlog.sealing.ids.Purpose;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Issues receipts. They are made on request, from the ledger, so that a later one shows the
 * consumers that have confirmed since.
 */
public final class ReceiptHandler {
  public static final Route<Wanted, Issued> RECEIPTS =
      Route.query(
          "erasure/receipts", "Issue signed receipts.", Grant.ERASE, Wanted.class, Issued.class);
  public static final Route<Nothing, PublicKey> PUBLIC_KEY =
      Route.query(
          "erasure/public-key",
          "Give the key that checks receipts.",
          Grant.ERASE,
          Nothing.class,
          PublicKey.class);

  private static final String SIGNING_SECRET = "receipts";
  private static final int PAGE_SIZE = 200;

  /**
   * Requests with erasure entries after a position and through another, perhaps of one reference.
   *
   * @param interim whether a request that is only key-destroyed gets an interim receipt
   */
  public record Wanted(
      @Nullable Long after,
      @Nullable Long through,
      @Nullable String ref,
      @Nullable Boolean interim) {
    public Wanted(@Nullable Long after, @Nullable Long through, @Nullable String ref) {
      this(after, through, ref, null);
    }
  }

  /**
   * Ask again after {@code next}, if it is there.
   *
   * @param unfinished how many requests have no receipt because they haven't got that far
   * @param repeat whether the first receipt is for the reference's people whom other requests had
   *     erased already
   * @param repeats how many of the first are, if several are: each purpose has its own
   */
  public record Issued(
      List<Receipt> receipts,
      int unfinished,
      @Nullable Long next,
      boolean repeat,
      @Nullable Integer repeats) {}

  public record PublicKey(String publicKey) {}

  /** Without ids, it is about every erasure entry of the run. */
  private record Subject(Story story, @Nullable KeyIds ids) {}

  private record Issuer(
      String registry,
      byte[] seed,
      Purges purges,
      Standing copies,
      List<String> anonymous,
      List<String> linking,
      DestroyedKeys keys) {}

  /** What lists the plaintext copies, read after the requests were seen to be key-destroyed. */
  private record Standing(Image image, LedgerQueries.Progress progress) {}

  private final NodeContext node;
  private final LedgerClient ledger;
  private final KeyInspector keys;
  private final DeclaredLinks links = new DeclaredLinks();

  public ReceiptHandler(NodeContext node, LedgerClient ledger, KeyInspector keys) {
    this.node = node;
    this.ledger = ledger;
    this.keys = keys;
  }

  public void serve() {
    node.admin().serve(RECEIPTS, (_, wanted) -> issue(wanted));
    node.admin()
        .serve(
            PUBLIC_KEY,
            (_, _) ->
                ledger
                    .secret(SIGNING_SECRET)
                    .thenApply(s -> new PublicKey(Receipt.publicKeyOf(s))));
  }

  private CompletableFuture<Issued> issue(Wanted wanted) {
    long after = Objects.requireNonNullElse(wanted.after(), 0L);
    long through = Objects.requireNonNullElse(wanted.through(), Long.MAX_VALUE);
    // The kept requests are read first, so that one which is released meanwhile is not missed.
    return new References(ledger)
        .onFirstPage(through == Long.MAX_VALUE ? wanted.ref() : null, after)
        .thenCompose(
            reference ->
                ledger
                    .call(LedgerQueries.STORIES, new LedgerQueries.After(after, PAGE_SIZE, false))
                    .thenCompose(page -> issue(wanted, through, reference, page)));
  }

  private CompletableFuture<Issued> issue(
      Wanted wanted, long through, LedgerQueries.Reference reference, LedgerQueries.Stories page) {
    var asked = new ArrayList<Subject>();
    reference.repeats().forEach(repeat -> asked.add(new Subject(repeat.story(), repeat.ids())));
    page.stories().stream()
        .filter(story -> story.run().after() < through && story.run().termsInForce().isRequest())
        .filter(story -> wanted.ref() == null || wanted.ref().equals(story.run().ref()))
        .forEach(story -> asked.add(new Subject(story, null)));
    boolean interim = Boolean.TRUE.equals(wanted.interim());
    List<Subject> due =
        asked.stream()
            .filter(one -> (interim ? one.story.keyDestroyed() : one.story.erased()) != null)
            .toList();
    int unfinished = asked.size() - due.size() + (reference.anyKept() ? 1 : 0);
    Long next = page.next() != null && page.next() < through ? page.next() : null;
    int repeats = (int) due.stream().filter(one -> one.ids != null).count();
    return receipts(due)
        .thenApply(
            receipts ->
                new Issued(receipts, unfinished, next, repeats > 0, repeats > 1 ? repeats : null));
  }

  private CompletableFuture<List<Receipt>> receipts(List<Subject> due) {
    if (due.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return ledger
        .identity()
        .thenCompose(this::issuer)
        .thenCompose(issuer -> Futures.all(due.stream().map(s -> receipt(issuer, s)).toList()));
  }

  private CompletableFuture<Issuer> issuer(Identity identity) {
    if (!identity.owner()) {
      throw Refusal.denied("A drill issues no receipts. Ask the cluster that owns the registry.");
    }
    if (Recipients.awaitsTrail(node.metadata().image())) {
      throw Refusal.unavailable(
          "The cluster is reading its audit trail for earlier releases' consumers. Try again.");
    }
    var purges =
        Purges.uncommitted(
                new NotedConsumers(ledger), node.streams().restoreGuard(), node.metadata()::latest)
            .thenCompose(known -> known.withCommits(node));
    var copies = node.metadata().latest().thenCombine(ledger.progress(), Standing::new);
    var counter =
        PurposeView.settings(ledger)
            .thenApply(all -> all.stream().map(one -> new Purpose(one.name())).toList())
            .thenApply(all -> new DestroyedKeys(ledger, new People(node, ledger), keys, all));
    var seed = ledger.secret(SIGNING_SECRET);
    var days = new NotedDays(node).living();
    return CompletableFuture.allOf(purges, copies, counter, seed, days)
        .thenApply(
            _ ->
                new Issuer(
                    identity.registryId(),
                    seed.resultNow(),
                    purges.resultNow(),
                    copies.resultNow(),
                    anonymousIn(copies.resultNow().image, days.resultNow()),
                    links.streamsIn(copies.resultNow().image),
                    counter.resultNow()));
  }

  private static List<String> anonymousIn(Image image, List<AnonymousKey> living) {
    var lines = new ArrayList<String>();
    var parsed = new HashMap<String, Policy>();
    for (StreamInfo stream : image.all(StreamInfo.TABLE)) {
      String policy = stream.policy();
      if (policy != null) {
        parsed
            .computeIfAbsent(policy, Policy::parse)
            .anonymous()
            .forEach(
                (type, life) ->
                    lines.add(
                        "events of the type %s in %s that name nobody, which expire after %s"
                            .formatted(type, stream.name(), life.text())));
      }
    }
    List<Long> named =
        parsed.values().stream()
            .flatMap(one -> one.anonymous().values().stream())
            .map(Lifetime::inSeconds)
            .toList();
    living.stream()
        .filter(key -> !named.contains(key.expireSeconds()))
        .mapToLong(AnonymousKey::dueMillis)
        .max()
        .ifPresent(
            due ->
                lines.add(
                    "events that named nobody under an earlier policy, in any backup or archive, which expire by "
                        + Words.time(due)));
    return lines;
  }

  private CompletableFuture<Receipt> receipt(Issuer issuer, Subject subject) {
    Story story = subject.story;
    return (subject.ids == null
            ? issuer.keys.count(story)
            : issuer.keys.count(story.run(), subject.ids))
        .thenApplyAsync(
            count -> Receipt.sign(statement(issuer, story, count), issuer.seed),
            node.env().threads().bulk());
  }

  private Receipt.Statement statement(Issuer issuer, Story story, long keysDestroyed) {
    Erasures.Run run = story.run();
    Erasures.Mark erased = story.erased();
    Image image = issuer.copies.image;
    boolean unsealed = run.context().unsealedHistory();
    Erasures.Mark finished = story.finished();
    Terms terms = run.termsInForce();
    String scope =
        terms.purpose() != null
            ? " for the purpose " + terms.purpose()
            : story.kept().isEmpty() ? "" : " for all but what is kept";
    var destroyed = new ArrayList<String>();
    if (keysDestroyed > 0) {
      destroyed.add("their data keys" + scope + ", in every replica, cache, snapshot and backup");
    }
    if (unsealed && erased != null) {
      destroyed.add("their plaintext" + scope + ", in every copy that is not written off");
    }

    List<String> notified = issuer.purges.notified(story);
    List<String> declared = declaredNoPersonalData(image);
    List<Erasures.Sequel> sequels = story.sequels();
    return new Receipt.Statement(
        Receipt.versionOf(
            finished != null,
            !notified.isEmpty(),
            terms.purpose() != null
                || !story.sequels().isEmpty()
                || !issuer.anonymous.isEmpty()
                || !declared.isEmpty(),
            sequels.stream().anyMatch(one -> one.ids() != null),
            !issuer.linking.isEmpty()),
        issuer.registry,
        run.ref(),
        run.principal(),
        run.people(),
        run.after() + 1,
        run.through(),
        Words.time(run.atMillis()),
        Words.time(Objects.requireNonNull(story.keyDestroyed()).atMillis()),
        finished == null ? null : Words.time(finished.atMillis()),
        Words.time(node.env().clock().epochMillis()),
        keysDestroyed,
        keysDestroyed > 0 ? "yes" : unsealed || !story.kept().isEmpty() ? "unknown" : "no",
        destroyed,
        erased == null
            ? Copies.writtenOff(image, story.position())
            : story.marks().flatMap(mark -> mark.writtenOff().stream()).distinct().toList(),
        issuer.purges.confirmed(story),
        issuer.purges.unconfirmed(story),
        notified.isEmpty() ? null : notified,
        erased == null ? true : null,
        erased == null ? Copies.outstanding(image, issuer.copies.progress, story.position()) : null,
        terms.purpose(),
        terms.kind() == Terms.Kind.OVERRIDE ? true : null,
        erased == null || story.sequels().isEmpty() ? null : Words.time(erased.atMillis()),
        Kept.listOf(sequels, false),
        Kept.listOf(sequels, true),
        issuer.anonymous.isEmpty() ? null : issuer.anonymous,
        declared.isEmpty() ? null : declared,
        issuer.linking.isEmpty() ? null : issuer.linking);
  }

  private static List<String> declaredNoPersonalData(Image image) {
    Stream<String> streams =
        image.all(StreamInfo.TABLE).stream()
            .filter(stream -> !stream.isOwn() && !stream.mayHoldPersonalData())
            .map(stream -> "stream " + stream.name());
    Stream<String> rules =
        image.all(StreamRule.TABLE).stream()
            .filter(rule -> rule.contents() == StreamInfo.Contents.NO_PERSONAL_DATA)
            .map(rule -> "rule " + rule.pattern());
    return Stream.concat(streams, rules).sorted().toList();
  }
}
