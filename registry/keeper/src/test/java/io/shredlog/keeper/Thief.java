package io.shredlog.keeper;

import io.shredlog.env.StoredFormat;
import io.shredlog.keeper.custody.ShareFile;
import io.shredlog.keeper.keyring.Address;
import io.shredlog.keeper.keyring.Cover;
import io.shredlog.keeper.keyring.Keyring;
import io.shredlog.keeper.keyring.PageId;
import io.shredlog.keeper.keyring.PageKey;
import io.shredlog.keeper.keyring.PageStore;
import io.shredlog.keeper.keyring.Share;
import io.shredlog.keeper.ledger.Root;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Someone who has files from keepers' disks and heeds neither the ledger nor any erasure entry. It
 * opens every root and candidate of which it has enough shares, with every page that it has seen.
 */
public final class Thief {
  private final Map<PageId, byte[]> pages = new HashMap<>();
  private final Map<Root, Map<Integer, Share>> shares = new LinkedHashMap<>();

  private UnaryOperator<byte[]> unwrap = _ -> new byte[32];

  /** From now on it can also ask the keepers' KMS, which throws if it lacks the key. */
  public Thief whoCanUnwrap(UnaryOperator<byte[]> kms) {
    unwrap = kms;
    return this;
  }

  /** Takes every file of a disk, by path. */
  public Thief take(Map<String, byte[]> files) {
    takeBackup(files);
    files.forEach(
        (path, bytes) -> {
          if (path.startsWith(ShareFile.FOLDER)) {
            takeShares(bytes);
          }
        });
    return this;
  }

  /** Takes what a backup may hold: all but the shares. */
  public Thief takeBackup(Map<String, byte[]> files) {
    files.forEach(
        (path, bytes) -> {
          if (path.startsWith(PageStore.FOLDER + "/")) {
            takePages(ByteBuffer.wrap(bytes));
          }
        });
    return this;
  }

  /** The roots that it can open. */
  public List<Root> roots() {
    return shares.keySet().stream().filter(r -> shares.get(r).size() >= r.threshold()).toList();
  }

  /** A slot's leaf, if any root that it can open still reaches it; otherwise null. */
  public byte[] leaf(int shard, long slot) {
    for (Root root : roots()) {
      byte[] leaf = leaf(root, shard, slot);
      if (leaf != null) {
        return leaf;
      }
    }
    return null;
  }

  /** A slot's leaf under one root; null if it is punctured, or a page on the way is lacking. */
  public byte[] leaf(Root root, int shard, long slot) {
    byte[] secret = Share.combine(new ArrayList<>(shares.get(root).values()));
    try (var keyring = Keyring.open(this::page, new PageKey(root.top(), secret))) {
      return derive(keyring, Address.leafOf(shard, slot));
    } catch (PageLacking e) {
      return null;
    }
  }

  // Unlike the product, it uses a seed at any level, even where a page below says otherwise.
  private static byte[] derive(Keyring keyring, long leaf) {
    byte[] seed = null;
    for (Address at = Address.TOP; at.level() >= 0; at = at.child(at.branchTo(leaf))) {
      Cover cover =
          seed != null
              ? Cover.below(seed)
              : Cover.read(ByteBuffer.wrap(keyring.export(at).cover()));
      seed = cover.take(at.branchTo(leaf));
    }
    return seed;
  }

  private static final class PageLacking extends RuntimeException {}

  private byte[] page(PageId id) {
    if (!pages.containsKey(id)) {
      throw new PageLacking();
    }
    return pages.get(id);
  }

  private void takeShares(byte[] file) {
    ShareFile.Contents contents;
    try {
      byte[] clear = inTheClear(file);
      if (clear == null) {
        return;
      }
      contents = ShareFile.FORMAT.decode("a stolen file", clear);
    } catch (StoredFormat.DamagedException halfWritten) {
      return;
    }
    for (ShareFile.Held held : contents.held()) {
      shares.computeIfAbsent(held.root(), _ -> new TreeMap<>()).put(held.share().x(), held.share());
    }
  }

  /** Null if the file is wrapped, and the thief lacks its key. */
  private byte[] inTheClear(byte[] file) {
    var locked = ShareFile.locked(file).orElse(null);
    if (locked == null) {
      return file;
    }
    try {
      return locked.open(unwrap.apply(locked.keys().getFirst().bytes()));
    } catch (IllegalArgumentException refusedOrWrongKey) {
      return null;
    }
  }

  private void takePages(ByteBuffer pack) {
    while (pack.remaining() > Integer.BYTES + PageId.BYTES) {
      int length = pack.getInt();
      pack.position(pack.position() + PageId.BYTES);
      if (length <= 0 || length > pack.remaining()) {
        return;
      }
      byte[] page = new byte[length];
      pack.get(page);
      pages.put(PageId.of(page), page);
    }
  }
}
