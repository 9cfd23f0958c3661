package io.shredlog.backup;

import io.shredlog.backup.api.BackupRoutes.Place;
import io.shredlog.backup.api.Manifest;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.server.ChunkCipher;
import io.shredlog.env.Refusal;
import io.shredlog.env.Sha256;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Thief;
import io.shredlog.keeper.keyring.Address;
import io.shredlog.records.BadBatchException;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BlockBatch;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.UnopenableException;
import io.shredlog.sealing.block.BlockReader;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonHasher;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Someone with files and the product's own decryption code, who heeds no erasure entry, lease or
 * index. It takes every event that it can find, and tries whatever follows the event's key id
 * anywhere against every leaf that it can derive.
 */
final class Burglar {
  private static final byte KAFKA_VERSION = 2;
  private static final int SHARDS = 3;
  private static final int EPOCHS = 3;
  private static final int SLOTS = 32;
  private static final int MOST_IN_ENTRY = 8;

  private final SimWorld world;
  private final PersonHasher hasher;
  private final Thief thief = new Thief();
  private final List<byte[]> files = new ArrayList<>();
  private final List<MemoryStore> backups = new ArrayList<>();

  /** It is given the hash key, without which a block's key ids could not even be read. */
  Burglar(Site site) {
    this.world = site.world;
    this.hasher = site.hasher();
  }

  /** Takes every byte of every machine as it is now, the keepers' shares included. */
  Burglar everyDisk() {
    for (var machine : world.machines()) {
      Map<String, byte[]> disk = machine.disk().copy().contents();
      thief.take(disk);
      files.addAll(disk.values());
    }
    return this;
  }

  /** Takes every byte outside {@code never-back-up}, as it is now. */
  Burglar everyDiskButTheShares() {
    for (var machine : world.machines()) {
      Map<String, byte[]> disk = machine.disk().copy().contents();
      thief.takeBackup(disk);
      disk.forEach(
          (path, bytes) -> {
            if (!path.contains("never-back-up")) {
              files.add(bytes);
            }
          });
    }
    return this;
  }

  /** Takes only the keepers' disks. */
  Burglar keepers(Site site) {
    site.cluster.ids().stream()
        .filter(node -> !site.logNodes().contains(node))
        .forEach(node -> thief.take(world.machine(node).disk().copy().contents()));
    return this;
  }

  Burglar backup(MemoryStore store) {
    backups.add(store);
    files.addAll(store.objects.values());
    return this;
  }

  /** The names that it can read. */
  SortedSet<String> opens() {
    var sources = new ArrayList<>(files);
    backups.forEach(store -> sources.addAll(decrypted(store)));
    Set<Event> events = new LinkedHashSet<>();
    sources.forEach(file -> events.addAll(eventsIn(file)));
    var names = new TreeSet<String>();
    for (Event event : events) {
      if (event.headers().stream().anyMatch(header -> header.name().equals("shredlog-sealed"))) {
        open(event, names);
      } else {
        names.add(Site.nameIn(event));
      }
    }
    names.remove("null");
    return names;
  }

  private void open(Event event, Set<String> names) {
    var keys = new KeyBatch();
    var opening = new Opening();
    opening.collect(EventBatch.of(List.of(event)), keys);
    if (keys.size() == 0) {
      return;
    }
    KeyId id = keys.id(0);
    List<byte[]> leaves = leaves(Identity.shardOf(id.hi(), SHARDS));
    leaves.add(new byte[KeyBatch.KEY_SIZE]);
    for (ByteBuffer wrapped : following(id)) {
      for (byte[] leaf : leaves) {
        byte[] key = leaf.clone();
        for (int i = 0; i < key.length; i++) {
          key[i] ^= wrapped.get(i);
        }
        keys.setLive(0, key, 0);
        try {
          var opened = new EventBatch();
          opening.open(true, opened);
          names.add(Site.nameIn(opened.event(0)));
          return;
        } catch (UnopenableException _) {
          // The next guess.
        }
      }
    }
  }

  /**
   * The 32 bytes right after the id, or after its slot, as in a row; and what a seed before it
   * would give, as in a log.
   */
  private Set<ByteBuffer> following(KeyId id) {
    Set<ByteBuffer> found = new LinkedHashSet<>();
    for (byte[] file : files) {
      var bytes = ByteBuffer.wrap(file);
      for (int at = 0; at + KeyId.SIZE <= file.length; at++) {
        if (bytes.getLong(at) == id.hi() && bytes.getLong(at + 8) == id.lo()) {
          found.add(ByteBuffer.wrap(Arrays.copyOfRange(file, at + 16, at + 48)));
          found.add(
              ByteBuffer.wrap(Arrays.copyOfRange(file, Math.min(at + 24, file.length), at + 56)));
          for (int seed = at - 32;
              seed >= Math.max(0, at - 32 - MOST_IN_ENTRY * KeyId.SIZE);
              seed -= KeyId.SIZE) {
            var digest = Sha256.create();
            digest.update(file, seed, 32);
            digest.update(file, at, KeyId.SIZE);
            found.add(ByteBuffer.wrap(digest.digest()));
          }
        }
      }
    }
    return found;
  }

  private List<byte[]> leaves(int branch) {
    return new ArrayList<>(
        LongStream.range(0, EPOCHS * SLOTS)
            .mapToObj(n -> thief.leaf(branch, n / SLOTS * Identity.SLOTS_PER_EPOCH + n % SLOTS))
            .filter(Objects::nonNull)
            .toList());
  }

  private List<byte[]> decrypted(MemoryStore store) {
    var repository = new Repository(store);
    List<byte[]> secrets = leaves(Address.SECRETS);
    var chunks = new ArrayList<byte[]>();
    for (String id : repository.ids()) {
      Manifest manifest = repository.manifest(id).manifest();
      var place = new Place(id, manifest.outline().streams().getFirst(), 0);
      for (Manifest.Chunk chunk : manifest.eventsOf(place).chunks()) {
        var events = repository.events(chunk);
        for (byte[] secret : secrets) {
          try {
            chunks.add(ChunkCipher.decrypt(secret, place, events));
          } catch (Refusal _) {
            // The next guess.
          }
        }
      }
    }
    return chunks;
  }

  private List<Event> eventsIn(byte[] file) {
    var events = new EventBatch();
    for (int at = 0; at + BatchHeader.SIZE <= file.length; at++) {
      if (file[at] == 0 && file[at + 16] == KAFKA_VERSION) {
        try {
          var batch = ByteBuffer.wrap(file, at, file.length - at);
          BatchHeader.check(batch);
          if (BlockBatch.isBlock(batch)) {
            new BlockReader(batch, _ -> true).read(hasher, 0, Long.MAX_VALUE, events);
          } else {
            events.read(batch);
          }
        } catch (BadBatchException _) {
          // Not a batch after all.
        }
      }
    }
    return events.events();
  }
}
