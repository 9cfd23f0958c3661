package io.shredlog.migration.backfill;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.migration.api.FindingGroup;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.StoredPage;
import io.shredlog.records.LargeEventException;
import io.shredlog.sealing.Form;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Seals history for replicas on other nodes. Plaintext and blocks are only ever in memory here, so
 * this node is no copy of the stream, and losing it loses nothing. Its state belongs to the loop.
 */
public final class CoreLender {
  /** One stored batch. */
  record Batch(byte[] bytes, Form form) {}

  /** Every event of a range from one offset up to another. The last piece ends the loan. */
  record Piece(
      long loan,
      boolean last,
      StretchSealer.Order order,
      long from,
      long to,
      List<Batch> batches) {}

  /** A piece's blocks, and the findings that were quarantined. */
  record Sealed(byte[] blocks, List<FindingGroup> findings) {}

  /** Asks for a loan under a random number, and is told whether it is granted. */
  public static final Method<Long, Boolean> BORROW =
      Method.of("migration.borrow", Method.Lane.LIVE, Long.class, Boolean.class);

  /** The same, but granted only by a node that has none of its own history left to seal. */
  static final Method<Long, Boolean> BORROW_IF_FINISHED =
      Method.of("migration.borrow-if-finished", Method.Lane.LIVE, Long.class, Boolean.class);

  static final Method<Piece, Sealed> SEAL =
      Method.of("migration.seal-piece", Method.Lane.FILES, Piece.class, Sealed.class);

  /** A loan ends when it has not been used for so long, and a piece is given up. */
  static final Duration PATIENCE = Duration.ofSeconds(10);

  /** History that grows more than this when it is sealed is left to its replica. */
  private static final int MOST_SEALED_BYTES = 24 << 20;

  private final Env env;
  private final Loop loop;
  private final StretchSealer stretches;
  private final Map<Long, Long> usedAtNanos = new HashMap<>();
  private long lentAtNanos;

  CoreLender(Env env, Loop loop, StretchSealer stretches) {
    this.env = env;
    this.loop = loop;
    this.stretches = stretches;
    this.lentAtNanos = env.clock().nanos() - PATIENCE.toNanos();
  }

  void serve(IntSupplier spareSlots, BooleanSupplier finished) {
    env.rpc()
        .serve(
            BORROW_IF_FINISHED,
            (_, loan) ->
                loop.submit(() -> finished.getAsBoolean() && lend(loan, spareSlots.getAsInt())));
    env.rpc().serve(BORROW, (_, loan) -> loop.submit(() -> lend(loan, spareSlots.getAsInt())));
    env.rpc().serve(SEAL, (_, piece) -> loop.compose(() -> use(piece)));
  }

  boolean isIdle() {
    return env.clock().nanos() - lentAtNanos >= PATIENCE.toNanos();
  }

  private boolean lend(long loan, int slots) {
    long now = env.clock().nanos();
    usedAtNanos.values().removeIf(used -> now - used > PATIENCE.toNanos());
    if (usedAtNanos.size() >= slots) {
      return false;
    }
    usedAtNanos.put(loan, now);
    return true;
  }

  private CompletableFuture<Sealed> use(Piece piece) {
    lentAtNanos = env.clock().nanos();
    if (usedAtNanos.replace(piece.loan(), lentAtNanos) == null) {
      throw Refusal.unavailable("The loan has ended.");
    }
    return env.threads()
        .bulk()
        .compose(() -> seal(piece))
        .whenCompleteAsync(
            (_, error) -> {
              if (piece.last() || error != null) {
                usedAtNanos.remove(piece.loan());
              }
            },
            loop)
        .exceptionally(
            error -> {
              throw Futures.cause(error) instanceof LargeEventException
                  ? Refusal.unavailable("An event is too large to seal here.")
                  : new CompletionException(Futures.cause(error));
            });
  }

  private CompletableFuture<Sealed> seal(Piece piece) {
    List<StoredBatch> batches =
        piece.batches().stream()
            .map(batch -> new StoredBatch(ByteBuffer.wrap(batch.bytes()), batch.form()))
            .toList();
    var source = new OldEvents(new StoredPage(batches, piece.to()), piece.from());
    var blocks = new Blocks();
    return stretches
        .seal(piece.order(), source, _ -> List.of(), blocks)
        .thenApply(
            result -> {
              // This node may lack a schema that the replica has, so it reports no finding that
              // blocks.
              if (result.blocked()) {
                throw Refusal.unavailable("The piece has findings.");
              }
              return new Sealed(blocks.toByteArray(), result.findings());
            });
  }

  private static final class Blocks extends ByteArrayOutputStream implements StretchSealer.Sink {
    @Override
    public void append(ByteBuffer blocks) {
      if (size() + blocks.remaining() > MOST_SEALED_BYTES) {
        throw Refusal.unavailable("The piece is too large once sealed.");
      }
      write(blocks.array(), blocks.arrayOffset() + blocks.position(), blocks.remaining());
    }

    @Override
    public CompletableFuture<Void> room() {
      return Futures.done();
    }
  }
}
