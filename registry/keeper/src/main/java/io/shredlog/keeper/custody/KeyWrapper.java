package io.shredlog.keeper.custody;

import java.util.concurrent.CompletableFuture;

/**
 * A key outside the cluster, in a KMS or an HSM. Each call ends within a time limit of the
 * wrapper's own, and fails with a refusal that gives the cause. An answer may be wrong.
 */
public interface KeyWrapper {
  /** What the share file knows it by. */
  String name();

  /** Whether it is being left: it opens what it has wrapped, and wraps nothing more. */
  boolean unwrapOnly();

  CompletableFuture<byte[]> wrap(byte[] key);

  CompletableFuture<byte[]> unwrap(byte[] wrapped);
}
