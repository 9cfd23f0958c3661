package io.shredlog.cluster;

import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Commits many streams' independent edits together. Sent side by side, edits that read a whole
 * table would each undo the others' reads, and take a round for each. Thread-safe.
 */
public final class GatheredEdits {
  private static final int MOST_AT_ONCE = 256;

  private record Edit(Consumer<MetadataEdit> changes, CompletableFuture<Void> done) {}

  /** One edit has thrown, perhaps after writing, so the others must be made again without it. */
  private static final class Spoilt extends RuntimeException {
    private final int position;

    Spoilt(int position, RuntimeException cause) {
      super(null, cause, false, false);
      this.position = position;
    }
  }

  private final Metadata metadata;
  private final Loop loop;
  private final ArrayDeque<Edit> waiting = new ArrayDeque<>();
  private boolean committing;

  public GatheredEdits(Metadata metadata, Loop loop) {
    this.metadata = metadata;
    this.loop = loop;
  }

  /** As {@link Metadata#update}, for the node's own work. An edit's refusal fails no other. */
  public CompletableFuture<Void> update(Consumer<MetadataEdit> changes) {
    var edit = new Edit(changes, new CompletableFuture<>());
    loop.execute(
        () -> {
          waiting.add(edit);
          if (!committing) {
            committing = true;
            loop.execute(this::commitNext);
          }
        });
    return edit.done;
  }

  private void commitNext() {
    committing = !waiting.isEmpty();
    if (committing) {
      commit(
          Stream.generate(waiting::remove).limit(Math.min(MOST_AT_ONCE, waiting.size())).toList());
    }
  }

  private void commit(List<Edit> edits) {
    metadata
        .update(tx -> apply(edits, tx))
        .whenCompleteAsync(
            (_, error) -> {
              if (error == null) {
                edits.forEach(edit -> edit.done.complete(null));
              } else if (Futures.cause(error) instanceof Spoilt spoilt) {
                edits.get(spoilt.position).done.completeExceptionally(spoilt.getCause());
                edits.reversed().stream()
                    .filter(edit -> !edit.done.isDone())
                    .forEach(waiting::addFirst);
              } else {
                edits.forEach(edit -> edit.done.completeExceptionally(error));
              }
              commitNext();
            },
            loop);
  }

  private static void apply(List<Edit> edits, MetadataEdit tx) {
    for (int position = 0; position < edits.size(); position++) {
      try {
        edits.get(position).changes.accept(tx);
      } catch (RuntimeException e) {
        throw new Spoilt(position, e);
      }
    }
  }
}
