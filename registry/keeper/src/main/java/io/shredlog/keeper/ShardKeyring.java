package io.shredlog.keeper;

import static io.shredlog.keeper.keyring.Address.branchTo;

import io.shredlog.keeper.keyring.Address;
import io.shredlog.keeper.keyring.Cover;
import io.shredlog.keeper.keyring.Crypto;
import io.shredlog.keeper.keyring.OpenPage;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * One shard's master key, in a replica's memory: a 32-byte leaf for each of 2^40 slots, less those
 * punctured. It takes about 6 bytes a slot in use, if slots are dense, and more for each puncture.
 * Thread-safe.
 */
public final class ShardKeyring implements AutoCloseable {
  public static final int LEAF_BYTES = Cover.SEED_BYTES;

  // A page of leaves in use keeps 32 nodes, so that a leaf costs three hashes and not eight.
  private static final int STEPS_TO_LEAF = 3;

  private static final int TOP_LEVEL = Address.SLOT_BITS / Cover.BITS;

  private final int shard;
  private final long puncturedThrough;
  private final Page top = new Page(TOP_LEVEL, new Cover());

  /** A keyring made of the shard's pages, each after its parent. Wipes their bytes. */
  public ShardKeyring(int shard, long puncturedThrough, List<OpenPage> pages) {
    this.shard = shard;
    this.puncturedThrough = puncturedThrough;
    for (OpenPage page : pages) {
      int level = page.address().level();
      long leaf = page.address().firstLeaf();
      Page parent = top;
      while (parent.level > level + 1) {
        parent = parent.children.get(branchTo(leaf, parent.level));
      }
      Cover cover = Cover.read(ByteBuffer.wrap(page.cover()));
      if (level == 0) {
        parent.leaves.set(branchTo(leaf, 1), expanded(cover));
      } else {
        parent.children.set(branchTo(leaf, parent.level), new Page(level, cover));
      }
      Crypto.wipe(page.cover());
    }
  }

  /** A shard's unpunctured keyring below a seed of {@link #LEAF_BYTES} bytes. */
  public static ShardKeyring below(int shard, byte[] seed) {
    var page = new OpenPage(Address.TOP.child(shard), Cover.below(seed).toBytes(), new int[0]);
    return new ShardKeyring(shard, 0, List.of(page));
  }

  /**
   * The slots of all erasure entries up to this position came punctured. Later ones may or may not
   * have: the replica punctures those itself.
   */
  public long puncturedThrough() {
    return puncturedThrough;
  }

  /** Writes a slot's leaf at {@code out[at]}, or says that it is punctured or wiped. */
  public boolean leaf(long slot, byte[] out, int at) {
    long leaf = Address.leafOf(shard, slot);
    Page page = pageAbove(leaf);
    while (page != null) {
      Cover leaves = page.leavesOf(leaf);
      boolean found = leaves != null && leaves.leaf(branchTo(leaf, 0), out, at);
      if (page.stillHas(leaf, leaves)) {
        return found;
      }
    }
    return false;
  }

  /** Whether {@link #leaf} would succeed, at no cost in hashes. */
  public boolean reaches(long slot) {
    long leaf = Address.leafOf(shard, slot);
    Page page = pageAbove(leaf);
    while (page != null) {
      Cover leaves = page.leavesOf(leaf);
      boolean found = leaves != null && leaves.reaches(branchTo(leaf, 0));
      if (page.stillHas(leaf, leaves)) {
        return found;
      }
    }
    return false;
  }

  /** Whether both keyrings give a slot's leaf, and the same one. */
  public boolean sharesLeaf(ShardKeyring other, long slot) {
    long leaf = Address.leafOf(shard, slot);
    Page page = pageAbove(leaf);
    Page otherPage = other.pageAbove(leaf);
    while (page != null && otherPage != null) {
      Cover leaves = page.leavesOf(leaf);
      Cover others = otherPage.leavesOf(leaf);
      boolean same =
          leaves != null && others != null && leaves.sharesLeaf(others, branchTo(leaf, 0));
      if (page.stillHas(leaf, leaves) && otherPage.stillHas(leaf, others)) {
        return same;
      }
    }
    return false;
  }

  /** Forgets a slot's leaf, in this memory alone. Idempotent. */
  public void puncture(long slot) {
    long leaf = Address.leafOf(shard, slot);
    Page page = reaches(slot) ? pageAbove(leaf) : null;
    if (page != null) {
      page.puncture(leaf);
    }
  }

  /** Overwrites every seed. From then on every slot looks punctured. */
  @Override
  public void close() {
    top.wipe();
  }

  /** The page of level 1 that leads to a leaf. */
  private @Nullable Page pageAbove(long leaf) {
    Page page = top;
    for (int level = TOP_LEVEL; page != null && level > 1; level--) {
      int branch = branchTo(leaf, level);
      Page child = page.children.get(branch);
      page = child != null ? child : page.grow(branch);
    }
    return page;
  }

  /**
   * A page above the leaves. Background threads read the keyring too, and may be left waiting for a
   * core, so reading takes no lock: a page of leaves is never changed, but replaced and then wiped.
   *
   * <p>Invariant: a branch is in the cover or below it, never both, so a puncture below is final.
   */
  private static final class Page {
    final AtomicReferenceArray<Page> children;
    final AtomicReferenceArray<Cover> leaves;
    final int level;
    private final Cover cover;

    Page(int level, Cover cover) {
      this.level = level;
      this.cover = cover;
      this.children = new AtomicReferenceArray<>(level > 1 ? Cover.WIDTH : 0);
      this.leaves = new AtomicReferenceArray<>(level > 1 ? 0 : Cover.WIDTH);
    }

    synchronized @Nullable Page grow(int branch) {
      byte[] seed = cover.take(branch);
      if (seed != null) {
        children.set(branch, new Page(level - 1, Cover.below(seed)));
      }
      return children.get(branch);
    }

    @Nullable Cover leavesOf(long leaf) {
      Cover held = leaves.get(branchTo(leaf, 1));
      return held != null ? held : growLeaves(branchTo(leaf, 1));
    }

    /** Whether what was just read from those leaves can be trusted. */
    @SuppressWarnings("ReferenceEquality")
    boolean stillHas(long leaf, @Nullable Cover read) {
      VarHandle.acquireFence();
      return leaves.get(branchTo(leaf, 1)) == read;
    }

    synchronized void puncture(long leaf) {
      Cover old = leavesOf(leaf);
      if (old != null) {
        Cover next = old.copy();
        next.puncture(branchTo(leaf, 0));
        replace(branchTo(leaf, 1), next);
      }
    }

    synchronized void wipe() {
      cover.wipe();
      for (int branch = 0; branch < Cover.WIDTH; branch++) {
        if (level == 1) {
          replace(branch, null);
        } else if (children.get(branch) != null) {
          children.get(branch).wipe();
        }
      }
    }

    private synchronized @Nullable Cover growLeaves(int branch) {
      byte[] seed = cover.take(branch);
      if (seed != null) {
        leaves.set(branch, expanded(Cover.below(seed)));
      }
      return leaves.get(branch);
    }

    private void replace(int branch, @Nullable Cover next) {
      Cover old = leaves.getAndSet(branch, next);
      if (old != null) {
        old.wipe();
      }
    }
  }

  private static Cover expanded(Cover leaves) {
    leaves.expandTo(STEPS_TO_LEAF);
    return leaves;
  }
}
