package io.shredlog.sealing.block;

import io.shredlog.records.BadBatchException;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BlockBatch;
import io.shredlog.records.Bytes;
import io.shredlog.records.Cursor;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.cipher.Gcm;
import io.shredlog.sealing.ids.PersonHasher;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives back the sealed events of a templated block, with no key and no decryption. It reads one
 * block once, and throws {@link BadBatchException} at one that it can't.
 */
public final class BlockReader {
  private static final int MOST_BYTES_KEPT = 1 << 20;
  private static final ThreadLocal<Bytes> COLUMNS = ThreadLocal.withInitial(Bytes::new);

  /** An event's place. */
  public record Stamp(long offset, long timestamp) {}

  private final byte[] block;
  private final Cursor cursor = new Cursor();
  private final int largestBody;
  private final byte[][] prefixes;
  private final SectionReader[] sections;
  private final SectionReader spine;
  private final Nonce nonce = new Nonce();
  private boolean isAnyWanted;

  // The event that the spine has reached.
  private int left;
  private SectionReader section;
  private int envelopes;
  private long offset;
  private long timestamp;

  /** For a block in a heap buffer, whose checksum has been checked, and the types wanted of it. */
  public BlockReader(ByteBuffer batch, Predicate<String> types) {
    block = batch.array();
    int start = batch.arrayOffset() + batch.position();
    cursor.reset(block, start + BatchHeader.SIZE, start + BatchHeader.size(batch));
    cursor.varint(BlockWriter.VERSION, BlockWriter.VERSION);
    largestBody = cursor.varint(0, EventBatch.WINDOW_BYTES);
    prefixes = new byte[cursor.varint(0, KeyIdMatcher.MOST_PREFIXES)][];
    for (int prefix = 0; prefix < prefixes.length; prefix++) {
      int length = cursor.varint(0, cursor.remaining());
      int at = cursor.skip(length);
      prefixes[prefix] = Arrays.copyOfRange(block, at, at + length);
    }
    sections = new SectionReader[cursor.varint(2, cursor.remaining())];
    for (int n = 0; n < sections.length; n++) {
      int length = cursor.varint(0, cursor.remaining());
      int at = cursor.skip(length);
      boolean wanted = n > 0 && types.test(new String(block, at, length, StandardCharsets.UTF_8));
      sections[n] = new SectionReader(block, at, length, wanted);
      isAnyWanted |= wanted;
    }
    spine = sections[0];
    section = spine;
    left = BatchHeader.count(batch);
    offset = BatchHeader.baseOffset(batch) - 1;
  }

  /** Appends the wanted events from one offset up to another. */
  public void read(PersonHasher hasher, long from, long to, EventBatch into) {
    if (!isAnyWanted) {
      return;
    }
    var assembler = new EventAssembler(hasher, prefixes, unpack(), block);
    try {
      while (next() && offset < to) {
        if (section.wanted) {
          Bytes body = into.beginEvent();
          body.reserve(largestBody + LongAccess.SLACK);
          int start = body.size();
          int ciphertext = assembler.assemble(section, envelopes, nonce, body);
          if (offset >= from) {
            into.endEvent(offset, timestamp);
            into.markOpaqueTail(ciphertext);
            assembler.keyIds.writeIfMany(into.bytes());
          } else {
            body.setSize(start);
            assembler.keyIds.forget();
          }
        }
      }
      assembler.keyIds.write(into.bytes());
    } catch (IndexOutOfBoundsException _) {
      throw BadBatchException.corrupt("an event is larger than its block says");
    }
  }

  /** The first event from an offset on whose timestamp passes a test, if there is one. */
  public @Nullable Stamp firstAt(LongPredicate time, long from) {
    unpack();
    while (next()) {
      if (offset >= from && time.test(timestamp)) {
        return new Stamp(offset, timestamp);
      }
    }
    return null;
  }

  /** Decompresses the columns into this thread's buffer, and points each section at its own. */
  private byte[] unpack() {
    int[] sizes = new int[Column.ALL.size() * sections.length];
    int compressed = Column.OPAQUE.ordinal() * sections.length;
    long total = 0;
    for (int n = 0; n < sizes.length; n++) {
      sizes[n] = cursor.varint(0, EventBatch.DEFAULT_LIMIT_BYTES);
      total += n < compressed ? sizes[n] : 0;
    }
    if (total > EventBatch.DEFAULT_LIMIT_BYTES) {
      throw BadBatchException.corrupt("its columns are too large");
    }
    Bytes columns = total > MOST_BYTES_KEPT ? new Bytes(0) : COLUMNS.get();
    columns.clear();
    columns.reserve((int) total + LongAccess.SLACK);
    int length = cursor.varint(0, cursor.remaining());
    BlockBatch.decompress(
        ByteBuffer.wrap(block, cursor.skip(length), length), columns, (int) total);
    for (int n = 0, at = 0; n < sizes.length; at += sizes[n++]) {
      Cursor column = sections[n % sections.length].column(Column.ALL.get(n / sections.length));
      if (n < compressed) {
        column.reset(columns.array(), at, at + sizes[n]);
      } else {
        column.reset(block, cursor.skip(sizes[n]), cursor.position());
      }
    }
    return columns.array();
  }

  private boolean next() {
    if (left-- == 0) {
      return false;
    }
    nonce.advance(envelopes);
    int mark = spine.order.varint(0, ((sections.length - 1) << BlockWriter.MARK_BITS) - 1);
    section = sections[1 + (mark >> BlockWriter.MARK_BITS)];
    envelopes = spine.order.varint(0, largestBody);
    offset += 1 + ((mark & BlockWriter.AFTER_GAP) == 0 ? 0 : spine.sizes.varlong());
    timestamp += spine.sizes.varlong();
    if ((mark & BlockWriter.NEW_NONCE) != 0) {
      nonce.read(block, spine.opaque.skip(Gcm.NONCE_SIZE));
    }
    return true;
  }
}
