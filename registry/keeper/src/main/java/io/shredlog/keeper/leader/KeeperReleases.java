package io.shredlog.keeper.leader;

import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.keeper.ledger.Command;

/**
 * Keeps out of the ledger what a running keeper could not read. A cluster that has taken the
 * keepers over switches releases by its own nodes alone, so its word is not enough.
 */
record KeeperReleases(Term term, Keepers keepers, StatusReporter reporter) {
  void requireFor(Command.Request request) {
    Release needed = releaseOf(request);
    if (term.setup().inUse().get().covers(needed)) {
      return;
    }
    if (term.keepers().stream().anyMatch(keeper -> keepers.isUnheard(keeper.id()))) {
      throw Refusal.unavailable("The ledger's new leader is still calling the keepers. Try again.");
    }
    reporter.status().require(needed, "This change to the ledger");
  }

  private static Release releaseOf(Command.Request request) {
    return switch (request) {
      case Command.ErasePeople erase when erase.context().level() != null -> Release.V0_7;
      case Command.ReleasePeople release when release.context().level() != null -> Release.V0_7;
      case Command.EndKeeps end when end.context().level() != null -> Release.V0_7;
      case Command.HoldPeople hold when hold.level() != null -> Release.V0_7;
      case Command.JoinParts join when join.anew() != null -> Release.V0_7;
      case Command.Erase _,
          Command.Hold _,
          Command.Release _,
          Command.Erased _,
          Command.DestroySecret _,
          Command.DestroySlots _,
          Command.Note _,
          Command.TakeOver _,
          Command.WriteOffShares _,
          Command.Witness _,
          Command.RecoverShards _,
          Command.ErasePeople _,
          Command.HoldPeople _,
          Command.ReleasePeople _,
          Command.EraseUnlessHeld _,
          Command.SetPurpose _,
          Command.EndKeeps _,
          Command.ExpireDay _,
          Command.JoinParts _,
          Command.Readmit _ ->
          Release.PREVIOUS;
    };
  }
}
