package io.shredlog.cli;

import io.shredlog.env.Refusal;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** One stream by its name, or many by {@code --match}. A command mixes it in. */
public final class StreamChoice {
  @Parameters(index = "0", arity = "0..1", paramLabel = "STREAM", description = "One stream.")
  private @Nullable String name;

  @Option(
      names = "--match",
      paramLabel = "PATTERN",
      description =
          "In place of one stream, all that match: a name, a prefix and then *, or * alone. It can be repeated.")
  private @Nullable List<String> match;

  /** The one stream that was named, if one was. */
  public Optional<String> name() {
    if (name != null && match != null) {
      throw Refusal.invalid(
          "Name one stream or give --match, but not both. A pattern needs quotes, or the shell expands it.");
    }
    return Optional.ofNullable(name);
  }

  /** The patterns, or null for a command that takes none to mean everything. */
  public @Nullable List<String> anyPatterns() {
    return match;
  }

  public List<String> patterns() {
    if (match == null) {
      throw Refusal.invalid("Name a stream, or give --match PATTERN.");
    }
    return match;
  }
}
