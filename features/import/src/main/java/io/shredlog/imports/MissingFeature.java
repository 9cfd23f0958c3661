package io.shredlog.imports;

import io.shredlog.env.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.TopicConfig;

/**
 * What a topic's applications may need, and its stream lacks. Plans and promotions go by this
 * alone.
 */
public enum MissingFeature {
  COMPACTION(
      "The topic is compacted and its stream is not, so it would keep every old value, and Connect would refuse it. See `shredlog stream alter --compact`.");

  private final String consequence;

  MissingFeature(String consequence) {
    this.consequence = consequence;
  }

  /** Those of a topic, given the Kafka settings that its stream has or would have. */
  static List<MissingFeature> of(TopicSettings topic, Map<String, String> ours) {
    var missing = new ArrayList<MissingFeature>();
    if (topic.isCompacted()
        && !ours.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, "")
            .contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      missing.add(COMPACTION);
    }

    return missing;
  }

  String objection() {
    return "%s To promote it all the same, give --without %s."
        .formatted(consequence, Words.of(this));
  }
}
