package io.shredlog.cli.stream;

import io.shredlog.cli.Durations;
import io.shredlog.cluster.ConsumerInfo.Reads;
import io.shredlog.cluster.streams.ConsumerRoutes.Declaration;
import io.shredlog.cluster.streams.ConsumerRoutes.Declarations;
import io.shredlog.node.Documents;
import io.shredlog.runtime.Refusal;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A hand-edited list of consumers. Its {@code stream} is for those that name none. */
record ConsumerFile(@Nullable String stream, List<Entry> consumers) {
  record Entry(
      String name,
      @Nullable String stream,
      Reads reads,
      @Nullable List<String> types,
      @Nullable String maxStall) {}

  static Declarations read(Path file) {
    ConsumerFile all = Documents.fromYaml(file, ConsumerFile.class);
    return new Declarations(all.consumers().stream().map(all::declaration).toList());
  }

  private Declaration declaration(Entry entry) {
    String of = entry.stream() != null ? entry.stream() : stream;
    if (of == null) {
      throw Refusal.invalid(
          "Consumer '" + entry.name() + "' has no `stream`. Add one to it, or at the top.");
    }
    Long stall = entry.maxStall() == null ? null : Durations.parse(entry.maxStall()).toMillis();
    return new Declaration(entry.name(), of, entry.reads(), entry.types(), stall);
  }
}
