package io.shredlog.envos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  @TempDir Path folder;

  @Test
  void aJottedFileKeepsTheRoomThatItHad() throws IOException {
    Path pid = folder.resolve("pid");
    PrivateFiles.jot(pid, "123456\n");
    Path sameFile = Files.createLink(folder.resolve("link"), pid);

    PrivateFiles.jot(pid, "78\n");

    assertThat(Files.readString(sameFile)).isEqualTo("78\n");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void itIsLeftOutIfTheDiskIsFull() throws IOException {
    Path pid = Files.createSymbolicLink(folder.resolve("pid"), Path.of("/dev/full"));

    PrivateFiles.jot(pid, "78\n");

    assertThat(pid).doesNotExist();
  }
}
