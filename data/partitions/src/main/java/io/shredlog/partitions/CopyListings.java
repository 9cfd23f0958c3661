package io.shredlog.partitions;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.env.Futures;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.NotedCopies;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Lists a copy before anything is sealed that it stands for. Thread-safe. */
public final class CopyListings {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A try to list a copy. It stands until the copies change, as they do at a write-off. */
  private record Listing(long copiesVersion, CompletableFuture<Void> done) {
    boolean servesFor(long version) {
      return version == copiesVersion && !done.isCompletedExceptionally();
    }
  }

  private final NodeContext node;
  private final Metadata metadata;
  private final Map<String, Listing> listings = new ConcurrentHashMap<>();

  public CopyListings(NodeContext node) {
    this.node = node;
    this.metadata = node.metadata();
  }

  /** Completes once the copy holds erasures up, unless the rows say that there is none. */
  public CompletableFuture<Void> declare(
      String id, Function<Rows, Optional<PlaintextCopy>> copyIn) {
    Image image = metadata.image();
    if (PlaintextCopy.isOutstanding(image, id)) {
      return Futures.done();
    }
    long version = image.versionOf(PlaintextCopy.TABLE);
    var mine = new Listing(version, new CompletableFuture<>());
    Listing listing = listings.merge(id, mine, (old, _) -> old.servesFor(version) ? old : mine);
    if (listing.equals(mine)) {
      list(copyIn, mine.done());
    }
    return listing.done().copy();
  }

  /** Appends go on without the controller, so the ledger takes the copy if that is slow. */
  private void list(Function<Rows, Optional<PlaintextCopy>> copyIn, CompletableFuture<Void> done) {
    CompletableFuture<Void> listed =
        metadata.update(tx -> copyIn.apply(tx).ifPresent(copy -> copy.listIn(tx)));
    listed.thenAccept(done::complete);
    node.env()
        .threads()
        .sharedLoop()
        .after(
            PATIENCE,
            () -> {
              Image image = metadata.image();
              Optional<PlaintextCopy> copy = copyIn.apply(image);
              CompletableFuture<Void> noted =
                  done.isDone() || copy.isEmpty()
                      ? listed
                      : new NotedCopies(node, Ledger.connect(node)).note(copy.get());
              Futures.forward(noted.exceptionallyCompose(_ -> listed), done);
            });
  }
}
