package io.shredlog.keeper.tally;

import io.shredlog.env.DiskFullException;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.ShardExtent;
import io.shredlog.keeper.ledger.Ownership;
import io.shredlog.keeper.ledger.TallyBook;
import io.shredlog.keeper.tally.TallyCalls.Memory;
import io.shredlog.keeper.tally.TallyCalls.Page;
import io.shredlog.raft.GroupHost;
import io.shredlog.raft.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** This keeper's own record of shards' extents in a {@link TallyBook}. Used on the Raft loop. */
public final class TallyKeeper {
  private final Env env;
  private final Loop loop;
  private final GroupHost host;
  private final Supplier<Standing> standing;
  private final Supplier<Ownership> ownership;
  private final BooleanSupplier hasRoom;
  private final TallyFile file;
  private final long run;
  private final Map<Integer, ShardExtent> extents = new TreeMap<>();
  private long book;
  private boolean damaged;

  /** It need not be durable, since no later run writes in those books either. */
  private long closedThrough;

  // Whoever comes while one write is under way shares the next.
  private List<CompletableFuture<Nothing>> waiting = new ArrayList<>();
  private boolean writing;

  /**
   * Blocks on the disk.
   *
   * @param standing of the ledger's replica, which is on the same disk
   * @param ownership as far as that replica has got
   * @param hasRoom whether the ledger is sure to have room for what is recorded here
   */
  public TallyKeeper(
      Env env,
      GroupHost host,
      Supplier<Standing> standing,
      Supplier<Ownership> ownership,
      BooleanSupplier hasRoom) {
    this.env = env;
    this.host = host;
    this.standing = standing;
    this.ownership = ownership;
    this.hasRoom = hasRoom;
    loop = env.threads().raftLoop();
    run = env.entropy().nextLong();
    file = new TallyFile(env.disk());
    Optional<TallyFile.Copy> stored = file.read();
    damaged = stored.isEmpty();
    stored.ifPresent(
        copy -> {
          book = copy.book();
          extents.putAll(copy.extents());
        });
  }

  public void serve() {
    env.rpc().serve(TallyCalls.RAISE, (_, raise) -> loop.compose(() -> raise(raise)));
    env.rpc().serve(TallyCalls.READ, (_, read) -> loop.submit(() -> read(read)));
  }

  private CompletableFuture<Long> raise(TallyCalls.Raise raise) {
    Ownership ledger = ownership.get();
    if (raise.book() != ledger.book().number()
        || raise.book() <= closedThrough
        || !ledger.book().names(env.self(), run)
        || !hasRoom.getAsBoolean()) {
      throw Refusal.unavailable("This keeper records nothing in that book. Ask the ledger.");
    }
    if (book != raise.book()) {
      book = raise.book();
      extents.clear();
    }
    for (Map.Entry<Integer, ShardExtent> line : raise.extents().entrySet()) {
      if (!ledger.mayRecord(raise.cluster(), line.getKey(), line.getValue())
          || line.getValue().shortOf(extents.getOrDefault(line.getKey(), ShardExtent.EMPTY))) {
        throw Refusal.unavailable("This keeper knows better of that shard. Ask the ledger.");
      }
    }
    extents.putAll(raise.extents());
    long began = env.clock().nanos();
    var synced = new CompletableFuture<Nothing>();
    waiting.add(synced);
    writeIfIdle();
    return synced.thenApply(_ -> env.clock().nanos() - began);
  }

  private Page read(TallyCalls.Read read) {
    if (read.close()) {
      closedThrough = Math.max(closedThrough, read.book());
    }
    return new Page(
        new TallyBook.Scribe(env.self(), run, host.diskId(), host.presumedEra()),
        memory(),
        read.book() <= closedThrough,
        hasRoom.getAsBoolean(),
        read.book() == book ? new TreeMap<>(extents) : Map.of());
  }

  private Memory memory() {
    if (damaged || host.rollback().isPresent()) {
      return Memory.LOST;
    }
    return switch (standing.get()) {
      case SOUND -> Memory.SOUND;
      case UNPROVEN, TORN, CONTRADICTED -> Memory.UNPROVEN;
      case BEHIND -> Memory.LOST;
    };
  }

  private void writeIfIdle() {
    if (!writing && !waiting.isEmpty()) {
      writing = true;
      loop.executeLast(this::write);
    }
  }

  private void write() {
    List<CompletableFuture<Nothing>> covered = waiting;
    waiting = new ArrayList<>();
    long number = book;
    Map<Integer, ShardExtent> frozen = new TreeMap<>(extents);
    env.threads()
        .syncBriefly(
            () -> {
              boolean saved = save(number, frozen);
              loop.execute(() -> written(covered, saved));
            });
  }

  private boolean save(long number, Map<Integer, ShardExtent> frozen) {
    try {
      file.write(number, frozen);
      return true;
    } catch (DiskFullException _) {
      return false;
    }
  }

  private void written(List<CompletableFuture<Nothing>> covered, boolean saved) {
    damaged &= !saved;
    writing = false;
    writeIfIdle();
    for (CompletableFuture<Nothing> synced : covered) {
      if (saved) {
        synced.complete(Nothing.NOTHING);
      } else {
        synced.completeExceptionally(Refusal.unavailable("A keeper's disk is full."));
      }
    }
  }
}
