package io.shredlog.scenarios.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimMachine;
import io.shredlog.records.BadBatchException;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BlockBatch;
import io.shredlog.records.EventBatch;
import io.shredlog.scenarios.system.Orders.Secret;
import io.shredlog.sealing.block.BlockReader;
import io.shredlog.sealing.ids.PersonHasher;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;

/**
 * Finds personal values on a disk: in the clear, or in Kafka batches that lie anywhere in a file.
 * It knows no file's format. What it found in a file or batch is kept for as long as that is
 * unchanged, since disks are searched far more often than most files are written.
 */
final class Sightings {
  private static final int LENGTH_AT = 8;
  private static final int MAGIC_AT = 16;
  private static final char MAGIC = 2;

  /** Only a block's key ids come out wrong. */
  private static final PersonHasher ANY_HASHER = new PersonHasher(new byte[16]);

  private record Searched(String file, List<Secret> secrets) {}

  private final EventBatch scratch = new EventBatch();
  private final Map<NodeId, Map<String, Searched>> files = new HashMap<>();
  private final Map<String, List<Secret>> batches = new HashMap<>();

  /** Visits each value with its file's path. */
  void forEach(SimMachine machine, BiConsumer<String, Secret> visitor) {
    Map<String, Searched> known = files.computeIfAbsent(machine.id(), _ -> new HashMap<>());
    machine
        .disk()
        .forEachText(
            "",
            (path, file) -> {
              Searched searched = known.get(path);
              if (searched == null || !searched.file().equals(file)) {
                searched = new Searched(file, inFile(file));
                known.put(path, searched);
              }
              searched.secrets().forEach(secret -> visitor.accept(path, secret));
            });
  }

  List<Secret> inFile(String file) {
    List<Secret> secrets = inText(file);
    for (int magic = file.indexOf(MAGIC, MAGIC_AT);
        magic >= 0;
        magic = file.indexOf(MAGIC, magic + 1)) {
      int at = magic - MAGIC_AT;
      long size = LENGTH_AT + Integer.BYTES + (long) intAt(file, at + LENGTH_AT);
      // Only the first byte of an offset is surely 0, since they skip at a recovery.
      if (size >= BatchHeader.SIZE && at + size <= file.length() && file.charAt(at) == 0) {
        secrets.addAll(batches.computeIfAbsent(file.substring(at, at + (int) size), this::inBatch));
      }
    }
    return secrets;
  }

  private List<Secret> inBatch(String batch) {
    try {
      var bytes = ByteBuffer.wrap(batch.getBytes(ISO_8859_1));
      BatchHeader.check(bytes);
      EventBatch events = scratch.clear();
      if (BlockBatch.isBlock(bytes)) {
        new BlockReader(bytes, _ -> true).read(ANY_HASHER, 0, Long.MAX_VALUE, events);
      } else {
        events.read(bytes);
      }
      return inText(new String(events.bytes(), 0, events.sizeBytes(), ISO_8859_1));
    } catch (BadBatchException _) {
      return List.of(); // It only looked like one.
    }
  }

  static List<Secret> inText(String text) {
    var secrets = new ArrayList<Secret>();
    Matcher found = Orders.SECRET.matcher(text);
    for (int at = text.indexOf(Orders.SECRET_START);
        at >= 0;
        at = text.indexOf(Orders.SECRET_START, at + 1)) {
      if (found.region(at, text.length()).lookingAt()) {
        var secret =
            new Secret(
                Integer.parseInt(found.group(1)),
                Integer.parseInt(found.group(2)),
                Orders.Field.valueOf(found.group(3)));
        // Damage might make a value read as someone else's.
        if (Orders.secretsOf(secret.event()).contains(secret)) {
          secrets.add(secret);
        }
      }
    }
    return secrets;
  }

  private static int intAt(String text, int at) {
    return (text.charAt(at) << 24)
        | (text.charAt(at + 1) << 16)
        | (text.charAt(at + 2) << 8)
        | text.charAt(at + 3);
  }
}
