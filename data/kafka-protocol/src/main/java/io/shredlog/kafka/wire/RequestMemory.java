package io.shredlog.kafka.wire;

import io.shredlog.env.Budget;
import io.shredlog.env.FairRoom;
import io.shredlog.env.Futures;
import io.shredlog.env.Room;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** The memory of all connections' requests: their bytes, and the objects for them. Thread-safe. */
final class RequestMemory {
  /** About what a request under way takes besides its bytes. It covers one batch. */
  private static final long OBJECT_BYTES = 4096;

  /** About what follows a batch to its answer: its submission, offer, proposal and futures. */
  private static final long BATCH_BYTES = 2048;

  /** About what a fetch takes for each partition that it names. */
  private static final long FETCHED_PARTITION_BYTES = 320;

  /** One request's claim. It must be closed, whether or not it was granted. */
  record Claim(CompletableFuture<Void> granted, Runnable release) {
    static final Claim FREE = new Claim(Futures.done(), () -> {});

    void close() {
      release.run();
    }
  }

  // A connection waits for one claim at a time, so the connection limit bounds their queues.
  private final FairRoom large;
  private final FairRoom batches;
  private final FairRoom fetches;
  private final Room first;
  private final Room following;

  RequestMemory(Function<Budget, Room> rooms) {
    large = new FairRoom(rooms.apply(Budget.LARGE_REQUESTS));
    batches = new FairRoom(rooms.apply(Budget.BATCHES));
    fetches = new FairRoom(rooms.apply(Budget.FETCHED_PARTITIONS));
    first = rooms.apply(Budget.FIRST_APPENDS);
    following = rooms.apply(Budget.FOLLOWING_APPENDS);
  }

  /**
   * For a small request that follows others on its connection. Null if there is no room: it then
   * waits only for those.
   */
  @Nullable Claim claimFollowing(int requestBytes) {
    return claimSmall(following, requestBytes);
  }

  /**
   * For any other request's bytes. Small appends queue with the large once their own room is full.
   * Other small requests aren't counted, so that heartbeats and commits never wait.
   */
  Claim claim(Object owner, int requestBytes, boolean appends) {
    Claim small = null;
    if (requestBytes <= Limits.SMALL_BYTES) {
      small = appends ? claimSmall(first, requestBytes) : Claim.FREE;
    }
    return small != null ? small : queue(large, owner, Math.max(requestBytes, Limits.SMALL_BYTES));
  }

  /**
   * For the objects that a request will take once it starts. One that holds such a claim waits for
   * no other, so it is safe to wait for one while holding a request's bytes.
   */
  Claim claimObjects(Object owner, ApiKeys key, int partitions) {
    boolean appends = key == ApiKeys.PRODUCE;
    long bytes = partitions * (appends ? BATCH_BYTES : FETCHED_PARTITION_BYTES);
    return bytes < OBJECT_BYTES ? Claim.FREE : queue(appends ? batches : fetches, owner, bytes);
  }

  /** See {@link FairRoom#grant}. */
  void grant() {
    List.of(large, batches, fetches).forEach(FairRoom::grant);
  }

  private static @Nullable Claim claimSmall(Room room, int requestBytes) {
    long bytes = requestBytes + OBJECT_BYTES;
    return room.takeIfFree(bytes) ? new Claim(Futures.done(), () -> room.giveBack(bytes)) : null;
  }

  private static Claim queue(FairRoom room, Object owner, long bytes) {
    FairRoom.Claim claim = room.claim(owner, bytes);
    return new Claim(claim.granted(), claim::close);
  }
}
