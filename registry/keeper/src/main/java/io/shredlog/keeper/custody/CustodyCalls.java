package io.shredlog.keeper.custody;

import static io.shredlog.env.Method.Lane.BULK;
import static io.shredlog.env.Method.Lane.CONTROL;

import io.shredlog.env.DiskId;
import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.env.Release;
import io.shredlog.keeper.keyring.PageId;
import io.shredlog.keeper.keyring.Share;
import io.shredlog.keeper.ledger.Root;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What keepers ask each other. */
public final class CustodyCalls {
  /** Tells a keeper the committed root. Being committed, it is true whoever says it. */
  public static final Method<Settle, Settled> SETTLE =
      Method.of("keeper.settle", CONTROL, Settle.class, Settled.class);

  /** Succeeds once the share, and every page that its root reaches, is durable. */
  public static final Method<Deposit, Nothing> DEPOSIT =
      Method.of("keeper.deposit", BULK, Deposit.class, Nothing.class);

  public static final Method<Root, Share> SHARE =
      Method.of("keeper.share", CONTROL, Root.class, Share.class);

  /** Gives those of the pages that the keeper has. */
  public static final Method<PageIds, Pages> PAGES =
      Method.of("keeper.pages", BULK, PageIds.class, Pages.class);

  private CustodyCalls() {}

  public record Settle(@Nullable Root root) {}

  /**
   * The disk holds no share up to that generation, other than that of its committed root.
   *
   * @param release absent before 0.3.0
   * @param wrapping absent if its shares are in the clear
   */
  public record Settled(
      DiskId disk,
      long generation,
      boolean holdsRoot,
      long keyringBytes,
      @Nullable Release release,
      @Nullable Wrapping wrapping) {}

  /** The pages are a head start; the keeper fetches any others that it lacks. */
  public record Deposit(DiskId disk, Root root, Share share, List<byte[]> pages) {}

  public record PageIds(List<PageId> ids) {}

  public record Pages(List<byte[]> pages) {}
}
