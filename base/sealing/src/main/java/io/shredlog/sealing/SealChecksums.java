package io.shredlog.sealing;

import io.shredlog.records.BadBatchException;
import io.shredlog.records.Cursor;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.cipher.Gcm;
import io.shredlog.sealing.ids.KeyId;

/**
 * Reads a seal's {@link RecordChecksum}, which ties it to its record with no key. A job may forward
 * the seal with another value, and after an erasure no envelope can show that.
 */
public final class SealChecksums {
  /** What a seal's checksum says of the value and headers that it came with. */
  public enum Verdict {
    ITS_OWN,
    OTHERS,
    HAS_NONE
  }

  private SealChecksums() {}

  public static Verdict of(EventBatch sealed, int event) {
    if (bytesAfterTags(sealed, event) != RecordChecksum.SIZE) {
      return Verdict.HAS_NONE;
    }
    int end = sealed.bodyStart(event) + sealed.bodyLength(event);
    return RecordChecksum.holds(sealed.bytes(), keyEnd(sealed, event), end)
        ? Verdict.ITS_OWN
        : Verdict.OTHERS;
  }

  private static int keyEnd(EventBatch events, int event) {
    return events.keyStart(event) + Math.max(0, events.keyLength(event));
  }

  /** Negative if the event has no envelopes, or they can't be read. */
  private static long bytesAfterTags(EventBatch sealed, int event) {
    if (!Opening.isSealed(sealed, event)) {
      return -1;
    }
    int header = sealed.headerCount(event) - 1;
    int start = sealed.headerValueStart(event, header);
    var seal =
        new Cursor(sealed.bytes(), start + 1, start + sealed.headerValueLength(event, header));
    try {
      seal.skip(count(seal));
      long ciphertexts = 0;
      for (int envelopes = count(seal); envelopes > 0; envelopes--) {
        ciphertexts += (long) count(seal) + Gcm.TAG_SIZE;
        seal.skip(seal.varint(1, seal.remaining() / KeyId.SIZE) * KeyId.SIZE);
      }
      if (ciphertexts == 0) {
        return -1;
      }
      seal.skip(Gcm.NONCE_SIZE);
      for (int holes = count(seal); holes > 0; holes--) {
        seal.varlong();
        seal.varlong();
      }
      if (sealed.bytes()[start] == EnvelopeWriter.BINARY_FORMAT) {
        seal.skip(count(seal));
      }
      return seal.remaining() - ciphertexts;
    } catch (BadBatchException _) {
      return -1;
    }
  }

  private static int count(Cursor seal) {
    return seal.varint(0, seal.remaining());
  }
}
