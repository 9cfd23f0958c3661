package io.shredlog.cluster;

import io.shredlog.cluster.access.Right;
import io.shredlog.env.Refusal;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a new stream is when its maker doesn't say, as a Kafka client can't. A rule changes no
 * stream that exists.
 *
 * @param pattern as in a {@link Right}
 * @param contents null if such a stream may not be made
 * @param policy that of a sealed stream
 * @param readers the consumers that the stream is made with, each declared to read it opened
 */
public record StreamRule(
    String pattern,
    StreamInfo.@Nullable Contents contents,
    @Nullable String policy,
    List<String> readers) {
  /** By pattern. */
  public static final Table<StreamRule> TABLE = Table.lasting("stream-rules", StreamRule.class);

  /** The most specific rule for a stream's name: that for the name, or for its longest prefix. */
  public static Optional<StreamRule> covering(Rows rows, String name) {
    return rows.all(TABLE).stream()
        .filter(rule -> Right.matches(rule.pattern, name))
        .max(
            Comparator.comparingInt(
                rule -> rule.pattern.equals(name) ? Integer.MAX_VALUE : rule.pattern.length()));
  }

  /** Whether a rule lets a stream of this name be made. */
  public static boolean allows(Rows rows, String name) {
    return covering(rows, name).filter(rule -> rule.contents != null).isPresent();
  }

  /** The rule by which a stream is to be made, or a refusal. */
  public static StreamRule require(Rows rows, String name) {
    StreamRule rule =
        covering(rows, name)
            .orElseThrow(
                () ->
                    Refusal.invalid(
                        "Say what stream '%s' holds, with one of --policy, --plaintext and --no-personal-data, or see `shredlog stream rule add`."
                            .formatted(name)));
    if (rule.contents == null) {
      throw Refusal.denied(
          "The rule for '%s' refuses stream '%s'. An administrator can make it with `shredlog stream create`, or add a rule that says what it holds."
              .formatted(rule.pattern, name));
    }
    return rule;
  }
}
