package io.shredlog.backup.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import io.shredlog.env.Refusal;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A reply from S3 that is cut short is asked for again, and never believed. */
class CutRepliesTest {
  private static final String LISTING =
      "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>p/backups/a</Key></Contents><Contents><Key>p/backups/b</Key></Contents></ListBucketResult>";

  enum Cut {
    AFTER_THE_HEADERS,
    HALFWAY,
    /** A proxy gives the half a length of its own. */
    BEHIND_A_PROXY,
    EMPTIED_BY_A_PROXY
  }

  @ParameterizedTest
  @EnumSource
  void aListing(Cut cut) throws IOException {
    try (var bucket = new MockBucket(cutting(1, cut, 200, LISTING));
        var store = bucket.store()) {
      assertThat(store.list("backups")).containsExactly("a", "b");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"AFTER_THE_HEADERS", "HALFWAY"})
  void anObject(Cut cut) throws IOException {
    try (var bucket = new MockBucket(cutting(1, cut, 200, "content"));
        var store = bucket.store()) {
      assertThat(store.get("chunks/a")).contains("content".getBytes(UTF_8));
    }
  }

  @ParameterizedTest
  @EnumSource
  void theWordThatAnObjectIsMissing(Cut cut) throws IOException {
    try (var bucket =
            new MockBucket(cutting(1, cut, 404, "<Error><Code>NoSuchKey</Code></Error>"));
        var store = bucket.store()) {
      assertThat(store.get("chunks/a")).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aBucketThatCutsEveryReplyIsNamed(Cut cut) throws IOException {
    try (var bucket = new MockBucket(cutting(Integer.MAX_VALUE, cut, 200, LISTING));
        var store = bucket.store()) {
      assertThatThrownBy(() -> store.list("backups"))
          .isInstanceOf(Refusal.class)
          .hasMessageContaining("s3://bucket/p");
    }
  }

  private static HttpHandler cutting(int times, Cut cut, int status, String reply) {
    var replies = new AtomicInteger();
    byte[] whole = reply.getBytes(UTF_8);
    int part = cut == Cut.HALFWAY || cut == Cut.BEHIND_A_PROXY ? whole.length / 2 : 0;
    boolean proxied = cut == Cut.BEHIND_A_PROXY || cut == Cut.EMPTIED_BY_A_PROXY;
    return exchange -> {
      int sent = replies.getAndIncrement() < times ? part : whole.length;
      exchange.sendResponseHeaders(status, proxied ? sent : whole.length);
      exchange.getResponseBody().write(whole, 0, sent);
      exchange.getResponseBody().flush();
      exchange.close();
    };
  }
}
