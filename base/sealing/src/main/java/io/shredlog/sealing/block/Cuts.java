package io.shredlog.sealing.block;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a sealer knows of where the parts of some of a batch's events lie, which spares a {@link
 * BlockWriter} parsing them and hashing their ids. Reusable, and used by one thread at a time.
 */
public final class Cuts {
  private static final int HEADER_PLACES = 5;

  private @Nullable Stencil[] stencils = new Stencil[16];
  private int[] starts = new int[16];
  private int events;

  /** For each event, its header's places, its envelopes' lengths, and then its scalars'. */
  int[] numbers = new int[256];

  private int used;
  private int count;

  /** Forgets every event. */
  public void clear() {
    Arrays.fill(stencils, 0, events, null);
    events = 0;
    used = 0;
    count = 0;
  }

  /** How many events it has. */
  public int count() {
    return count;
  }

  /** Starts on an event, which follows all so far. */
  public void begin(int event, Stencil stencil) {
    if (event >= stencils.length) {
      stencils = Arrays.copyOf(stencils, 2 * event);
      starts = Arrays.copyOf(starts, 2 * event);
    }
    int needed = used + HEADER_PLACES + stencil.owners().length + stencil.gaps().length;
    if (needed > numbers.length) {
      numbers = Arrays.copyOf(numbers, 2 * needed);
    }
    stencils[event] = stencil;
    starts[event] = used;
    events = event + 1;
    count++;
  }

  /** Gives the places of the nonce, and of the list of holes, in which the value's are a run. */
  public void addHeader(int nonce, int holes, int valueHoles, int afterValueHoles, int afterHoles) {
    numbers[used++] = nonce;
    numbers[used++] = holes;
    numbers[used++] = valueHoles;
    numbers[used++] = afterValueHoles;
    numbers[used++] = afterHoles;
  }

  /** Gives the length of the next envelope or, after the last, of the next scalar. */
  public void addLength(int bytes) {
    numbers[used++] = bytes;
  }

  @Nullable Stencil stencil(int event) {
    return event < events ? stencils[event] : null;
  }

  /** Where the event's lengths start in the numbers. */
  int lengths(int event) {
    return starts[event] + HEADER_PLACES;
  }

  void copyHeader(int event, Directory to) {
    int at = starts[event];
    to.nonceStart = numbers[at++];
    to.leadingStart = numbers[at++];
    to.leadingEnd = numbers[at++];
    to.trailingStart = numbers[at++];
    to.notesStart = numbers[at];
    to.ciphertextStart = numbers[at];
  }
}
