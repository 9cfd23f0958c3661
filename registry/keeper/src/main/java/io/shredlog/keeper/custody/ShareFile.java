package io.shredlog.keeper.custody;

import io.shredlog.env.Codec;
import io.shredlog.env.Disk;
import io.shredlog.env.DiskFile;
import io.shredlog.env.Refusal;
import io.shredlog.env.Sha256;
import io.shredlog.env.StoredFormat;
import io.shredlog.keeper.custody.FileKey.Locked;
import io.shredlog.keeper.keyring.Crypto;
import io.shredlog.keeper.keyring.PageId;
import io.shredlog.keeper.keyring.Share;
import io.shredlog.keeper.ledger.Root;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A keeper's shares, in the one file that is never backed up. Blocks on the disk. Thread-safe.
 *
 * <p>Invariant: once {@link #settle} has returned for a root, the file holds no other share of that
 * generation or an earlier one, and never will again.
 *
 * <p>With a {@link FileKey}, no share is written in the clear. Only a bad checksum is damage: a
 * file that is intact and can't be opened is never taken for an empty one.
 */
public final class ShareFile {
  public static final String FOLDER = "never-back-up";
  public static final String PATH = FOLDER + "/shares";

  private static final Logger LOG = LoggerFactory.getLogger(ShareFile.class);
  public static final StoredFormat<Contents> FORMAT =
      new StoredFormat<>("SLSH", 1, Codec.cbor(Contents.class));

  /** A share, and the root or candidate that it is of. */
  public record Held(Root root, Share share) {}

  /** The latest root known to be committed, and the shares that it leaves standing. */
  public record Contents(@Nullable Root settled, List<Held> held) {}

  private final Disk disk;
  private Contents contents = new Contents(null, List.of());
  private String digest = "";
  private boolean damaged;
  private @Nullable FileKey key;
  private @Nullable Wrapping wrapping;

  /** With the key that {@link ShareWrappers#unlock} gave. */
  public ShareFile(Disk disk, @Nullable FileKey key) {
    this.disk = disk;
    this.key = key;
    if (disk.exists(PATH + ".tmp")) {
      overwriteAfter(PATH + ".tmp", () -> disk.delete(PATH + ".tmp"));
    }
    try {
      if (disk.exists(PATH)) {
        contents = withBytes(disk, this::decode);
        digest = withBytes(disk, Sha256::hex);
      }
    } catch (StoredFormat.DamagedException e) {
      LOG.error("{} is damaged. The other keepers will give this one a new share.", PATH);
    }
    // The last process may have died before its change was durable, and this one will vouch for it.
    if (disk.exists(PATH)) {
      disk.syncFolder(FOLDER);
    }
  }

  /** The file, if it is wrapped and intact. */
  static Optional<Locked> locked(Disk disk) {
    try {
      return disk.exists(PATH) ? withBytes(disk, ShareFile::locked) : Optional.empty();
    } catch (StoredFormat.DamagedException _) {
      return Optional.empty();
    }
  }

  /** The same, of a file's bytes. Throws if they look wrapped and are damaged. */
  public static Optional<Locked> locked(byte[] file) {
    return StoredFormat.versionOf(file) > FORMAT.version()
        ? Optional.of(FileKey.FORMAT.decode(PATH, file))
        : Optional.empty();
  }

  private Contents decode(byte[] bytes) {
    Locked file = locked(bytes).orElse(null);
    if (file == null) {
      return FORMAT.decode(PATH, bytes);
    }
    if (key == null) {
      throw ShareWrappers.lacking(file);
    }
    wrapping = key.wrapping();
    byte[] clear = key.open(file);
    try {
      return FORMAT.decode(PATH, clear);
    } finally {
      Crypto.wipe(clear);
    }
  }

  public synchronized Contents contents() {
    return contents;
  }

  /** How the file on the disk is wrapped, if it is. */
  public synchronized @Nullable Wrapping wrapping() {
    return wrapping;
  }

  /** Durably puts the file under another key, or under none. */
  synchronized void changeKey(@Nullable FileKey next) {
    FileKey old = key;
    if (old != null || next != null) {
      write(contents, next);
    }
    if (old != null) {
      old.wipe();
    }
  }

  /** Durably keeps a share, unless a later commit has already condemned it. */
  public synchronized void keep(Root root, Share share) {
    if (!survives(root, contents.settled)) {
      throw Refusal.conflict("That root has been replaced.");
    }
    if (!holds(root)) {
      var held = new ArrayList<>(contents.held);
      held.add(new Held(root, share.copy()));
      write(new Contents(contents.settled, held));
    }
  }

  /** Learns that a root is committed, and durably destroys the shares that it condemns. */
  public synchronized void settle(Root committed) {
    if (committed.generation() > settledGeneration()) {
      List<Held> before = contents.held;
      write(
          new Contents(
              committed, before.stream().filter(held -> survives(held.root, committed)).toList()));
      before.stream().filter(held -> !survives(held.root, committed)).forEach(h -> h.share.wipe());
    }
  }

  public synchronized long settledGeneration() {
    return contents.settled == null ? 0 : contents.settled.generation();
  }

  public synchronized boolean holds(Root root) {
    return contents.held.stream().anyMatch(held -> held.root.equals(root));
  }

  /** Reads the file back, and writes it again from memory if it has not kept the shares. */
  synchronized void mend() {
    boolean was = damaged;
    damaged = !contents.held.isEmpty() && !isIntact();
    if (damaged) {
      if (!was) {
        LOG.warn("{} is damaged or gone, and is written again. Check the disk.", PATH);
      }
      write(contents);
    }
  }

  /** Whether a restart would lose the shares, as far as is known. */
  synchronized boolean isDamaged() {
    return damaged;
  }

  // By digest, since decoding would leave copies of the shares in memory.
  private boolean isIntact() {
    try {
      disk.evict(PATH);
      return disk.exists(PATH) && digest.equals(withBytes(disk, Sha256::hex));
    } catch (StoredFormat.DamagedException _) {
      return false;
    }
  }

  private static <T> T withBytes(Disk disk, Function<byte[], T> use) {
    try (DiskFile file = disk.open(PATH)) {
      byte[] bytes = new byte[Math.toIntExact(file.size())];
      try {
        file.readStored(PATH, 0, ByteBuffer.wrap(bytes));
        return use.apply(bytes);
      } finally {
        Crypto.wipe(bytes);
      }
    }
  }

  /** A copy of the share of a root, if there is one. */
  public synchronized @Nullable Share shareOf(Root root) {
    return contents.held.stream()
        .filter(held -> held.root.equals(root))
        .map(held -> held.share.copy())
        .findAny()
        .orElse(null);
  }

  /** The top pages of every root that is, or may yet become, the committed one. */
  synchronized List<PageId> tops() {
    return Stream.concat(
            Stream.ofNullable(contents.settled), contents.held.stream().map(Held::root))
        .map(Root::top)
        .toList();
  }

  // A higher generation always survives: it may be committed already, without our knowing.
  private static boolean survives(Root root, @Nullable Root settled) {
    return settled == null || root.generation() > settled.generation() || root.equals(settled);
  }

  private void write(Contents next) {
    write(next, key);
  }

  private void write(Contents next, @Nullable FileKey nextKey) {
    byte[] clear = FORMAT.encode(next);
    byte[] bytes = nextKey == null ? clear : nextKey.lock(clear);
    overwriteAfter(
        PATH,
        () -> {
          disk.replace(PATH, bytes);
          contents = next;
          key = nextKey;
          wrapping = nextKey == null ? null : nextKey.wrapping();
          digest = Sha256.hex(bytes);
          damaged = false;
        });
    Crypto.wipe(clear);
  }

  // Unlinking leaves a file's blocks on the device, so zeros are written through a handle kept
  // open.
  private void overwriteAfter(String path, Runnable unlink) {
    if (!disk.exists(path)) {
      unlink.run();
      return;
    }
    try (DiskFile old = disk.create(path)) {
      unlink.run();
      old.write(0, ByteBuffer.allocate(Math.toIntExact(old.size())));
      old.sync();
    }
  }
}
