package io.shredlog.policytools.survey;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * One event, with a keyed hash in place of each value, so that fields can be compared with each
 * other away from the node that holds them.
 *
 * @param tickets the hashes by which it may be sampled: one of its own, then one for each likely id
 * @param cells three ints for each value: its {@link #place}, {@link #elements} and {@link #hash}
 */
public record Row(int partition, long offset, int[] tickets, byte[] cells) {
  /** The places from which all others are reached by {@link #below}. */
  public static final int KEY = 1;

  public static final int HEADERS = 2;
  public static final int VALUE = 3;

  /** The step from a policy's id to the plainer id that it holds, where it holds one. */
  public static final String CORE = "\0core";

  /** The step from a policy's id to its sort, such as a number or a UUID. */
  public static final String SORT = "\0sort";

  /** The step from an id or a contact to what its spellings share, where that is another text. */
  public static final String PLAIN = "\0plain";

  /** The steps from a made-up id to what it is without its last letter, its last two, and so on. */
  public static final List<String> SHORTER = List.of("\0-1", "\0-2", "\0-3", "\0-4");

  /** The place of the event's timestamp, whose halves stand for the elements and the hash. */
  static final int TIME = 4;

  static final int CELL_BYTES = 3 * Integer.BYTES;

  /**
   * The place one step down: a member's name, or one of {@link FieldSummary}'s three other steps.
   */
  public static int below(int place, String step) {
    return Integer.rotateLeft(place * 0x9E3779B1, 13) + step.hashCode();
  }

  /** Keeps the positions in the outermost lists, and drops those in the lists inside them. */
  public static int outermost(int elements, int lists) {
    return lists >= Integer.BYTES ? elements : elements & ((1 << (Byte.SIZE * lists)) - 1);
  }

  public int size() {
    return cells.length / CELL_BYTES;
  }

  public int place(int cell) {
    return part(cell, 0);
  }

  /** Its position in each list or map on the way: a byte each, the outermost lowest. */
  public int elements(int cell) {
    return part(cell, 1);
  }

  public int hash(int cell) {
    return part(cell, 2);
  }

  /** The event's timestamp, which only a survey under a policy gives, or else 0. */
  public long timestamp() {
    int last = size() - 1;
    return last < 0 || place(last) != TIME
        ? 0
        : ByteBuffer.wrap(cells).getLong(last * CELL_BYTES + Integer.BYTES);
  }

  private int part(int cell, int part) {
    return ByteBuffer.wrap(cells).getInt(cell * CELL_BYTES + part * Integer.BYTES);
  }
}
