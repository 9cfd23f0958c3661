package io.shredlog.cli.erasure;

import io.shredlog.cli.CommandTree;
import io.shredlog.cli.cluster.AdoptKeepers;
import java.util.List;

/** The commands of erasure, legal holds, plaintext copies and keepers. */
public final class ErasureCommands {
  private ErasureCommands() {}

  public static void addTo(CommandTree tree) {
    tree.add(List.of(EraseCommand.class));
    tree.add(
        "erasure",
        "Follow erasures, and prove them.",
        List.of(
            StateCommands.Show.class,
            StateCommands.ListAll.class,
            ReceiptCommands.Issue.class,
            ReceiptCommands.Verify.class,
            ReceiptCommands.PublicKey.class));
    tree.add(
        "hold",
        "Keep people from being erased, for legal reasons.",
        List.of(HoldCommands.Add.class, HoldCommands.Release.class, HoldCommands.ListAll.class));
    tree.add(
        "purpose",
        "Say what values are for, and which must outlive an erasure.",
        List.of(PurposeCommands.Declare.class, PurposeCommands.ListAll.class));
    tree.add(
        "copy",
        "See where plaintext may remain.",
        List.of(CopyCommands.ListAll.class, CopyCommands.WriteOff.class));
    tree.add(
        "keeper",
        "Look after the nodes that hold the erasure ledger and the master key.",
        List.of(
            KeeperCommands.Show.class,
            KeeperCommands.Rewrap.class,
            KeeperCommands.Replace.class,
            KeeperCommands.Recover.class,
            AdoptKeepers.class,
            KeeperCommands.WriteOff.class));
  }
}
