package io.shredlog.erasureapi;

import io.shredlog.env.Codec;
import io.shredlog.env.Env;
import io.shredlog.env.Errand;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.env.StoredFormat;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.keyring.Crypto;
import io.shredlog.keeper.ledger.Standing;
import java.util.List;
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

  /** Asks for them all again, as other holds have changed. */
  CompletableFuture<Void> retry() {
    if (!ledger.knowsPeople()) {
      return Futures.done();
    }
    return ledger
        .notes(PREFIX)
        .thenCompose(
            notes ->
                Repeat.forEach(
                    env.threads().live(),
                    List.copyOf(notes.entrySet()),
                    note -> retry(note.getKey(), FORMAT.decode(note.getKey(), note.getValue()))));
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
    Errand.apart(() -> ledger.destroySecret(name).thenCompose(_ -> ledger.note(name, new byte[0])));
    return Futures.done();
  }
}
