package io.shredlog.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.runtime.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectStoreTest {
  @TempDir Path scratch;

  @Test
  void aFolderGivesBackWhatWasPutAndHidesHalfWrittenFiles() throws IOException {
    ObjectStore store = ObjectStore.at(scratch.resolve("new/place").toString());
    assertThat(store.list("chunks")).isEmpty();

    store.put("chunks/b", new byte[] {2});
    store.put("chunks/a", new byte[] {1});
    Files.createFile(scratch.resolve("new/place/chunks/17.partial"));

    assertThat(store.list("chunks")).containsExactly("a", "b");
    assertThat(store.get("chunks/b")).contains(new byte[] {2});
    assertThat(store.get("chunks/c")).isEmpty();
  }

  @Test
  void aPlaceThatCannotBeWrittenIsNamed() throws IOException {
    Path file = Files.createFile(scratch.resolve("file"));
    assertThatThrownBy(() -> ObjectStore.at(file.toString()).put("chunks/a", new byte[1]))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(file.toString());
  }

  @Test
  void s3SettingsAreCheckedBeforeAnythingIsSent() {
    assertThatThrownBy(() -> new S3Store("s3://", Map.of())).hasMessageContaining("no bucket");
    assertThatThrownBy(() -> new S3Store("s3://b/p", Map.of()))
        .hasMessageContaining("AWS_ACCESS_KEY_ID");
    var noScheme =
        Map.of("AWS_ACCESS_KEY_ID", "a", "AWS_SECRET_ACCESS_KEY", "b", "AWS_ENDPOINT_URL", "x y");
    assertThatThrownBy(() -> new S3Store("s3://b/p", noScheme))
        .hasMessageContaining("AWS_ENDPOINT_URL");
  }
}
