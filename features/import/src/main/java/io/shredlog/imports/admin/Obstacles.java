package io.shredlog.imports.admin;

import io.shredlog.cluster.Objections;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.env.Refusal;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportJob;
import io.shredlog.imports.MissingFeature;
import io.shredlog.imports.Reach;
import io.shredlog.imports.source.Source;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * What lastingly keeps a source's topics from being promoted. The plan and both kinds of promotion
 * go by this, and it compares the two clusters as they are now. Its calls block.
 */
record Obstacles(Rows rows, Source source) {
  static final String AWAITED =
      "It has no stream yet. Let the import make one, and see `shredlog alarms`.";
  static final String LEFT_OUT =
      "A ! pattern of `shredlog stream import` has left it out. To import it, give that command's --match its name.";
  static final String DELETED =
      "Its stream was deleted. To import it again, run `shredlog stream import` with its options, and give --match its name alone.";

  static String stopped(Import row) {
    return "The import has stopped. " + row.stopped();
  }

  static String blind(Refusal cause) {
    return "New topics can't be looked for. %s For a new address or password, run `shredlog stream import --match` again."
        .formatted(cause.getMessage());
  }

  /** For each topic that matches, that a job was asked for and that has no stream, why. */
  Map<String, String> leftBehind(ImportJob job, NamePatterns patterns) {
    Map<String, String> causes = new TreeMap<>();
    source
        .catalog()
        .topics()
        .forEach(
            (name, id) -> {
              if (patterns.matches(name)
                  && job.wishes().askedFor(name)
                  && !job.hasStreamFor(rows, name, id)) {
                String cause = job.wishes().forTopic(name).isEmpty() ? LEFT_OUT : DELETED;
                causes.put(
                    name,
                    job.awaits(rows, name, id)
                        ? AWAITED
                        : cause + " To leave it behind, add --match '!NAME'.");
              }
            });
    return causes;
  }

  /**
   * For each of these topics, and its stream if it has one, what is missing and the words for it.
   */
  BiFunction<String, Optional<Import>, Map<MissingFeature, String>> missingFeatures(
      Collection<String> topics) {
    var settings = source.settingsOf(topics);
    var unmovable = source.groups().unmovableByTopic();
    return (topic, row) -> {
      var missing = new EnumMap<MissingFeature, String>(MissingFeature.class);
      row.map(one -> StreamInfo.require(rows, one.stream())).stream()
          .flatMap(stream -> settings.apply(topic).missingFrom(stream).stream())
          .forEach(feature -> missing.put(feature, feature.objection()));
      if (row.filter(one -> Reach.recorded(rows, one).hasUnjudgedRows()).isPresent()) {
        missing.put(
            MissingFeature.TRIMMED_TOMBSTONES, MissingFeature.TRIMMED_TOMBSTONES.objection());
      }
      Set<String> groups = unmovable.get(topic);
      if (groups != null) {
        missing.put(
            MissingFeature.GROUP_PROTOCOL,
            "These groups can't move: %s. %s"
                .formatted(Objections.some(groups), MissingFeature.GROUP_PROTOCOL.objection()));
      }
      return missing;
    };
  }
}
