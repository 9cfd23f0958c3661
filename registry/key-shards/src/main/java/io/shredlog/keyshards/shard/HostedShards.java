package io.shredlog.keyshards.shard;

import static io.shredlog.sealing.KeyBatch.KEY_SIZE;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Hosting;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.env.Env;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.LeaseHolder;
import io.shredlog.keeper.ShardKeyring;
import io.shredlog.keyshards.TableMark;
import io.shredlog.keyshards.ledger.LedgerView;
import io.shredlog.keyshards.table.ReadAhead;
import io.shredlog.keyshards.table.RowTable;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.Replica;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.nio.IntBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The key shard replicas on this node. Thread-safe. */
public final class HostedShards implements LeaseHolder.Sink {
  private static final Duration WEIGH_EVERY = Duration.ofSeconds(10);
  private static final Duration TEND_EVERY = Duration.ofMillis(100);

  /** Of growth that nobody waits for, the keepers make no more than this many records a second. */
  private static final int RECORDS_PER_SECOND = 32;

  private interface Attempt {
    boolean settles(ShardMachine shard, int entry);
  }

  private final NodeContext node;
  private final LedgerView view;
  private final AtomicReferenceArray<ShardMachine> shards;
  private final AtomicLong departures = new AtomicLong();

  public HostedShards(NodeContext node, LedgerView view) {
    this.node = node;
    this.view = view;
    this.shards = new AtomicReferenceArray<>(node.settings().keyShards());
  }

  /** Starts hosting the shards placed here, and answering for them. */
  public void start() {
    Env env = node.env();
    view.addKeyHolder(this);
    new LookupHandler(node, view, this).serve();
    new Prover(node, view).serve(this);
    new FirstKeys(node).serve(this);
    RecordedSlots.serve(node, this);
    node.hosting().register(GroupKind.KEY_SHARD, this::open);
    env.threads().controlLoop().every(TEND_EVERY, () -> forEach(this::tend));
    env.threads().controlLoop().every(TEND_EVERY, this::followDemand);
    env.threads().controlLoop().every(WEIGH_EVERY, this::weigh);
    var rest = Duration.ofSeconds(Math.ceilDiv(shards.length(), RECORDS_PER_SECOND));
    env.threads()
        .controlLoop()
        .every(TEND_EVERY, () -> forEach(shard -> shard.record(env.clock().nanos(), rest)));
    var losses = new LossAlarm(node);
    env.threads().controlLoop().every(LossAlarm.CHECK_EVERY, () -> forEach(losses::check));
  }

  /**
   * Unwraps the keys that replicas here have for some entries of a batch, and gives the entries
   * that are left, of which this says nothing. The caller checks the lease and the erasure entries.
   *
   * @param unwrapped told of each entry whose key is now in {@code keys}
   */
  public int[] unwrap(KeyIds ids, int[] entries, byte[] keys, IntConsumer unwrapped) {
    return remaining(
        ids,
        entries,
        (shard, entry) -> {
          boolean found = shard.unwrap(ids.hi(entry), ids.lo(entry), keys, entry * KEY_SIZE);
          if (found) {
            unwrapped.accept(entry);
          }
          return found;
        });
  }

  /**
   * The same for bulk work, from the keys that replicas keep open for it. None of those is open
   * past its erasure entry.
   */
  public int[] copyOpenKeys(KeyIds ids, int[] entries, byte[] keys, IntConsumer copied) {
    int[][] byShard = ByShard.split(ids, entries, shards.length());
    var left = IntBuffer.allocate(entries.length);
    for (int number = 0; number < byShard.length; number++) {
      ShardMachine shard = shards.get(number);
      int[] own = byShard[number];
      int closed = own.length;
      if (shard != null) {
        shard.demand().add(own.length);
        closed = shard.copyOpenKeys(ids, own, keys);
      }
      left.put(own, 0, closed);
      for (int i = closed; i < own.length; i++) {
        copied.accept(own[i]);
      }
    }
    return Arrays.copyOf(left.array(), left.position());
  }

  /** As {@link #unwrap}, for entries that {@link #copyOpenKeys} has left. */
  public int[] unwrapInBulk(KeyIds ids, int[] entries, byte[] keys, IntConsumer unwrapped) {
    int[] left = unwrap(ids, entries, keys, unwrapped);
    int[][] byShard = ByShard.split(ids, left, shards.length());
    forEach(shard -> shard.demand().missed(byShard[shard.number()].length));
    return left;
  }

  /** Whether a replica here holds a person's key open, whatever the erasure entries say. */
  public boolean holdsOpenKey(KeyId id) {
    ShardMachine shard = shards.get(Identity.shardOf(id.hi(), shards.length()));
    if (shard == null) {
      return false;
    }
    OpenKeys open = shard.keyring().openKeysOf(shard.table());
    return open != null && open.holdsAnyOf(id.hi(), id.lo());
  }

  /** The memory that open keys take. */
  public long openKeyBytes() {
    var bytes = new AtomicLong();
    forEach(
        shard -> {
          OpenKeys open = shard.keyring().openKeysOf(shard.table());
          bytes.addAndGet(open == null ? 0 : open.bytes());
        });
    return bytes.get();
  }

  /** Gives, later, marks for all that was unwrapped here meanwhile, unless the tables changed. */
  public Supplier<Optional<List<TableMark>>> trace() {
    long departed = departures.get();
    List<ShardTable> before = tables();
    return () ->
        before.equals(tables()) && departed == departures.get()
            ? Optional.of(before.stream().map(ShardTable::mark).toList())
            : Optional.empty();
  }

  private List<ShardTable> tables() {
    var tables = new ArrayList<ShardTable>();
    forEach(shard -> tables.add(shard.table()));
    return tables;
  }

  public boolean hosts(int shard) {
    return shards.get(shard) != null;
  }

  /** The entries that are not known here to be living people whose keys would unwrap. */
  public int[] unconfirmed(KeyIds ids, int[] entries) {
    return !view.leased()
        ? entries
        : remaining(
            ids,
            entries,
            (shard, entry) ->
                shard.hasKey(ids.hi(entry), ids.lo(entry))
                    && !view.erased().contains(ids.hi(entry), ids.lo(entry)));
  }

  @Override
  public void apply(ErasureEntries erasureEntries) {
    forEach(shard -> shard.keyring().catchUp());
  }

  /** See {@link RecoveryGate}. */
  @Override
  public void heardOfEpoch(int epoch) {
    wipe();
  }

  @Override
  public void wipe() {
    forEach(shard -> shard.keyring().wipe());
  }

  /** Whether a replica here has a slot for the person, and has not punctured it. */
  public boolean holdsLeaf(KeyId id) {
    ShardMachine shard = find(Identity.shardOf(id.hi(), shards.length()));
    ShardKeyring keyring = shard == null ? null : shard.keyring().get();
    if (shard == null || keyring == null) {
      return false;
    }
    ShardTable table = shard.table();
    int row = table.find(id.hi(), id.lo());
    return row != RowTable.ABSENT && table.slot(row) >= 0 && keyring.reaches(table.slot(row));
  }

  @Nullable ShardMachine find(int number) {
    return number >= 0 && number < shards.length() ? shards.get(number) : null;
  }

  ShardMachine require(int number) {
    ShardMachine shard = find(number);
    if (shard == null) {
      throw Refusal.notLeader(null);
    }
    return shard;
  }

  private int[] remaining(KeyIds ids, int[] entries, Attempt attempt) {
    int[] left = new int[entries.length];
    int count = 0;
    ReadAhead ahead = entries.length < ReadAhead.FEWEST ? null : new ReadAhead();
    for (int i = 0; i < entries.length; i++) {
      if (ahead != null && i % ReadAhead.GROUP == 0) {
        readAhead(ids, entries, i, ahead);
      }
      ShardMachine shard = hostOf(ids, entries[i]);
      if (shard == null || !attempt.settles(shard, entries[i])) {
        left[count++] = entries[i];
      }
    }
    return Arrays.copyOf(left, count);
  }

  private void readAhead(KeyIds ids, int[] entries, int first, ReadAhead ahead) {
    for (int i = first; i < Math.min(entries.length, first + ReadAhead.GROUP); i++) {
      ShardMachine shard = hostOf(ids, entries[i]);
      if (shard != null) {
        shard.table().readAhead(ids.hi(entries[i]), ids.lo(entries[i]), ahead);
      }
    }
    ahead.run();
  }

  private @Nullable ShardMachine hostOf(KeyIds ids, int entry) {
    return shards.get(Identity.shardOf(ids.hi(entry), shards.length()));
  }

  private Hosting.Hosted open(Placement placement, boolean foundedOnThisDisk) {
    var shard = new ShardMachine(placement.number(), view, node);
    var spec = GroupSpec.of(placement.group(), placement.founders(), foundedOnThisDisk, shard);
    Replica<?> replica = node.groups().open(spec);
    replica.loop().execute(() -> shards.set(shard.number(), shard));
    return new Hosting.Hosted() {
      @Override
      public Replica<?> replica() {
        return replica;
      }

      @Override
      public long memoryBytes() {
        return shard.table().bytes();
      }

      @Override
      public CompletableFuture<Void> release() {
        return replica
            .loop()
            .run(
                () -> {
                  departures.incrementAndGet();
                  shards.compareAndSet(shard.number(), shard, null);
                  shard.close();
                });
      }
    };
  }

  private void tend(ShardMachine shard) {
    shard.tend();
    if (view.met().isDone() && shard.foreign()) {
      var alarm = Alarm.of("foreign-keepers", shard.foreignRefusal().getMessage());
      node.alarms().raise(alarm.about("key shard " + shard.number()));
    }
  }

  /** Open keys may take an eighth of the node's memory. */
  private void followDemand() {
    long bytesEach = node.memoryBytes() / 8 / Math.max(1, tables().size());
    forEach(shard -> shard.followDemand(node.env().clock().nanos(), bytesEach));
  }

  /** A node stops when its tables outgrow its memory, and a shard's replicas all grow together. */
  private void weigh() {
    long bytes = tableBytes();
    if (bytes > node.memoryBytes() / 2) {
      String name = node.self().name();
      String message =
          "Key shards take %,d MB on %s, over half of its memory_mb. Raise that, or add key-shard nodes."
              .formatted(bytes >> 20, name);
      node.alarms().raise(Alarm.of("key-shards-large", message).about(name));
    }
  }

  /** The memory that the tables here take. */
  public long tableBytes() {
    var bytes = new AtomicLong();
    forEach(shard -> bytes.addAndGet(shard.table().bytes()));
    return bytes.get();
  }

  /** The part of all shards that have a replica here. */
  public double share() {
    var count = new AtomicLong();
    forEach(_ -> count.incrementAndGet());
    return (double) count.get() / shards.length();
  }

  private void forEach(Consumer<ShardMachine> action) {
    for (int number = 0; number < shards.length(); number++) {
      ShardMachine shard = shards.get(number);
      if (shard != null) {
        action.accept(shard);
      }
    }
  }
}
