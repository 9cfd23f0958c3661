package io.shredlog.scenarios.system;

import io.shredlog.env.Futures;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A consumer that follows both partitions of the transfers, from their start. */
final class TransferReader {
  private static final int FETCH_BYTES = 16 << 10;

  private final Site site;
  private final Transfers book;
  private final long[] positions = new long[Transfers.PARTITIONS.size()];
  private final Set<Integer> read = new HashSet<>();
  private boolean done;

  TransferReader(Site site, Transfers book) {
    this.site = site;
    this.book = book;
    Transfers.PARTITIONS.forEach(partition -> site.repeat(200, () -> fetch(partition)));
  }

  /** Call it once nothing more is written. */
  void demandAll() {
    site.demand(
        "no transaction hangs",
        () ->
            Transfers.PARTITIONS.stream()
                .allMatch(one -> positions[one.index()] >= book.endOf(one.index())),
        () -> "the reader is at " + Arrays.toString(positions));
    book.judgeWhole(read);
    done = true;
  }

  private CompletableFuture<?> fetch(PartitionId partition) {
    if (done) {
      return Futures.done();
    }
    var wants = List.of(new Fetch.Want(partition, positions[partition.index()], FETCH_BYTES));
    var fetch =
        new Fetch(new Fetch.Reader("auditor", true), wants, 1, FETCH_BYTES, Duration.ofMillis(400));
    return site.ask(
            site.pickFor(partition),
            node -> Site.partitions(node).fetch(fetch).thenApply(Fetch.Answer::release))
        .thenAccept(
            parts -> parts.getFirst().batches().forEach(one -> take(partition.index(), one)));
  }

  private void take(int partition, ByteBuffer batch) {
    new EventBatch()
        .read(batch.duplicate()).events().stream()
            .filter(event -> event.offset() >= positions[partition])
            .forEach(event -> read.add(book.judge(event)));
    positions[partition] = BatchHeader.lastOffset(batch) + 1;
  }
}
