package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Codec;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.env.StoredFormat;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.keyring.Crypto;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.Standing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finishes the releases that had to leave a hold from before 0.3.0 {@link Standing#IN_DOUBT}.
 *
 * <p>The ledger can't do that alone, since a kept request's notice needs the person's id as text.
 * So the ids wait in a note, under a secret of the note's own name that is destroyed with it.
 */
record DeferredReleases(Env env, LedgerClient ledger, People people, PeopleCommands commands) {
  private static final String PREFIX = "deferred-release/";
  private static final Duration LOOK_EVERY = Duration.ofSeconds(5);
  private static final int LOOKS_PER_FULL_SWEEP = 12;
  private static final int MOST_NOTE_BYTES = 512 << 10;
  private static final byte[] UNBOUND = new byte[0];
  private static final StoredFormat<Deferred> FORMAT =
      new StoredFormat<>("SLDR", 1, Codec.cbor(Deferred.class));

  /** The version of every hold from before 0.3.0, so that no later one is lifted. */
  private static final long EARLIER_HOLDS_ONLY = 0;

  record Deferred(@Nullable String ref, byte[] nonce, byte[] ids) {}

  /** Notes the people whom a release has left in doubt. */
  CompletableFuture<Void> keep(List<String> ids, @Nullable String ref, PeopleCommands.Done done) {
    return keep(done.with(Standing.IN_DOUBT).stream().map(ids::get).toList(), ref);
  }

  private CompletableFuture<Void> keep(List<String> ids, @Nullable String ref) {
    if (ids.isEmpty()) {
      return Futures.done();
    }
    byte[] plaintext = IdTexts.encode(ids);
    if (plaintext.length > MOST_NOTE_BYTES) {
      return keep(ids.subList(0, ids.size() / 2), ref)
          .thenCompose(_ -> keep(ids.subList(ids.size() / 2, ids.size()), ref));
    }
    String name = PREFIX + env.entropy().hex(8);
    byte[] nonce = env.entropy().bytes(Crypto.NONCE_BYTES);
    return ledger
        .secret(name)
        .thenApplyAsync(
            key -> new Deferred(ref, nonce, Crypto.encrypt(key, nonce, UNBOUND, plaintext)),
            env.threads().live())
        .thenCompose(deferred -> ledger.note(name, FORMAT.encode(deferred)));
  }

  /** Has the controller's leader ask for them all again whenever the holds may have changed. */
  static void watch(NodeContext node, LedgerClient ledger) {
    var people = new People(node, ledger);
    var commands = new PeopleCommands(node, ledger, people, new Notices(node, ledger));
    var releases = new DeferredReleases(node.env(), ledger, people, commands);
    Loop loop = node.env().threads().sharedLoop();
    node.metadata().whileLeading(loop, () -> loop.every(LOOK_EVERY, new Sweep(node, releases)));
  }

  /** One at a time. A note may be written after its release, so none rests for long. */
  private static final class Sweep implements Runnable {
    private final NodeContext node;
    private final DeferredReleases releases;
    private CompletableFuture<?> running = Futures.done();
    private volatile long sweptVersion = -1;
    private int looks;

    Sweep(NodeContext node, DeferredReleases releases) {
      this.node = node;
      this.releases = releases;
    }

    @Override
    public void run() {
      if (running.isDone()) {
        boolean anyway = ++looks % LOOKS_PER_FULL_SWEEP == 0;
        running =
            releases
                .ledger
                .call(LedgerQueries.VERSION, Nothing.NOTHING)
                .thenCompose(now -> anyway || now != sweptVersion ? sweep(now) : Futures.done());
      }
    }

    /** Each of its own releases adds one to the version. */
    private CompletableFuture<Void> sweep(long version) {
      return releases
          .ledger
          .notes(PREFIX)
          .thenCompose(
              notes -> {
                var retried = releases.retry(notes);
                node.alarms().watch("finish releases of holds", retried);
                return retried.thenRun(() -> sweptVersion = version + notes.size());
              });
    }
  }

  /** A drill only reads its owner's notes. */
  private CompletableFuture<Void> retry(Map<String, byte[]> notes) {
    if (notes.isEmpty()) {
      return Futures.done();
    }
    return ledger
        .identity()
        .thenCompose(
            identity ->
                !identity.owner()
                    ? Futures.done()
                    : Repeat.forEach(
                        env.threads().live(),
                        List.copyOf(notes.entrySet()),
                        note ->
                            retry(note.getKey(), FORMAT.decode(note.getKey(), note.getValue()))));
  }

  private CompletableFuture<Void> retry(String name, Deferred deferred) {
    return ledger
        .secret(name)
        .thenApplyAsync(
            key -> IdTexts.decode(Crypto.decrypt(key, deferred.nonce, UNBOUND, deferred.ids)),
            env.threads().live())
        .exceptionally(
            error -> {
              // Whoever destroyed the secret had finished, and only the note is left.
              if (Refusal.of(error).kind() != Refusal.Kind.NOT_FOUND) {
                throw Refusal.of(error);
              }
              return List.of();
            })
        .thenCompose(ids -> ids.isEmpty() ? forget(name) : release(name, ids, deferred.ref));
  }

  private CompletableFuture<Void> release(String name, List<String> ids, @Nullable String ref) {
    return people
        .name(ids)
        .thenCompose(named -> commands.release(named, ref, EARLIER_HOLDS_ONLY))
        .thenCompose(
            done ->
                done.with(Standing.IN_DOUBT).size() == ids.size()
                    ? Futures.done()
                    : keep(ids, ref, done).thenCompose(_ -> forget(name)));
  }

  /** Nobody waits for this. If it fails, the next retry does it. */
  private CompletableFuture<Void> forget(String name) {
    var _ = ledger.destroySecret(name).thenCompose(_ -> ledger.note(name, new byte[0]));
    return Futures.done();
  }
}
