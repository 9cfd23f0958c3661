package io.shredlog.imports;

import io.shredlog.imports.source.Source;
import io.shredlog.imports.source.TopicSettings;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.OffsetSpec;

/**
 * The topics through which Kafka Streams regroups events. It purges what it has processed, which
 * can be a moment after it was written. Nobody needs those events, so an import may pass over them.
 */
public final class Repartitions {
  private static final Pattern NAME =
      Pattern.compile(".+-(repartition|(?i:subscription-(registration|response))(-\\d+)?-topic)");

  private Repartitions() {}

  /**
   * Where each partition now starts, for those of the imports that are of such topics. It blocks.
   */
  public static Function<Import, Optional<List<Long>>> purgedTo(
      Source source, Collection<Import> rows) {
    Map<String, Integer> named =
        Import.topicsOf(rows.stream().filter(row -> NAME.matcher(row.topic()).matches()).toList());
    var settings = source.settingsOf(named.keySet());
    var starts = source.offsets(named, OffsetSpec.earliest());
    return row -> {
      if (!named.containsKey(row.topic()) || expires(settings.apply(row.topic()))) {
        return Optional.empty();
      }
      List<Long> found = starts.apply(row.topic());
      row.requireOf(source.topic(row.topic()).describe());
      return Optional.of(found);
    };
  }

  /** Retention may take what has not been processed. */
  private static boolean expires(TopicSettings settings) {
    return settings.retentionMillis() > 0 || settings.retentionBytes() > 0;
  }
}
