package io.shredlog.cli.erasure;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.Text;
import io.shredlog.cli.Waiting;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Words;
import io.shredlog.erasureapi.KeeperHandler;
import io.shredlog.keeper.custody.Rewrapper.Rewrapped;
import io.shredlog.keeper.custody.Wrapping;
import io.shredlog.keeper.ledger.LedgerQueries.KeeperRow;
import io.shredlog.keeper.ledger.LedgerQueries.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that look after the keepers. */
final class KeeperCommands {
  private KeeperCommands() {}

  @Command(name = "status", description = "Show the keepers, and who holds a share of the root.")
  static final class Show extends ClusterCommand {
    @Override
    protected void run() {
      Status status = client().call(KeeperHandler.STATUS, Nothing.NOTHING);
      print(status, () -> describe(status));
    }
  }

  @Command(
      name = "rewrap",
      description = {
        "Have every keeper wrap its shares under a new key now, as it does every hour.",
        "Once this has succeeded, no keeper needs an earlier version of a wrapper's key."
      })
  static final class Rewrap extends ClusterCommand {
    @Override
    protected void run() {
      List<Rewrapped> all = List.of(client().call(KeeperHandler.REWRAP, Nothing.NOTHING));
      List<String> failures =
          all.stream()
              .filter(one -> one.failure() != null)
              .map(one -> one.keeper() + ": " + one.failure())
              .toList();
      if (!failures.isEmpty()) {
        throw Refusal.conflict(
            "Not every keeper has wrapped its shares again, so keep the wrappers' old keys.\n"
                + String.join("\n", failures));
      }
      if (all.stream().allMatch(one -> one.wrapping() == null)) {
        throw Refusal.conflict("No keeper has a wrapper. See `share_wrap` in docs/kms.md.");
      }
      print(
          all,
          () ->
              Text.table(
                  List.of("KEEPER", "WRAPPED BY"),
                  all,
                  one -> List.of(one.keeper(), describe(one.wrapping()))));
    }
  }

  @Command(
      name = "replace",
      description = {
        "Move a keeper's duties to a spare node that has the keeper role, and change the root.",
        "A keeper that has only lost its disk needs no command: start it on an empty folder."
      })
  static final class Replace extends ClusterCommand {
    @Parameters(paramLabel = "KEEPER", description = "The keeper to replace. It may be down.")
    private String keeper = "";

    @Option(names = "--with", required = true, paramLabel = "NODE", description = "The spare.")
    private String spare = "";

    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      confirmation.require(keeper + " will no longer hold a share of the master key.");
      client().callPatiently(KeeperHandler.REPLACE, new KeeperHandler.Replace(keeper, spare));
      Status status =
          Waiting.poll(
              () -> client().callPatiently(KeeperHandler.STATUS, Nothing.NOTHING), this::replaced);
      print(status, () -> describe(status) + keeper + " can now be removed.");
    }

    private boolean replaced(Status status) {
      progress("Giving " + spare + " the keyring, and destroying the old root.");
      return status.settled()
          && status.keepers().stream().anyMatch(row -> row.name().equals(spare) && row.holdsRoot());
    }
  }

  @Command(
      name = "recover",
      description =
          "Restart the ledger from the survivors, when half of the keepers are lost for good.")
  static final class Recover extends ClusterCommand {
    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      confirmation.require(
          "The keepers that don't answer must never be started again on their old disks.");
      var recovered = client().call(KeeperHandler.RECOVER, Nothing.NOTHING);
      print(
          recovered,
          () ->
              ("The ledger goes on from %s. Next: start %s on empty folders, and any keeper that stops;"
                      + " destroy the lost disks; and run `shredlog keeper write-off`.")
                  .formatted(recovered.from(), String.join(" and ", recovered.lost())));
    }
  }

  @Command(
      name = "write-off",
      description = "Stop waiting for lost keepers to destroy their shares. Receipts will say so.")
  static final class WriteOff extends ClusterCommand {
    @Option(
        names = "--reason",
        required = true,
        paramLabel = "TEXT",
        description = "What became of their disks.")
    private String reason = "";

    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      confirmation.require(
          "Whoever has the lost disks, and a copy of the data, could read people who are erased from now on.");
      print(
          client().call(KeeperHandler.WRITE_OFF, new KeeperHandler.WriteOff(reason)),
          () -> "Written off.");
    }
  }

  private static String describe(@Nullable Wrapping wrapping) {
    return wrapping == null
        ? "nothing"
        : String.join(", ", wrapping.wrappers()) + " at " + Words.time(wrapping.wrappedAtMillis());
  }

  private static String describe(Status status) {
    return Text.table(
            List.of("KEEPER", "ZONE", "UP", "HOLDS ROOT", "KEYRING", "WRAPPED BY"),
            status.keepers(),
            row ->
                List.of(
                    row.name(),
                    row.zone(),
                    row.up(),
                    row.holdsRoot(),
                    Text.bytes(row.keyringBytes()),
                    row.up() ? describe(row.wrapping()) : "?"))
        + "%s leads. Root %,d, which %d shares open, is %s. %,d tombstones, %,d leases.\n"
            .formatted(
                status.leader(),
                status.generation(),
                status.threshold(),
                status.open() ? "open" : "LOCKED",
                status.tombstones(),
                status.leases())
        + (status.keepers().stream()
                .map(KeeperRow::wrapping)
                .anyMatch(wrapping -> wrapping != null && wrapping.wrappers().size() == 1)
            ? "Give each keeper a second wrapper: losing every wrapping key loses all personal data.\n"
            : "")
        + (status.unconfirmedShares().isEmpty()
            ? ""
            : "An old root may survive on: "
                + String.join("; ", status.unconfirmedShares())
                + ".\n");
  }
}
