package io.shredlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProfileTest {
  private static final String VERSION_ONE =
      """
      cluster_id: c
      admin: ["https://a:9094"]
      bootstrap: a:9092
      token: t
      authority: pem
      user: u
      password: p
      """;

  @Test
  void aProfileOfVersionOneStillOpensAndALaterOneIsRefused(@TempDir Path folder)
      throws IOException {
    Path file = Files.writeString(folder.resolve("profile.yaml"), VERSION_ONE);
    assertThat(Profile.read(file))
        .isEqualTo(new Profile("c", List.of("https://a:9094"), "a:9092", "t", "pem", "u", "p"));

    Files.writeString(file, VERSION_ONE + "format: 2\n");
    assertThatThrownBy(() -> Profile.read(file)).hasMessageContaining("`format`");
  }

  @Test
  void aTokenLosesItsLineBreakAndABrokenOneIsNotShown(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("profile.yaml");
    Files.writeString(file, VERSION_ONE.replace("token: t", "token: |\n  secret"));
    assertThat(Profile.read(file).bearer()).isEqualTo("secret");

    Files.writeString(file, VERSION_ONE.replace("token: t", "token: |\n  secret\n  more"));
    assertThatThrownBy(() -> Profile.read(file).bearer())
        .hasMessageContaining("on one line")
        .hasMessageNotContaining("secret");
  }
}
