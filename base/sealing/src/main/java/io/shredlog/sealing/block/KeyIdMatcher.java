package io.shredlog.sealing.block;

import io.shredlog.sealing.ids.IdHasher;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonHasher;
import java.util.Arrays;
import java.util.List;

/**
 * Finds which of an event's clear scalars each of its key ids is the hash of, so that the id need
 * not be stored. It learns which pieces come before ids, and checks every guess by hashing.
 */
final class KeyIdMatcher {
  static final int MOST_PREFIXES = Integer.SIZE;

  private static final int MOST_ID_BYTES = 256;

  /** A piece's scalar may be the id of someone who has no envelope, so it gets a few chances. */
  private static final int MOST_TRIALS = 6;

  /** How far one key id is looked for. Envelopes come in much the same order as their ids. */
  private static final int REACH = 32;

  private final IdHasher hash = new IdHasher();
  private final PersonHasher hasher;
  private final byte[][] prefixes;
  private final Directory directory;
  private final ValueCutter cutter;
  private final Scalars scalars;

  // Three longs a guess: its hash, and its scalar above its prefix.
  private long[] guesses = new long[48];
  private int guessCount;

  // For each key id, the third long of its guess, or -1.
  private long[] found = new long[8];

  KeyIdMatcher(
      PersonHasher hasher, List<byte[]> prefixes, Directory directory, ValueCutter cutter) {
    this.hasher = hasher;
    this.prefixes = prefixes.toArray(byte[][]::new);
    this.directory = directory;
    this.cutter = cutter;
    this.scalars = cutter.scalars;
  }

  /** Writes the envelopes of the event that was just cut, all but their ciphertexts. */
  void write(byte[] bytes, Section section) {
    if (!match(bytes, section) && learn(bytes, section)) {
      match(bytes, section);
    }
    int key = 0;
    int lastScalar = 0;
    for (int envelope = 0; envelope < directory.envelopes; envelope++) {
      int keys = directory.envelopeSizes[2 * envelope + 1];
      section.sizes.putVarint(directory.envelopeSizes[2 * envelope]);
      section.owners.putVarint(keys);
      for (int end = key + keys; key < end; key++) {
        int id = directory.keyIds[key];
        if (found[key] < 0) {
          section.owners.putVarint(0);
          section.opaque.put(bytes, id, KeyId.SIZE);
        } else {
          int scalar = (int) (found[key] >>> Integer.SIZE);
          section.owners.putVarint(1 + 2L * (int) found[key] + (bytes[id + KeyId.SIZE - 1] & 1));
          section.owners.putVarint(scalar - (long) lastScalar);
          lastScalar = scalar;
        }
      }
    }
  }

  /** Returns whether every key id was found. */
  private boolean match(byte[] bytes, Section section) {
    guess(bytes, section);
    if (found.length < directory.keyCount) {
      found = new long[2 * directory.keyCount];
    }
    boolean all = true;
    int next = 0;
    for (int key = 0; key < directory.keyCount; key++) {
      found[key] = -1;
      for (int tries = Math.min(REACH, guessCount), at = next; tries > 0; tries--, at++) {
        at = at == guessCount ? 0 : at;
        if (isKey(bytes, key, guesses[3 * at], guesses[3 * at + 1])) {
          found[key] = guesses[3 * at + 2];
          next = at + 1;
          break;
        }
      }
      all &= found[key] >= 0;
    }
    return all;
  }

  private void guess(byte[] bytes, Section section) {
    guessCount = 0;
    for (int scalar = 0; scalar < scalars.count(); scalar++) {
      for (int left = cutter.before(scalar, section).idPrefixes; left != 0; left &= left - 1) {
        int prefix = Integer.numberOfTrailingZeros(left);
        if (hash(bytes, scalar, prefix)) {
          if (3 * guessCount == guesses.length) {
            guesses = Arrays.copyOf(guesses, 2 * guesses.length);
          }
          guesses[3 * guessCount] = hash.hi();
          guesses[3 * guessCount + 1] = hash.lo();
          guesses[3 * guessCount++ + 2] = (long) scalar << Integer.SIZE | prefix;
        }
      }
    }
  }

  /** Tries the scalars of pieces that are still new. Returns whether any was a missing id. */
  private boolean learn(byte[] bytes, Section section) {
    boolean learnt = false;
    for (int scalar = 0; scalar < scalars.count(); scalar++) {
      Piece piece = cutter.before(scalar, section);
      if (piece.idTrials < MOST_TRIALS) {
        piece.idTrials++;
        for (int prefix = 0; prefix < prefixes.length; prefix++) {
          if (hash(bytes, scalar, prefix) && isMissing(bytes)) {
            piece.idPrefixes |= 1 << prefix;
            learnt = true;
          }
        }
      }
    }
    return learnt;
  }

  private boolean isMissing(byte[] bytes) {
    for (int key = 0; key < Math.min(directory.keyCount, REACH); key++) {
      if (found[key] < 0 && isKey(bytes, key, hash.hi(), hash.lo())) {
        return true;
      }
    }
    return false;
  }

  private boolean hash(byte[] bytes, int scalar, int prefix) {
    int length = scalars.length(scalar);
    if (length <= 0 || length > MOST_ID_BYTES) {
      return false;
    }
    scalars.hash(scalar, bytes, 0, prefixes[prefix], hasher, hash);
    return true;
  }

  /** The last bit says whether letter case is ignored, and is stored. */
  private boolean isKey(byte[] bytes, int key, long hi, long lo) {
    int id = directory.keyIds[key];
    return LongAccess.getBigEndian(bytes, id) == hi
        && (LongAccess.getBigEndian(bytes, id + Long.BYTES) & ~1L) == lo;
  }
}
