package io.shredlog.acceptance;

import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import java.nio.file.Path;
import java.util.List;

/**
 * Starts the packaged product for a test. Run with {@code -Dshredlog.keep=true} to keep the data
 * and the servers' logs.
 */
public final class Clusters {
  /** The repository's launcher. */
  public static final Path LAUNCHER = Path.of(System.getProperty("shredlog.root"), "shredlog");

  // Maven has just made the package. Without its stamp, the launcher would build it again under the
  // feet of the tests that run beside this one.
  static {
    Folders.write(LAUNCHER.resolveSibling("distribution/target/shredlog/built"), "built\n");
  }

  private Clusters() {}

  /** Three nodes and four keepers, unless the options for {@code local start} say otherwise. */
  public static LocalCluster start(String... options) {
    return LocalCluster.start(LAUNCHER, List.of(), options);
  }
}
