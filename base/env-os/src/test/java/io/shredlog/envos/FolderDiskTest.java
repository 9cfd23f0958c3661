package io.shredlog.envos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.shredlog.env.Disk;
import io.shredlog.env.DiskFile;
import io.shredlog.env.DiskFullException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FolderDiskTest {
  @Test
  void aDirectFileTakesWholePagesInAnyParts(@TempDir Path root) {
    Disk disk = new FolderDisk(root, AssertionError::new);
    byte[] bytes = new byte[FolderDisk.CHUNK_BYTES + 3 * Disk.PAGE_BYTES];
    new Random(1).nextBytes(bytes);
    var whole = ByteBuffer.wrap(bytes);

    try (DiskFile file = disk.createDirect("folder/file")) {
      file.write(0, List.of(whole.slice(0, 7), whole.slice(7, Disk.PAGE_BYTES - 7)));
      file.write(Disk.PAGE_BYTES, List.of(whole.position(Disk.PAGE_BYTES)));
      file.sync();
    }

    assertThat(disk.read("folder/file")).isEqualTo(bytes);
  }

  @Test
  void anEarlyWriteChangesNoFileAndMayComeAfterADeletion(@TempDir Path root) {
    Disk disk = new FolderDisk(root, AssertionError::new);
    try (DiskFile file = disk.create("file")) {
      file.write(0, ByteBuffer.wrap(new byte[] {1, 2, 3}));
      disk.startWriting("file", 1, 1 << 20);
      disk.startWriting("missing", 0, 1 << 20);
    }

    assertThat(disk.read("file")).containsExactly(1, 2, 3);
    assertThat(disk.exists("missing")).isFalse();
  }

  @Test
  void partsOfAnySizeAreWrittenWholeAndInPlace(@TempDir Path root) {
    Disk disk = new FolderDisk(root, AssertionError::new);
    var random = new Random(1);
    for (int pages : new int[] {0, 1, 128, 129, 256, 2048, 2049, 5000}) {
      byte[] bytes = new byte[(1 + pages) * Disk.PAGE_BYTES];
      random.nextBytes(bytes);
      List<ByteBuffer> parts = new ArrayList<>();
      for (int at = Disk.PAGE_BYTES; at < bytes.length; at += parts.getLast().remaining()) {
        int length = Math.min(bytes.length - at, random.nextInt(1 << random.nextInt(21)));
        parts.add(ByteBuffer.wrap(bytes, at, length));
      }
      parts.add(ByteBuffer.allocate(0));
      for (boolean direct : new boolean[] {true, false}) {
        try (DiskFile file = direct ? disk.createDirect("file") : disk.create("file")) {
          file.write(Disk.PAGE_BYTES, parts);
          file.write(0, List.of(ByteBuffer.wrap(bytes, 0, Disk.PAGE_BYTES)));
        }
        assertThat(Arrays.mismatch(disk.read("file"), bytes)).as("%d", pages).isEqualTo(-1);
        disk.delete("file");
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void roomIsSetAsideWithoutLengtheningTheFile(@TempDir Path root) {
    Disk disk = new FolderDisk(root, AssertionError::new);
    disk.replace("file", new byte[] {1, 2, 3});

    assertThat(disk.reserve("file", 1 << 20)).isTrue();
    assertThat(disk.read("file")).containsExactly(1, 2, 3);
    assertThat(disk.reserve("missing", 1 << 20)).isFalse();
  }

  @Test
  void occupiedRoomIsFilledWithWhatNoFileSystemCanCompress(@TempDir Path root) throws IOException {
    var disk = new FolderDisk(root, AssertionError::new);
    disk.create("spare").close();

    assertThat(disk.occupy("spare", 300_000)).isTrue();

    var packed = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(packed)) {
      Files.copy(root.resolve("spare"), out);
    }
    assertThat(root.resolve("spare")).hasSize(300_000);
    assertThat(packed.size()).isGreaterThanOrEqualTo(300_000);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aNoteIsKeptByTheMachineAndNotInTheFolder(@TempDir Path root, @TempDir Path other) {
    Disk disk = new FolderDisk(root, AssertionError::new);
    String name = new SystemEntropy().hex(8);
    disk.leaveNote(name, 7);
    disk.leaveNote(name, -8);

    assertThat(new FolderDisk(other, AssertionError::new).readNote(name)).isEqualTo(-8);
    assertThat(disk.list("")).isEmpty();
    disk.leaveNote(name, 0);
    assertThat(disk.readNote(name)).isZero();
  }

  @Test
  void filesArePrivateAndOutliveTheirNames(@TempDir Path root) throws IOException {
    Disk disk = new FolderDisk(root, AssertionError::new);
    byte[] content = new SystemEntropy().bytes(3 << 20);
    disk.replace("a/b/file", content);

    assertThat(disk.read("a/b/file")).isEqualTo(content);
    assertThat(disk.list("a/b")).containsExactly("file");
    assertThat(mode(root.resolve("a/b"))).isEqualTo("rwx------");
    assertThat(mode(root.resolve("a/b/file"))).isEqualTo("rw-------");
    try (DiskFile file = disk.open("a/b/file")) {
      disk.delete("a");
      var last = ByteBuffer.allocate(1);
      file.read(content.length - 1, last);
      assertThat(last.get(0)).isEqualTo(content[content.length - 1]);
      assertThatThrownBy(() -> file.read(content.length, ByteBuffer.allocate(1)))
          .isInstanceOf(UncheckedIOException.class);
    }
    assertThat(disk.list("")).isEmpty();
    assertThatThrownBy(() -> disk.create("../out")).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void partsAreWrittenOneAfterAnother(@TempDir Path root) {
    Disk disk = new FolderDisk(root, AssertionError::new);
    byte[] bytes = new SystemEntropy().bytes(3 << 20);
    int[] ends = {0, 29, 29, FolderDisk.CHUNK_BYTES, 2_000_001, bytes.length};
    List<ByteBuffer> parts =
        IntStream.range(1, ends.length)
            .mapToObj(i -> ByteBuffer.wrap(bytes, ends[i - 1], ends[i] - ends[i - 1]))
            .toList();
    try (DiskFile file = disk.create("file")) {
      file.write(0, parts);
    }

    assertThat(disk.read("file")).isEqualTo(bytes);
    assertThat(parts.getFirst().remaining()).isEqualTo(29);
  }

  @Test
  void aFileThatCannotBeLookedAtIsNotTakenForAbsent(@TempDir Path root) throws IOException {
    Disk disk = new FolderDisk(root, AssertionError::new);
    Files.createSymbolicLink(root.resolve("loop"), root.resolve("loop"));

    assertThat(disk.exists("absent/file")).isFalse();
    assertThatThrownBy(() -> disk.exists("loop")).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFailedSyncLeavesNothingOfItsFileInTheCache() throws IOException {
    // The usual temporary folder may be in memory, where nothing can be evicted.
    Path root = Files.createTempDirectory(Path.of("target"), "sync");
    assumeFalse(
        Files.getFileStore(root).type().equals("tmpfs"), "The temporary folder is in memory.");
    Disk disk = new FolderDisk(root, AssertionError::new);
    Files.createSymbolicLink(root.resolve("file"), Path.of("/dev/null"));
    try (DiskFile unsyncable = disk.open("file")) {
      disk.replace("file", new byte[1 << 16]);
      assertThat(isCached(root.resolve("file"))).isTrue();

      assertThatThrownBy(unsyncable::sync).hasMessageContaining("A sync of file failed");

      assertThat(isCached(root.resolve("file"))).isFalse();
    }
  }

  @Test
  void aPrivateFileIsNamedDurablyAndSoAreItsNewFolders(@TempDir Path root) throws IOException {
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      PrivateFiles.write(root.resolve("a/b/secret"), "text");
      recording.dump(root.resolve("syncs"));
    }

    assertThat(RecordingFile.readAllEvents(root.resolve("syncs")))
        .extracting(sync -> Path.of(sync.getString("path")))
        .contains(root, root.resolve("a"), root.resolve("a/b"));
  }

  private static boolean isCached(Path path) throws IOException {
    try (var file = FileChannel.open(path);
        var arena = Arena.ofConfined()) {
      return file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena).isLoaded();
    }
  }

  private static String mode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFailedWriteHaltsTheNodeUnlessItLacksRoomOrItsFileIsClosed(@TempDir Path root)
      throws IOException {
    Disk disk = new FolderDisk(root, AssertionError::new);
    // No process has memory at address 0, so a write there gives EIO.
    Files.createSymbolicLink(root.resolve("failing"), Path.of("/proc/self/mem"));
    Files.createSymbolicLink(root.resolve("full"), Path.of("/dev/full"));
    DiskFile closed = disk.create("closed");
    closed.close();

    try (DiskFile failing = disk.createInBulk("failing");
        DiskFile full = disk.open("full")) {
      failing.write(0, ByteBuffer.allocate(FolderDisk.CHUNK_BYTES));
      assertThatThrownBy(failing::push)
          .isInstanceOf(AssertionError.class)
          .hasMessageContaining("A write to failing failed");
      assertThatThrownBy(() -> full.write(0, ByteBuffer.allocate(1)))
          .isInstanceOf(DiskFullException.class);
      assertThatThrownBy(() -> closed.write(0, ByteBuffer.allocate(1)))
          .isInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  void aFolderThatIsMovedOrReplacedHaltsTheNodeAndIsNotMadeAgain(@TempDir Path parent)
      throws IOException {
    Path root = Files.createDirectory(parent.resolve("data"));
    Disk disk = new FolderDisk(root, AssertionError::new);
    disk.replace("a/file", new byte[1]);
    try (DiskFile open = disk.open("a/file")) {
      List<ThrowingCallable> uses =
          List.of(
              () -> disk.exists("a/file"),
              () -> disk.list("a"),
              () -> disk.delete("a/file"),
              () -> disk.syncFolder("a"),
              () -> disk.replace("a/file", new byte[1]),
              open::sync);

      Files.move(root, parent.resolve("moved"));
      uses.forEach(use -> assertThatThrownBy(use).hasMessageContaining("moved or deleted"));
      assertThat(root).doesNotExist();

      Files.createDirectory(root);
      uses.forEach(use -> assertThatThrownBy(use).hasMessageContaining("moved or deleted"));
      assertThat(root).isEmptyDirectory();
    }
  }

  @Test
  void aQuotaCountsAsAFullDisk() {
    assertThat(FolderDisk.meansFull(new IOException("Disk quota exceeded"))).isTrue();
    assertThat(FolderDisk.meansFull(new IOException("Input/output error"))).isFalse();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aWriteThatLackedRoomIsKnownThoughTheFolderHasPlenty(@TempDir Path root) throws IOException {
    Disk disk = new FolderDisk(root, AssertionError::new);
    Files.createSymbolicLink(root.resolve("file"), Path.of("/dev/full"));
    assertThat(disk.latelyLackedRoom()).isFalse();

    try (DiskFile file = disk.open("file")) {
      assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(1)))
          .isInstanceOf(DiskFullException.class);
    }

    assertThat(disk.latelyLackedRoom()).isTrue();
  }
}
