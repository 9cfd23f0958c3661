package io.shredlog.acceptance.upgrade;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;

/** An earlier release's package, as {@code install-releases} has built it. */
public record EarlierRelease(Path folder) {
  /** Skips the test if it isn't there. */
  public static EarlierRelease require(String version) {
    var root = Path.of(System.getProperty("shredlog.root"));
    var release = new EarlierRelease(root.resolve("testing/acceptance/.releases/" + version));
    assumeTrue(Files.exists(release.launcher()), "Run testing/acceptance/install-releases.");
    return release;
  }

  public Path launcher() {
    return folder.resolve("bin/shredlog");
  }
}
