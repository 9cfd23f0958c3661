package io.shredlog.env;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Small additions to {@link CompletableFuture}. */
public final class Futures {
  private Futures() {}

  /** A future that has succeeded with no result. */
  public static CompletableFuture<Void> done() {
    return CompletableFuture.allOf();
  }

  /** Every result, in order; or a failure, once all have ended. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::resultNow).toList());
  }

  /** Gives {@code target} the outcome of {@code source}. */
  public static <T> void forward(CompletableFuture<T> source, CompletableFuture<T> target) {
    source.whenComplete(
        (value, error) -> {
          if (error == null) {
            target.complete(value);
          } else {
            target.completeExceptionally(cause(error));
          }
        });
  }

  /** A step after a commit. Whatever stops it, the caller must not hear that nothing was done. */
  public static <T> CompletableFuture<T> afterCommit(CompletableFuture<T> step) {
    return step.exceptionally(
        error -> {
          throw Refusal.timedOut(
              "The change is made, but not confirmed. " + Refusal.of(error).getMessage());
        });
  }

  /** The exception inside a future's wrappers. */
  public static Throwable cause(Throwable error) {
    Throwable inner = error.getCause();
    boolean wrapper = error instanceof CompletionException || error instanceof ExecutionException;
    return wrapper && inner != null ? cause(inner) : error;
  }
}
