package io.shredlog.cluster.marks;

import java.util.Comparator;

/**
 * Some values are stored under one of a person's keys, and the policy gives them to another.
 *
 * @param from a purpose, or {@link #OWN}
 * @param to likewise
 */
public record KeyMove(String from, String to) implements Comparable<KeyMove> {
  /** The person's own key. */
  public static final String OWN = "";

  private static final Comparator<KeyMove> ORDER =
      Comparator.comparing(KeyMove::from).thenComparing(KeyMove::to);

  @Override
  public int compareTo(KeyMove other) {
    return ORDER.compare(this, other);
  }
}
