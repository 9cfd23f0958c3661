package io.shredlog.cli.stream;

import io.shredlog.cli.Durations;
import io.shredlog.cli.Settings;
import io.shredlog.cluster.readers.ConsumerInfo.Compression;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.readers.ConsumerInfo.Start;
import io.shredlog.cluster.streams.ConsumerRoutes.Declaration;
import io.shredlog.cluster.streams.ConsumerRoutes.Declarations;
import io.shredlog.sealing.policy.Yaml;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A hand-edited list of consumers. Its {@code stream} is for those that name none. */
final class ConsumerFile {
  private ConsumerFile() {}

  static Declarations read(Path path) {
    Settings file = Settings.read(path, "stream", "consumers");
    return new Declarations(
        file.required("consumers").items().stream().map(item -> declaration(file, item)).toList());
  }

  private static Declaration declaration(Settings file, Yaml item) {
    Settings entry =
        Settings.of(
            item,
            "name",
            "stream",
            "reads",
            "types",
            "max_stall",
            "start",
            "some_partitions",
            "commit_confirms_purge",
            "compression",
            "new_name");
    return new Declaration(
        entry.required("name").text(),
        entry
            .optional("stream")
            .or(() -> file.optional("stream"))
            .orElseGet(() -> entry.required("stream"))
            .text(),
        Reads.valueOf(entry.required("reads").oneOf("open", "sealed").toUpperCase(Locale.ROOT)),
        entry
            .optional("types")
            .map(types -> types.items().stream().map(Yaml::text).toList())
            .orElse(null),
        entry.parsed("max_stall", text -> Durations.parse(text).toMillis()).orElse(null),
        entry
            .optional("start")
            .map(start -> Start.valueOf(start.oneOf("earliest", "latest").toUpperCase(Locale.ROOT)))
            .orElse(null),
        flag(entry, "some_partitions"),
        flag(entry, "commit_confirms_purge"),
        flag(entry, "new_name"),
        entry
            .optional("compression")
            .map(codec -> codec.oneOf("none", "gzip", "lz4", "zstd").toUpperCase(Locale.ROOT))
            .map(Compression::valueOf)
            .orElse(null));
  }

  private static @Nullable Boolean flag(Settings entry, String name) {
    return entry
        .optional(name)
        .map(value -> value.oneOf("true", "false").equals("true"))
        .orElse(null);
  }
}
