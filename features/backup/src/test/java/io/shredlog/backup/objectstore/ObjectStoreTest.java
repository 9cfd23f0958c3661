package io.shredlog.backup.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.shredlog.env.Refusal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void aBucketVouchesOnlyForAnObjectThatIsAsItWasPutUnderThatName() throws IOException {
    try (var bucket = new MockBucket();
        var store = bucket.store()) {
      store.put("chunks/a", new byte[] {1});
      store.put("chunks/b", new byte[] {2});
      MockBucket.Head a = Objects.requireNonNull(bucket.heads.get("chunks/a"));
      MockBucket.Head b = Objects.requireNonNull(bucket.heads.get("chunks/b"));
      assertThat(store.vouchesFor("chunks/a")).isTrue();
      assertThat(store.vouchesFor("chunks/c")).as("missing").isFalse();

      bucket.heads.put("chunks/a", b);
      assertThat(store.vouchesFor("chunks/a")).as("a copy of another").isFalse();
      bucket.heads.put("chunks/a", new MockBucket.Head(b.etag(), a.putAs()));
      assertThat(store.vouchesFor("chunks/a")).as("other content").isFalse();
      bucket.heads.put("chunks/a", new MockBucket.Head(a.etag(), null));
      assertThat(store.vouchesFor("chunks/a")).as("of an earlier release").isFalse();
    }
  }

  @Test
  void anUploadCarriesTheDigestThatALockedBucketDemands() throws IOException {
    var digests = new CopyOnWriteArrayList<String>();
    var bucket =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              exchange.getRequestBody().readAllBytes();
              digests.add(exchange.getRequestHeaders().getFirst("Content-MD5"));
              exchange.sendResponseHeaders(200, -1);
              exchange.close();
            });
    bucket.start();
    String url = "http://127.0.0.1:" + bucket.getAddress().getPort();
    try (var store =
        new S3Store(
            "s3://locked/p",
            Map.of(
                "AWS_ACCESS_KEY_ID", "a", "AWS_SECRET_ACCESS_KEY", "b", "AWS_ENDPOINT_URL", url))) {
      store.put("chunks/a", new byte[] {'a', 'b', 'c'});
    } finally {
      bucket.stop(0);
    }

    assertThat(digests).containsExactly("kAFQmDzST7DWlj99KOF/cg==");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"S3://b/a", "s3a://b/a", "s3:/b/a", "s3:b", "s3//b", " s3://b", "gs://b", ""})
  void aMisspeltUrlIsNotTakenForAFolder(String location) {
    assertThatThrownBy(() -> ObjectStore.at(location)).hasMessageContaining("neither a folder");
    assertThat(ObjectStore.at("./" + location)).isInstanceOf(FolderStore.class);
  }
}
