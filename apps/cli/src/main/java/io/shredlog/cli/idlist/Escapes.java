package io.shredlog.cli.idlist;

import io.shredlog.env.Refusal;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The way to give an id that can't be typed, such as one with half a surrogate pair. */
public final class Escapes {
  @Option(
      names = "--escaped",
      description = "Read each id as the inside of a JSON string, with its backslash escapes.")
  private boolean escaped;

  public String read(String id) {
    try {
      return escaped ? JsonMapper.shared().readValue('"' + id + '"', String.class) : id;
    } catch (JacksonException _) {
      throw Refusal.invalid(
          "An id is not the inside of a JSON string. Check it, or omit --escaped.");
    }
  }
}
