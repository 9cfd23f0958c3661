package io.shredlog.keeper.leader;

import io.shredlog.env.Entropy;
import io.shredlog.keeper.custody.CustodyCalls.Deposit;
import io.shredlog.keeper.keyring.Keyring;
import io.shredlog.keeper.keyring.Share;
import io.shredlog.keeper.ledger.Custody;
import io.shredlog.keeper.ledger.Root;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A root that this leader drew, and who has stored it so far. Not thread-safe. */
final class CandidateRoot {
  final Root root;
  final Custody custody;
  final List<Custody.Keeper> holders = new ArrayList<>();

  private final List<Share> shares;
  private List<byte[]> pages;
  private @Nullable Long waitingSinceNanos;

  CandidateRoot(Root root, Custody custody, Keyring.Change change, Entropy entropy) {
    this.root = root;
    this.custody = custody;
    this.pages = change.pages();
    this.shares =
        Share.split(change.top().secret(), root.threshold(), custody.keepers().size(), entropy);
  }

  boolean safe() {
    return custody.safeWith(holders);
  }

  /** The time since this was first asked. */
  Duration waited(long nowNanos) {
    if (waitingSinceNanos == null) {
      waitingSinceNanos = nowNanos;
    }
    return Duration.ofNanos(nowNanos - waitingSinceNanos);
  }

  Deposit depositFor(Custody.Keeper keeper) {
    Share share = shares.get(custody.keepers().indexOf(keeper));
    return new Deposit(keeper.disk(), root, share.copy(), pages);
  }

  /** From now on, a keeper that lacks the new pages fetches them. */
  void committed() {
    pages = List.of();
  }

  void wipe() {
    shares.forEach(Share::wipe);
  }
}
