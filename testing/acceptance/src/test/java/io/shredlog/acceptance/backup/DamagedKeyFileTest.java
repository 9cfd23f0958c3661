package io.shredlog.acceptance.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Profile;
import io.shredlog.benchmark.operator.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every backup of a chain shares its first files of keys. */
class DamagedKeyFileTest {
  private static final String[] OTHERS =
      IntStream.range(0, 40).mapToObj(n -> "p" + n).toArray(String[]::new);

  @Test
  void aTakeoverGivesUpOnlyItsKeysAndOnlyOnTheOperatorsWord() throws Exception {
    try (var old = Clusters.start()) {
      Diary.create(old, 1).write("ada");
      Path backup = old.scratch().resolve("backup");
      old.shredlog().run("backup", "create", backup);
      Path keys = keyFileIn(backup);
      new Diary(old.bootstrap()).write(OTHERS);
      old.shredlog().run("backup", "create", backup);
      Server.killTogether(old.nodes());
      Files.write(keys, new byte[1]);

      Path folder = old.scratch().resolve("heir");
      Object[] takeover = {
        "local",
        "restore",
        backup,
        folder,
        "--port",
        LocalCluster.freePorts(),
        "--takeover",
        "--yes"
      };
      assertThat(old.shredlog().attempt(takeover).err()).contains("is damaged", "--keys-from");
      try {
        var words = Stream.concat(Stream.of(takeover), Stream.of("--keys-from", backup));
        old.shredlog().run(words.toArray());

        var heir = new Diary(Profile.read(folder.resolve("profile.yaml")).bootstrap());
        assertThat(heir.write("ada").texts())
            .hasSize(OTHERS.length + 2)
            .startsWith("null")
            .endsWith("ada-wrote")
            .anyMatch(text -> text.startsWith("p"));
      } finally {
        old.shredlog().attempt("local", "stop", folder);
      }
    }
  }

  /** One person's key takes fewer bytes than their event. */
  private static Path keyFileIn(Path backup) throws IOException {
    try (Stream<Path> chunks = Files.walk(backup.resolve("chunks"))) {
      return chunks
          .filter(Files::isRegularFile)
          .min(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }
}
