package io.shredlog.keeper.keyring;

import io.shredlog.env.Entropy;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The keyring, opened for one piece of work. Pages are decrypted as they are reached, so the cost
 * depends on the work and not on the keyring's size. Not thread-safe.
 */
public final class Keyring implements AutoCloseable {
  /** A new top, and the pages that it reaches which the old one did not. */
  public record Change(PageKey top, List<byte[]> pages) {}

  private final Function<PageId, byte[]> stored;
  private final Branch top;

  private Keyring(Function<PageId, byte[]> stored, KeyringPage top) {
    this.stored = stored;
    this.top = new Branch(Address.TOP, top);
  }

  /** A new keyring with nothing punctured. */
  public static Keyring draw(Entropy entropy) {
    return new Keyring(
        _ -> {
          throw new IllegalStateException("a new keyring has no stored pages");
        },
        KeyringPage.of(Cover.below(entropy.bytes(Cover.SEED_BYTES))));
  }

  /** Throws {@link IllegalArgumentException} if the secret is not the page's. */
  public static Keyring open(Function<PageId, byte[]> stored, PageKey top) {
    return new Keyring(stored, KeyringPage.decrypt(stored.apply(top.id()), top.secret()));
  }

  /** A leaf, or null if it is punctured. */
  public byte @Nullable [] leaf(long leaf) {
    Branch branch = descend(new Address(0, leaf));
    byte[] out = new byte[Cover.SEED_BYTES];
    return branch != null && branch.page.cover().leaf(branch.address.branchTo(leaf), out, 0)
        ? out
        : null;
  }

  /** A page, for a key shard. Ask for a page before any that lies below it. */
  public OpenPage export(Address address) {
    Branch branch = descend(address);
    return branch == null
        ? new OpenPage(address, new Cover().toBytes(), new int[0])
        : new OpenPage(address, branch.page.cover().toBytes(), branch.children());
  }

  /** Punctures the leaves from {@code from} up to but not including {@code to}. */
  public void puncture(long from, long to) {
    top.puncture(from, to);
  }

  /** Encrypts every page that was reached, the top included, under a fresh key. */
  public Change seal(Entropy entropy) {
    var pages = new ArrayList<byte[]>();
    return new Change(top.seal(entropy, pages), pages);
  }

  @Override
  public void close() {
    top.wipe();
  }

  private @Nullable Branch descend(Address address) {
    Branch branch = top;
    while (branch != null && branch.address.level() > address.level()) {
      branch = branch.child(branch.address.branchTo(address.firstLeaf()));
    }
    return branch;
  }

  private final class Branch {
    final Address address;
    final KeyringPage page;
    final SortedMap<Integer, Branch> reached = new TreeMap<>();

    Branch(Address address, KeyringPage page) {
      this.address = address;
      this.page = page;
    }

    @Nullable Branch child(int branch) {
      return reached.computeIfAbsent(branch, this::load);
    }

    /** The branches that have a page, whether or not it has been sealed yet. */
    int[] children() {
      var all = new TreeSet<>(page.children().keySet());
      all.addAll(reached.keySet());
      return all.stream().mapToInt(Integer::intValue).toArray();
    }

    private @Nullable Branch load(int branch) {
      PageKey key = page.children().get(branch);
      if (key != null) {
        return new Branch(
            address.child(branch), KeyringPage.decrypt(stored.apply(key.id()), key.secret()));
      }
      // The seed leaves this page's cover, or it would undo every puncture below.
      byte[] seed = page.cover().take(branch);
      return seed == null
          ? null
          : new Branch(address.child(branch), KeyringPage.of(Cover.below(seed)));
    }

    void puncture(long from, long to) {
      long size = address.branchSize();
      long first = Math.max(from, address.firstLeaf());
      long last = Math.min(to, address.firstLeaf() + size * Cover.WIDTH) - 1;
      for (int branch = address.branchTo(first); branch <= address.branchTo(last); branch++) {
        long start = address.firstLeaf() + branch * size;
        if (from <= start && start + size <= to) {
          drop(branch);
        } else {
          Branch child = child(branch);
          if (child != null) {
            child.puncture(from, to);
          }
        }
      }
    }

    private void drop(int branch) {
      page.cover().puncture(branch);
      PageKey key = page.children().remove(branch);
      if (key != null) {
        key.wipe();
      }
      Branch child = reached.remove(branch);
      if (child != null) {
        child.wipe();
      }
    }

    PageKey seal(Entropy entropy, List<byte[]> pages) {
      reached.forEach(
          (branch, child) -> {
            PageKey old = page.children().put(branch, child.seal(entropy, pages));
            if (old != null) {
              old.wipe();
            }
          });
      byte[] key = entropy.bytes(Crypto.KEY_BYTES);
      byte[] bytes = page.encrypt(key);
      pages.add(bytes);
      return new PageKey(PageId.of(bytes), key);
    }

    void wipe() {
      page.wipe();
      reached.values().forEach(Branch::wipe);
    }
  }
}
