package io.shredlog.keeper;

import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.sealing.ids.KeyIds;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** Asks the key shards what they have, erasure entries aside and past all caches. */
@FunctionalInterface
public interface KeyInspector {
  /** No key was ever made. */
  byte NEVER_HAD_KEY = 0;

  /** There is a key, and it can be unwrapped. */
  byte HAS_KEY = 1;

  /** There was a key, and its slot is punctured. */
  byte KEY_PUNCTURED = 2;

  /** Only from {@link #inspectIfAble}: a shard did not answer. */
  byte UNKNOWN = 3;

  /** The most ids that the shards are sure to answer for in time. */
  int IDS_AT_ONCE = 200_000;

  /** One of the constants for each id. */
  CompletableFuture<byte[]> inspect(KeyIds ids);

  /** For any number of ids. From where a shard is out of reach, they are {@link #UNKNOWN}. */
  default CompletableFuture<byte[]> inspectIfAble(KeyIds ids) {
    byte[] found = new byte[ids.size()];
    Arrays.fill(found, UNKNOWN);
    CompletableFuture<Void> done = Futures.done();
    for (int first = 0; first < found.length; first += IDS_AT_ONCE) {
      int from = first;
      done =
          done.thenCompose(
                  _ -> inspect(ids.slice(from, Math.min(found.length, from + IDS_AT_ONCE))))
              .thenAccept(part -> System.arraycopy(part, 0, found, from, part.length));
    }
    return done.handle(
        (_, error) -> {
          if (error != null && !Refusal.of(error).retriable()) {
            throw Refusal.of(error);
          }
          return found;
        });
  }
}
