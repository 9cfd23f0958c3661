package io.shredlog.cluster.metadata;

import io.shredlog.cluster.Confirmations;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.keepers.InheritedKeepers;
import io.shredlog.cluster.metadata.ControllerCalls.Asker;
import io.shredlog.cluster.metadata.ControllerCalls.Outcome;
import io.shredlog.cluster.metadata.ControllerCalls.Proposal;
import io.shredlog.cluster.metadata.ControllerCalls.Update;
import io.shredlog.cluster.metadata.StoredImage.Place;
import io.shredlog.cluster.placement.Restoration;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupHost;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.Replica;
import io.shredlog.raft.core.Terms;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica of the metadata, which answers the other nodes while it leads.
 *
 * <p>A replica that an operator has recovered may lack the last changes, which other nodes have
 * seen and acted on. So it answers nobody until half of the keepers have answered, and it has taken
 * the newest image that any node has, under a version above all earlier ones. It does the same when
 * a node shows it an image that its own {@link Lineage} lacks, as the keepers do after the
 * controller was restored from images.
 *
 * <p>Its log may also end in changes that a later leader replaced, and which the recovery commits
 * under versions that other changes had. So its own image is taken whole or not at all.
 */
final class Controller {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  /** A witness counts an old disk only at a later report of it. */
  private static final Duration ROLLBACKS_COUNTED = Duration.ofSeconds(5);

  private final Env env;
  private final GroupHost groups;
  private final CompletableFuture<Void> foundOld;
  private final Loop loop;
  private final MetadataMachine machine;
  private final Replica<Boolean> replica;
  private final Watchers watchers;
  private final Confirmations confirmations;
  private final MetadataClient client;
  private long term;
  private long signedTerm;
  private boolean catchingUp;
  private boolean leading;
  private boolean takingOffer;

  /** Opens the replica, so blocks on the disk. Tells the client when it starts or stops leading. */
  Controller(Env env, GroupHost groups, List<NodeId> founders, MetadataClient client) {
    this.client = client;
    this.groups = groups;
    this.foundOld = groups.whenDiskFoundOld();
    this.env = env;
    this.loop = env.threads().raftLoop();
    this.machine =
        new MetadataMachine(
            client::image,
            new MetadataMachine.Listener() {
              @Override
              public void changed() {
                review();
                watchers.changed();
              }

              @Override
              public void leading(long now) {
                began(now);
              }
            });
    this.watchers =
        new Watchers(
            env, client.cluster(), loop, machine.chronicle(), client.transfer(), this::nodes);
    var spec =
        founders.contains(env.self())
            ? GroupSpec.bootstrap(ControllerCalls.GROUP, founders, machine)
            : GroupSpec.of(ControllerCalls.GROUP, founders, false, machine);
    this.replica = groups.open(spec.asPrompt());
    this.confirmations = new Confirmations(env.clock(), replica);
    foundOld.thenRunAsync(
        () -> {
          review();
          loop.after(ROLLBACKS_COUNTED, this::review);
        },
        loop);
  }

  Replica<?> replica() {
    return replica;
  }

  private void began(long now) {
    term = now;
    catchingUp = false;
    if (now > 0 && Lineage.predatesRecovery(image(), now)) {
      catchUp(() -> client.newestSeen(image()).thenCompose(seen -> goOnAfterRecovery(seen, now)));
    } else if (now > 0 && (groups.diskIsInDoubt() || foundOld.isDone())) {
      catchUp(
          () ->
              new KeeperMetadataQuorum(env, client.cluster())
                  .beyond(image())
                  .thenCompose(
                      later -> later.map(found -> goOnFrom(found, now)).orElseGet(Futures::done)));
    }
    review();
  }

  /** Answers nobody until the work has succeeded. */
  private void catchUp(Supplier<CompletableFuture<Void>> work) {
    long inTerm = term;
    catchingUp = true;
    review();
    loop.when(
        work.get(),
        _ -> {
          if (term == inTerm) {
            catchingUp = false;
            review();
          }
        },
        _ ->
            loop.after(
                Watchers.HOLD,
                () -> {
                  if (term == inTerm) {
                    catchUp(work);
                  }
                }));
  }

  private void review() {
    if (term > 0 && !catchingUp && mayRepeatVersions()) {
      catchUp(this::renumberUnlessKept);
      return;
    }
    boolean now = term > 0 && !catchingUp;
    if (now != leading) {
      leading = now;
      watchers.startAgain();
      client.leadershipChanged(now);
    }
    if (leading && Lineage.of(image()) == null) {
      loop.execute(this::signOnce);
    }
  }

  /**
   * Inherited keepers of an earlier release can say that the disks went back, but not what was
   * lost.
   */
  private boolean mayRepeatVersions() {
    InheritedKeepers inherited = InheritedKeepers.unadopted(image());
    return foundOld.isDone()
        && inherited != null
        && !inherited.holdMetadata()
        && Terms.recoveries(image().version()) < Math.max(1, groups.rollbacksMet());
  }

  /** Images from before the takeover don't know that the keepers have since held the metadata. */
  private CompletableFuture<Void> renumberUnlessKept() {
    long inTerm = term;
    StoredImage own = image();
    var keepers = new KeeperMetadataQuorum(env, client.cluster());
    return keepers
        .stampsOfHalf(own)
        .thenCompose(stamps -> keepers.beyond(own, stamps))
        .thenComposeAsync(
            later -> later.isPresent() ? goOnFrom(later.get(), inTerm) : renumber(inTerm), loop);
  }

  /**
   * Counts as a recovery, so that the keepers' notes of revocations are applied. The empty commit
   * first brings in any that are under way.
   */
  private CompletableFuture<Void> renumber(long inTerm) {
    var nothing = new OpenEdit.Commit(List.of(), List.of(), null);
    return replica
        .propose(inTerm, MetadataMachine.COMMANDS.encode(nothing))
        .thenComposeAsync(_ -> restartFrom(image(), inTerm, groups.rollbacksMet()), loop);
  }

  /** Proposals keep their order, and none of a term succeeds after this one has failed. */
  private void signOnce() {
    if (leading && signedTerm != term) {
      signedTerm = term;
      var commit = new OpenEdit.Commit(List.of(), List.of(signature(image())), null);
      replica.propose(term, MetadataMachine.COMMANDS.encode(commit));
    }
  }

  private Delta.Change signature(StoredImage base) {
    return Lineage.extend(base, client.cluster(), env.entropy().hex(8), term);
  }

  /** The restart gives up every image that it lacks, so the keepers must have had their say. */
  private CompletableFuture<Void> goOnAfterRecovery(StoredImage seen, long inTerm) {
    var keepers = new KeeperMetadataQuorum(env, client.cluster());
    boolean ownIsNewest = image().mayFollow(seen);
    StoredImage newest = ownIsNewest ? image() : seen;
    return keepers
        .stampsOfHalf(newest)
        .thenCompose(stamps -> keepers.beyond(newest, stamps))
        .thenComposeAsync(
            later -> {
              if (later.isPresent()) {
                return restartFromNewest(later.get(), inTerm);
              }
              if (ownIsNewest) {
                return restartFrom(newest, inTerm);
              }
              if (!groups.diskIsScreened()) {
                throw Refusal.unavailable("The keepers have yet to say whether this disk is old.");
              }
              return restartFrom(foundOld.isDone() ? mended(seen) : seen, inTerm);
            },
            loop);
  }

  private CompletableFuture<Void> restartFromNewest(StoredImage later, long inTerm) {
    return client
        .newestSince(later, image())
        .thenComposeAsync(seen -> restartFrom(mended(seen), inTerm), loop);
  }

  private CompletableFuture<Void> goOnFrom(StoredImage later, long inTerm) {
    return replica
        .confirmLeadership()
        .thenCompose(
            _ -> {
              if (Lineage.covers(image(), later.stamp())) {
                return Futures.done();
              }
              LOG.warn(
                  "The controller's metadata has gone back. It goes on from the newest that a node has.");
              return restartFromNewest(later, inTerm);
            });
  }

  private StoredImage mended(StoredImage seen) {
    var draft = new OpenEdit(seen);
    Restoration.mend(draft, image(), groups.rollbacksMet());
    return seen.with(new Delta(seen.version() + 1, draft.commit().changes(), null));
  }

  /** Under a version that counts more recoveries than any other, so that every node takes it. */
  private CompletableFuture<Void> restartFrom(StoredImage base, long inTerm) {
    return restartFrom(base, inTerm, 0);
  }

  private CompletableFuture<Void> restartFrom(StoredImage base, long inTerm, long leastRecoveries) {
    long version =
        Math.max(
            Terms.lastRecovery(inTerm),
            Terms.afterRecovery(Math.max(base.version(), image().version()), leastRecoveries));
    StoredImage signed = base;
    if (term == inTerm) {
      signedTerm = inTerm;
      signed = base.with(new Delta(version, List.of(signature(base)), null));
    }
    return signed.travelsInPieces()
        ? restartInPieces(signed, version, inTerm)
        : propose(
            inTerm, new OpenEdit.Commit(List.of(), List.of(), signed.whole().renumbered(version)));
  }

  private CompletableFuture<Void> restartInPieces(StoredImage image, long version, long inTerm) {
    return ImageTransfer.forEachPiece(
        env.threads().live(),
        from -> {
          StoredImage.Piece piece = image.piece(from);
          var part = new OpenEdit.Part(from.equals(Place.FIRST), piece.next() == null);
          var commit =
              new OpenEdit.Commit(List.of(), List.of(), piece.rows().renumbered(version), part);
          return propose(inTerm, commit).thenApply(_ -> piece);
        });
  }

  private CompletableFuture<Void> propose(long inTerm, OpenEdit.Commit restart) {
    return replica.propose(inTerm, MetadataMachine.COMMANDS.encode(restart)).thenAccept(_ -> {});
  }

  private StoredImage image() {
    return machine.chronicle().image();
  }

  /**
   * A leader that has been deposed is behind too, so only one that is confirmed gives a lease, or
   * has gone back.
   */
  CompletableFuture<Update> watch(NodeId from, ControllerCalls.Watch watch) {
    return Lineage.covers(image(), watch.stamp())
        ? watchers
            .watch(from, watch)
            .thenCombine(
                confirmations.confirm(image().sizeOf(NodeInfo.TABLE)),
                (update, _) -> update.unlessLarge(watch.relayed()))
        : replica
            .confirmLeadership()
            .thenApply(
                _ ->
                    Lineage.covers(image(), watch.stamp())
                        ? machine.chronicle().since(watch.stamp(), client.transfer())
                        : new Update(0, List.of(), null, true, null));
  }

  /** Every node may have an image to offer, so only one is fetched at a time. */
  CompletableFuture<Nothing> take(ControllerCalls.Offer offer) {
    if (!takingOffer) {
      takingOffer = true;
      long inTerm = term;
      ImageTransfer.imageIn(env, offer.asUpdate())
          .whenCompleteAsync(
              (found, _) -> {
                takingOffer = false;
                if (found != null && leading && term == inTerm) {
                  found
                      .filter(later -> !Lineage.covers(image(), later.stamp()))
                      .ifPresent(later -> catchUp(() -> goOnFrom(later, inTerm)));
                }
              },
              loop);
    }
    return CompletableFuture.completedFuture(Nothing.NOTHING);
  }

  private void requireCovers(Asker asker) {
    if (!Lineage.covers(image(), asker.stamp())) {
      throw Refusal.unavailable("The controller has yet to take newer metadata from this node.");
    }
  }

  /** Does a call's work on the loop, if this replica leads. */
  <R> CompletableFuture<R> ifLeading(Supplier<CompletableFuture<R>> work) {
    return loop.compose(
        () -> {
          requireLeading();
          return work.get();
        });
  }

  CompletableFuture<Nothing> leave(NodeId node) {
    watchers.forget(node);
    return CompletableFuture.completedFuture(Nothing.NOTHING);
  }

  CompletableFuture<Update> latest(NodeId from, Asker asker) {
    watchers.heardFrom(from, asker.version());
    return confirmations.confirm(image().sizeOf(NodeInfo.TABLE)).thenApply(_ -> updateFor(asker));
  }

  CompletableFuture<Outcome> commitHurried(Proposal proposal) {
    return commit(proposal).whenCompleteAsync((_, _) -> watchers.hurry(), loop);
  }

  private void requireLeading() {
    if (!leading) {
      throw Refusal.notLeader(replica.status().leader());
    }
  }

  private List<NodeId> nodes() {
    return machine.chronicle().image().all(NodeInfo.TABLE).stream().map(NodeInfo::id).toList();
  }

  private Update updateFor(Asker asker) {
    requireCovers(asker);
    return machine.chronicle().since(asker.stamp(), client.transfer()).unlessLarge(asker.relayed());
  }

  CompletableFuture<Outcome> commit(Proposal proposal) {
    requireCovers(proposal.asker());
    if (machine
        .chronicle()
        .mayHaveChanged(proposal.commit().absences(), proposal.asker().version())) {
      return CompletableFuture.completedFuture(new Outcome(false, updateFor(proposal.asker())));
    }
    signOnce();
    return replica
        .propose(MetadataMachine.COMMANDS.encode(proposal.commit()))
        .thenApply(committed -> new Outcome(committed, updateFor(proposal.asker())));
  }

  /** A leader that was deposed meanwhile has lost its watchers, and so knows nothing of them. */
  CompletableFuture<Nothing> spread(long version) {
    long askedIn = term;
    return watchers
        .spread(version)
        .thenApplyAsync(
            done -> {
              if (!leading || term != askedIn) {
                throw Refusal.notLeader(replica.status().leader());
              }
              return done;
            },
            loop);
  }

  CompletableFuture<NodeId[]> holders(long version) {
    return watchers.holders(version);
  }
}
