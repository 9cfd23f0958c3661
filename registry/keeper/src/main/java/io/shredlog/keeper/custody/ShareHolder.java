package io.shredlog.keeper.custody;

import io.shredlog.env.DiskFullException;
import io.shredlog.env.DiskId;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.env.Workers;
import io.shredlog.keeper.custody.CustodyCalls.Deposit;
import io.shredlog.keeper.custody.CustodyCalls.Settled;
import io.shredlog.keeper.keyring.PageId;
import io.shredlog.keeper.keyring.PageStore;
import io.shredlog.keeper.keyring.Share;
import io.shredlog.keeper.ledger.Root;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What every keeper does, leader or not: it holds shares and pages, and destroys them when told.
 */
public final class ShareHolder {
  private static final int PAGES_PER_FETCH = 1024;
  private static final int MOST_JOBS_WAITING = 8;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SWEEP_CHECK_EVERY = Duration.ofSeconds(2);
  private static final Duration READ_BACK_EVERY = Duration.ofSeconds(5);
  private static final Duration PATROL_EVERY = Duration.ofHours(1);

  private final Env env;
  private final DiskId diskId;
  private final Supplier<List<NodeId>> keepers;
  private final Workers disk;
  private final ShareFile vault;
  private final PageStore pages;

  // Jobs on the pages run one after another, so that no sweep takes what a deposit has fetched.
  // Settling is not among them: destruction never waits for a transfer.
  private CompletableFuture<Void> lastJob = Futures.done();
  private int jobsWaiting;
  private volatile boolean holdsLatest;

  /** Blocks on the disk, then serves the keepers that the supplier names, and no other node. */
  public ShareHolder(Env env, DiskId diskId, ShareFile vault, Supplier<List<NodeId>> keepers) {
    this.env = env;
    this.diskId = diskId;
    this.keepers = keepers;
    this.disk = env.threads().disk();
    this.pages = new PageStore(env.disk());
    this.vault = vault;
  }

  public void start() {
    serve(CustodyCalls.SETTLE, request -> disk.submit(() -> settle(request.root())));
    serve(CustodyCalls.SHARE, root -> disk.submit(() -> shareOf(root)));
    serve(CustodyCalls.PAGES, request -> disk.submit(() -> find(request.ids())));
    env.rpc()
        .serve(
            CustodyCalls.DEPOSIT,
            (from, deposit) -> refuseIfFull(deposit(requireKeeper(from), deposit)));
    env.threads()
        .controlLoop()
        .every(SWEEP_CHECK_EVERY, () -> enqueue(() -> disk.run(this::sweep)));
    env.threads().controlLoop().every(READ_BACK_EVERY, () -> enqueue(() -> disk.run(vault::mend)));
    env.threads().controlLoop().every(PATROL_EVERY, () -> env.threads().bulk().run(pages::patrol));
  }

  public PageStore pages() {
    return pages;
  }

  public ShareFile vault() {
    return vault;
  }

  /** Whether this keeper could help to open the root that a leader last told this process of. */
  public boolean holdsLatest() {
    return holdsLatest;
  }

  /** Completes once this keeper holds every page that a root reaches. */
  public CompletableFuture<Void> gather(Root root) {
    return refuseIfFull(enqueue(() -> fetchMissing(root.top(), keepers.get())));
  }

  private <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    env.rpc()
        .serve(
            method,
            (from, request) -> {
              requireKeeper(from);
              return refuseIfFull(handler.apply(request));
            });
  }

  private static <R> CompletableFuture<R> refuseIfFull(CompletableFuture<R> work) {
    return work.exceptionallyCompose(
        error ->
            CompletableFuture.failedFuture(
                Futures.cause(error) instanceof DiskFullException
                    ? Refusal.unavailable("A keeper's disk is full. Add space.")
                    : error));
  }

  private NodeId requireKeeper(NodeId node) {
    if (!keepers.get().contains(node)) {
      throw Refusal.denied("Only keepers may handle the master key.");
    }
    return node;
  }

  private Settled settle(@Nullable Root root) {
    boolean holdsRoot = false;
    if (root != null) {
      try {
        vault.settle(root);
      } catch (DiskFullException _) {
        // It still answers, or it would pass for down. Its old generation says what it hasn't done.
      }
      holdsRoot = vault.holds(root) && !vault.isDamaged() && pages.seemsWhole(root.top());
    }
    holdsLatest = holdsRoot;
    return new Settled(
        diskId,
        vault.settledGeneration(),
        holdsRoot,
        pages.bytes(),
        Release.CURRENT,
        vault.wrapping());
  }

  private Share shareOf(Root root) {
    Share share = vault.shareOf(root);
    if (share == null) {
      throw Refusal.notFound("This keeper has no share of that root.");
    }
    return share;
  }

  private CustodyCalls.Pages find(List<PageId> ids) {
    return new CustodyCalls.Pages(ids.stream().map(pages::find).filter(Objects::nonNull).toList());
  }

  private CompletableFuture<Nothing> deposit(NodeId leader, Deposit deposit) {
    if (!deposit.disk().equals(diskId)) {
      throw Refusal.conflict("That share is meant for another disk.");
    }
    var sources = new ArrayList<>(keepers.get());
    sources.remove(leader);
    sources.addFirst(leader);
    return enqueue(
            () ->
                disk.run(() -> pages.add(deposit.pages()))
                    .thenCompose(_ -> fetchMissing(deposit.root().top(), sources))
                    .thenRunAsync(() -> vault.keep(deposit.root(), deposit.share()), disk))
        .whenComplete((_, _) -> deposit.share().wipe())
        .thenApply(_ -> Nothing.NOTHING);
  }

  private CompletableFuture<Void> fetchMissing(PageId top, List<NodeId> sources) {
    return disk.submit(() -> pages.missing(top, PAGES_PER_FETCH))
        .thenCompose(missing -> missing.isEmpty() ? Futures.done() : fetch(top, missing, sources));
  }

  private CompletableFuture<Void> fetch(PageId top, List<PageId> missing, List<NodeId> sources) {
    if (sources.isEmpty()) {
      throw Refusal.unavailable("No keeper in reach has all of the keyring.");
    }
    return env.rpc()
        .call(
            sources.getFirst(),
            CustodyCalls.PAGES,
            new CustodyCalls.PageIds(missing),
            FETCH_TIMEOUT)
        .exceptionally(_ -> new CustodyCalls.Pages(List.of()))
        .thenComposeAsync(
            reply -> {
              pages.add(reply.pages());
              return fetchMissing(
                  top, reply.pages().isEmpty() ? sources.subList(1, sources.size()) : sources);
            },
            disk);
  }

  private void sweep() {
    List<PageId> tops = vault.tops();
    if (!tops.isEmpty() && pages.needsSweep()) {
      pages.sweep(tops);
    }
  }

  private synchronized CompletableFuture<Void> enqueue(Supplier<CompletableFuture<Void>> job) {
    if (jobsWaiting == MOST_JOBS_WAITING) {
      return CompletableFuture.failedFuture(Refusal.unavailable("This keeper is catching up."));
    }
    jobsWaiting++;
    CompletableFuture<Void> result = lastJob.thenCompose(_ -> job.get());
    lastJob = result.handle((_, _) -> true).thenRun(this::jobEnded);
    return result;
  }

  private synchronized void jobEnded() {
    jobsWaiting--;
  }
}
