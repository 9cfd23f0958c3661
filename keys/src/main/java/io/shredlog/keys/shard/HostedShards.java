package io.shredlog.keys.shard;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Hosting;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.consensus.GroupSpec;
import io.shredlog.consensus.Replica;
import io.shredlog.keeper.LeaseHolder;
import io.shredlog.keeper.Tombstones;
import io.shredlog.keys.ledger.LedgerView;
import io.shredlog.runtime.Env;
import io.shredlog.runtime.Refusal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;

/** The key shard replicas on this node. Thread-safe. */
public final class HostedShards implements LeaseHolder.Sink {
  private static final Duration TEND_EVERY = Duration.ofMillis(100);

  private final NodeContext node;
  private final LedgerView view;
  private final AtomicReferenceArray<ShardMachine> shards;

  public HostedShards(NodeContext node, LedgerView view) {
    this.node = node;
    this.view = view;
    this.shards = new AtomicReferenceArray<>(node.settings().keyShards());
  }

  /** Starts hosting the shards placed here, and answering for them. */
  public void start() {
    Env env = node.env();
    view.addKeyHolder(this);
    env.rpc().serve(Question.LIVE, (_, question) -> answer(question));
    env.rpc().serve(Question.BULK, (_, question) -> answer(question));
    node.hosting().register(GroupKind.KEY_SHARD, this::open);
    env.threads().controlLoop().every(TEND_EVERY, () -> forEach(this::tend));
  }

  /**
   * Writes out a person's key if a replica here has it. False says nothing about them. The caller
   * checks the lease and the tombstones.
   */
  public boolean unwrap(int number, long hi, long lo, byte[] into, int offset) {
    ShardMachine shard = shards.get(number);
    return shard != null && shard.unwrap(hi, lo, into, offset);
  }

  /** Whether {@link #unwrap} would succeed. */
  public boolean hasKey(int number, long hi, long lo) {
    ShardMachine shard = shards.get(number);
    return shard != null && shard.hasKey(hi, lo);
  }

  @Override
  public void apply(Tombstones tombstones) {
    forEach(shard -> shard.keyring().catchUp());
  }

  @Override
  public void wipe() {
    forEach(shard -> shard.keyring().wipe());
  }

  ShardMachine require(int number) {
    ShardMachine shard = number >= 0 && number < shards.length() ? shards.get(number) : null;
    if (shard == null) {
      throw Refusal.notLeader(null);
    }
    return shard;
  }

  // Bulk questions are small too, and would time out behind a backfill on the bulk workers.
  private CompletableFuture<Answers> answer(Question question) {
    return node.env()
        .threads()
        .live()
        .compose(() -> new Inquiry(node.env(), view, require(question.shard()), question).answer());
  }

  private Hosting.Hosted open(Placement placement, boolean foundedOnThisDisk) {
    var shard = new ShardMachine(placement.number(), view);
    var spec = GroupSpec.of(placement.group(), placement.founders(), foundedOnThisDisk, shard);
    Replica<?> replica = node.groups().open(spec);
    replica.loop().execute(() -> shards.set(shard.number(), shard));
    return new Hosting.Hosted() {
      @Override
      public Replica<?> replica() {
        return replica;
      }

      @Override
      public CompletableFuture<Void> delete() {
        return replica
            .loop()
            .compose(
                () -> {
                  shards.compareAndSet(shard.number(), shard, null);
                  shard.close();
                  return replica.delete();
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

  private void forEach(Consumer<ShardMachine> action) {
    for (int number = 0; number < shards.length(); number++) {
      ShardMachine shard = shards.get(number);
      if (shard != null) {
        action.accept(shard);
      }
    }
  }
}
