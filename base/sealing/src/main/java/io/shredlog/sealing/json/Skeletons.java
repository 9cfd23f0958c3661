package io.shredlog.sealing.json;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Remembers something about each of a few skeletons. A <em>skeleton</em> is a valid document's
 * bytes with its scalars cut out, and most of a stream's events share a handful. Bytes that are a
 * known skeleton with valid scalars in the gaps are a valid document of the same structure, which
 * takes a third of the time to establish that a scan does. Thread-safe.
 */
public final class Skeletons<V> {
  /** A larger document is not worth remembering. */
  public static final int MOST_VALUES = 256;

  private static final int MOST_BONE_BYTES = 16 << 10;
  private static final int BONE_BYTES = 3 * Long.BYTES;

  // Past either limit all is forgotten, so that skeletons which never recur cannot take root.
  private static final int MOST_BONES = 8192;
  private static final int MOST_ALTERNATIVES = 64;

  private static final int THEN_MORE = 0;
  private static final int THEN_SCALAR = 1;
  private static final int THEN_END = 2;

  /**
   * A few fixed bytes, and what follows them: a node of the tree of all skeletons. A whole bone is
   * always followed by more, so at most one of some alternatives fits, and none need be gone back
   * to.
   */
  private static final class Bone<V> {
    final long word0;
    final long word1;
    final long word2;
    final long mask0;
    final long mask1;
    final long mask2;
    final int length;
    final int then;
    final @Nullable Bone<V> next;
    final @Nullable V value;

    // Read without the lock: the other fields are final, and a late sight is only a miss.
    @Nullable Bone<V> alternative;

    Bone(byte[] bytes, int start, int length, int then, @Nullable Bone<V> next, @Nullable V value) {
      byte[] padded = Arrays.copyOf(Arrays.copyOfRange(bytes, start, start + length), BONE_BYTES);
      this.word0 = word(padded, 0);
      this.word1 = word(padded, 8);
      this.word2 = word(padded, 16);
      Arrays.fill(padded, 0, length, (byte) -1);
      this.mask0 = word(padded, 0);
      this.mask1 = word(padded, 8);
      this.mask2 = word(padded, 16);
      this.length = length;
      this.then = then;
      this.next = next;
      this.value = value;
    }

    boolean isAt(byte[] bytes, int at) {
      return (((word(bytes, at) & mask0) ^ word0)
              | ((word(bytes, at + 8) & mask1) ^ word1)
              | ((word(bytes, at + 16) & mask2) ^ word2))
          == 0;
    }

    boolean isLike(Bone<V> other) {
      return word0 == other.word0
          && word1 == other.word1
          && word2 == other.word2
          && length == other.length
          && then == other.then;
    }
  }

  /** Where the pieces of a skeleton lie in one document. Reusable, and not thread-safe. */
  public static final class Fit {
    private final JsonLexer lexer = new JsonLexer();

    // The document's start, and then the end of each scalar.
    private final int[] pieces = new int[MOST_VALUES + 1];
    private final int[] scalarStarts = new int[MOST_VALUES + 1];
    private int count;

    /** Cuts up a document that is valid and on the tape. The scalar {@code kept}, if any, stays. */
    public void cut(JsonTape tape, int start, int kept) {
      pieces[0] = start;
      count = 1;
      for (int value = 0; value < tape.count(); value++) {
        if (value != kept && !tape.isContainer(value)) {
          scalarStarts[count] = tape.start(value);
          pieces[count++] = tape.start(value) + tape.length(value);
        }
      }
    }

    /** Names a value's start or end in the document cut, in a way that holds for its skeleton. */
    public int landmark(int position) {
      int found = Arrays.binarySearch(pieces, 0, count, position);
      int piece = found < 0 ? -found - 2 : found;
      return piece << 16 | (position - pieces[piece]);
    }

    /** The landmark at which each scalar of the document cut starts. */
    public int[] gaps() {
      return Arrays.stream(scalarStarts, 1, count).map(this::landmark).toArray();
    }

    /** Keeps where the pieces of the document last found start, which has that many. */
    public void copyTo(int[] kept, int at, int pieceCount) {
      System.arraycopy(pieces, 0, kept, at, pieceCount);
    }

    /** Where a landmark is in the document last found. */
    public int position(int landmark) {
      return pieces[landmark >>> 16] + (landmark & 0xffff);
    }
  }

  private volatile @Nullable Bone<V> first;
  private int bones;

  /** The landmark of the end of the scalar that starts at this one. */
  public static int afterScalar(int landmark) {
    return ((landmark >>> 16) + 1) << 16;
  }

  /** The length of the scalar that starts at a landmark, by a fit that was copied. */
  public static int scalarLength(int[] kept, int at, int landmark) {
    int piece = at + (landmark >>> 16);
    return kept[piece + 1] - kept[piece] - (landmark & 0xffff);
  }

  /** What was put for a document's skeleton, or null. It then sets the fit. */
  public @Nullable V find(byte[] bytes, int start, int length, Fit fit) {
    int end = start + length;
    if (end > bytes.length - BONE_BYTES) {
      return null;
    }
    int[] pieces = fit.pieces;
    int count = 0;
    int at = start;
    pieces[count++] = at;
    for (Bone<V> bone = first; bone != null; ) {
      int after = at + bone.length;
      if (after <= end && bone.isAt(bytes, at)) {
        if (bone.then == THEN_SCALAR) {
          after = fit.lexer.scalar(bytes, after, end);
          if (after != JsonLexer.INVALID) {
            pieces[count++] = after;
            at = after;
            bone = bone.next;
            continue;
          }
        } else if (bone.then == THEN_MORE) {
          at = after;
          bone = bone.next;
          continue;
        } else if (after == end) {
          return bone.value;
        }
      }
      bone = bone.alternative;
    }
    return null;
  }

  /** Remembers the skeleton of the document that the fit has cut, unless it is too long. */
  public synchronized void put(byte[] bytes, int end, Fit fit, V value) {
    Bone<V> chain = null;
    int added = 0;
    for (int piece = fit.count - 1; piece >= 0; piece--) {
      int from = fit.pieces[piece];
      int to = chain == null ? end : fit.scalarStarts[piece + 1];
      added += (to - from) / BONE_BYTES + 1;
      if (added > MOST_BONE_BYTES / BONE_BYTES) {
        return;
      }
      int at = to - (to - from) % BONE_BYTES;
      chain = new Bone<>(bytes, at, to - at, chain == null ? THEN_END : THEN_SCALAR, chain, value);
      while (at > from) {
        at -= BONE_BYTES;
        chain = new Bone<>(bytes, at, BONE_BYTES, THEN_MORE, chain, value);
      }
    }
    if (first == null || !graft(chain) || bones > MOST_BONES) {
      first = chain;
      bones = added;
    }
  }

  /** Joins a chain to the tree where it first differs. False if there is no room there. */
  private boolean graft(@Nullable Bone<V> chain) {
    Bone<V> known = first;
    Bone<V> fresh = chain;
    for (int alternatives = 1; known != null && fresh != null; alternatives++) {
      if (known.isLike(fresh)) {
        known = known.next;
        fresh = fresh.next;
        alternatives = 0;
      } else if (known.alternative == null) {
        known.alternative = fresh;
        for (Bone<V> added = fresh; added != null; added = added.next) {
          bones++;
        }
        return alternatives < MOST_ALTERNATIVES;
      } else {
        known = known.alternative;
      }
    }
    return fresh == null;
  }

  private static long word(byte[] bytes, int at) {
    return (long) Utf8Names.LONG.get(bytes, at);
  }
}
