package io.shredlog.cluster;

import io.shredlog.env.Refusal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * How a stream is compacted, as its {@linkplain StreamInfo#topicSettings settings} say under
 * Kafka's names and with Kafka's defaults.
 *
 * @param tombstoneMillis how long a tombstone stays after the first pass that covers it
 * @param dirtyRatio a pass is due once this share of a partition's bytes has had none
 * @param leastLagMillis no pass covers a younger event
 * @param mostLagMillis a pass is due once an event is this old and has had none
 * @param fileMillis after this long, the newest file counts as closed
 */
public record Cleanup(
    long tombstoneMillis,
    double dirtyRatio,
    long leastLagMillis,
    long mostLagMillis,
    long fileMillis) {
  public static final String POLICY = "cleanup.policy";
  public static final String COMPACT = "compact";
  public static final String DELETE = "delete";
  public static final String BOTH = COMPACT + "," + DELETE;
  private static final String TOMBSTONE_TIME = "delete.retention.ms";

  private static final String DIRTY_RATIO = "min.cleanable.dirty.ratio";
  private static final String LEAST_LAG = "min.compaction.lag.ms";
  private static final String MOST_LAG = "max.compaction.lag.ms";
  private static final String FILE_TIME = "segment.ms";

  /** Every setting that it reads. */
  public static final Map<String, String> DEFAULTS =
      Map.of(
          POLICY,
          DELETE,
          TOMBSTONE_TIME,
          "86400000",
          DIRTY_RATIO,
          "0.5",
          LEAST_LAG,
          "0",
          MOST_LAG,
          Long.toString(Long.MAX_VALUE),
          FILE_TIME,
          "604800000");

  /** Whether only the last record of each key need be kept. */
  public static boolean compacts(Map<String, String> settings) {
    String policy = settings.get(POLICY);
    return policy != null && policy.contains(COMPACT);
  }

  /** Whether the limits of retention apply. */
  public static boolean deletes(Map<String, String> settings) {
    return !compacts(settings) || valueOf(settings, POLICY).contains(DELETE);
  }

  /** Refuses settings that can't work. */
  public static Cleanup of(Map<String, String> settings) {
    if (!valueOf(settings, POLICY).matches("(compact|delete)( *, *(compact|delete))?")) {
      throw Refusal.invalid(POLICY + " must be compact, delete or compact,delete.");
    }
    var cleanup =
        new Cleanup(
            millis(settings, TOMBSTONE_TIME),
            ratio(settings),
            millis(settings, LEAST_LAG),
            millis(settings, MOST_LAG),
            millis(settings, FILE_TIME));
    if (cleanup.leastLagMillis > cleanup.mostLagMillis) {
      throw Refusal.invalid(LEAST_LAG + " can't be more than " + MOST_LAG + ".");
    }
    return cleanup;
  }

  /** The first settings, with each of their times raised to the others', if both compact. */
  public static Map<String, String> keepingAsLongAs(
      Map<String, String> settings, Map<String, String> others) {
    var raised = new TreeMap<>(settings);
    if (works(settings) && works(others)) {
      for (String time : List.of(TOMBSTONE_TIME, LEAST_LAG, MOST_LAG)) {
        if (millis(others, time) >= millis(settings, time)) {
          raised.compute(time, (_, _) -> others.get(time));
        }
      }
    }
    return raised;
  }

  /** Release 0.3.0 stored any settings unread. */
  private static boolean works(Map<String, String> settings) {
    try {
      of(settings);
      return compacts(settings);
    } catch (Refusal _) {
      return false;
    }
  }

  private static String valueOf(Map<String, String> settings, String name) {
    return Objects.requireNonNull(settings.getOrDefault(name, DEFAULTS.get(name)));
  }

  private static long millis(Map<String, String> settings, String name) {
    return number(settings, name, Long::valueOf, Long.MAX_VALUE, "a number of milliseconds");
  }

  private static double ratio(Map<String, String> settings) {
    return number(settings, DIRTY_RATIO, Double::valueOf, 1, "from 0 to 1");
  }

  private static <N extends Number> N number(
      Map<String, String> settings,
      String name,
      Function<String, N> parse,
      long most,
      String wanted) {
    try {
      N number = parse.apply(valueOf(settings, name));
      if (number.doubleValue() >= 0 && number.doubleValue() <= most) {
        return number;
      }
    } catch (NumberFormatException _) {
      // It is refused like one that is out of range.
    }
    throw Refusal.invalid(name + " must be " + wanted + ".");
  }
}
