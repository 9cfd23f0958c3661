package io.shredlog.benchmark.operator;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** What a profile file tells a client about a cluster. */
public record Profile(
    Path file, String bootstrap, List<String> adminUrls, String token, String authority) {
  /** Whether the cluster wants TLS and a login. */
  public boolean secure() {
    return !authority.isEmpty();
  }

  public static Profile read(Path file) {
    if (!Files.isReadable(file)) {
      throw new RunFailed("Can't read the profile " + file + ". `local start` writes one.");
    }
    JsonNode yaml = YAMLMapper.shared().readTree(file);
    return new Profile(
        file,
        String.join(",", strings(yaml.path("bootstrap"))),
        strings(yaml.path("admin")),
        yaml.path("token").asString(),
        yaml.path("authority").asString(""));
  }

  private static List<String> strings(JsonNode oneOrMany) {
    return oneOrMany.isArray()
        ? oneOrMany.valueStream().map(JsonNode::asString).toList()
        : List.of(oneOrMany.asString());
  }

  @Override
  public String toString() {
    return file.toString();
  }
}
