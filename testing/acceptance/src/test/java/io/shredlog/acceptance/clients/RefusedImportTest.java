package io.shredlog.acceptance.clients;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclBindingFilter;
import io.shredlog.benchmark.operator.Server;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.BeforeAll;
import static org.assertj.core.api.Assertions.assertThat;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.clients.producer.Producer;
import io.shredlog.benchmark.operator.LocalCluster;
import java.util.List;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.kafka.clients.admin.Admin;
import io.shredlog.acceptance.upgrade.EarlierRelease;
import org.apache.kafka.clients.admin.NewTopic;
import tools.jackson.databind.JsonNode;
import java.util.stream.Stream;
import java.util.regex.Pattern;
import org.apache.kafka.common.acl.AccessControlEntry;
import java.util.TreeMap;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import java.util.Comparator;
import java.util.ArrayList;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import java.util.stream.IntStream;
import io.shredlog.benchmark.operator.Http;
import java.util.function.Supplier;
import org.apache.kafka.common.serialization.StringDeserializer;
import java.util.Set;
import org.junit.jupiter.params.provider.ValueSource;
import java.util.Collections;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.junit.jupiter.api.AfterAll;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.admin.ConfigEntry;
import io.shredlog.acceptance.Clusters;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import io.shredlog.benchmark.operator.Shredlog;
import java.util.HashSet;
import java.util.Random;
import java.util.function.Predicate;
import org.apache.kafka.common.resource.PatternType;
import java.nio.file.Files;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import io.shredlog.benchmark.operator.Folders;
import org.apache.kafka.common.TopicPartition;
/** Imports that can't be begun. The nodes have files for 512 partitions. */
class RefusedImportTest extends ImportingByPattern {
  @BeforeAll
  static void start() throws Exception {
    startWith(LocalCluster.start(Clusters.LAUNCHER, List.of("prlimit", "--nofile=2048")));
  }

  @Test
  void oneWhoseStreamHadNoRoomDoesNotTakeALaterStreamOfItsName() throws Exception {
    create("wide", 513);
    assertThat(withSource(List.of("stream", "import", "wide")).text()).contains("partitions");

    shredlog.run("stream", "create", "wide", "--partitions", 1, "--no-personal-data");

    assertThat(shredlog.attempt("stream", "import-status", "wide").text()).contains("No import feeds");
    assertThat(write(Account.on(cluster, "w"), "wide", 0, 1)).isZero();
  }

  /** A takeover would not list the source, and would call its people erased. */
  @Test
  void noneIsReportedAsBegunBeforeTheKeepersHaveItsSource() throws Exception {
    fill("unsaved");
    var http = new Http(cluster.profile());
    var start = Map.of("from", kafka.account("").bootstrap(), "match", List.of("unsaved"));

    Server.killTogether(cluster.keepers());
    var answer = CompletableFuture.supplyAsync(() -> http.post("stream/import-matching", start), Thread::startVirtualThread);
 try { Program.await(() -> shredlog.attempt("stream", "import-status", "unsaved").exitCode() == 0, () -> "the stream");
 assertThat(answer).isNotDone();
      assertThat(http.post("stream/imports", Map.of()).path("due")).hasSize(1);
    } finally {
      cluster.restart();
    }
    answer.get();
 Program.await(() -> http.post("stream/imports", Map.of()).path("due").isEmpty(), () -> "the keepers");
  }


  @Test
  void aLoginInAnAddressStaysOutOfTheAuditTrail() {
    String from = "mover:hunter/2@" + kafka.account("").bootstrap();
    shredlog.attempt("stream", "import", "orders", "--from", from);
    shredlog.attempt("stream", "import", "--match", "orders", "--from", from);
    shredlog.attempt("copy", "write-off", "none", "--reason", "See https://mover:hunter2@wiki/7", "--yes");

    assertThat(shredlog.json("audit", "list").toString())
        .contains("***@" + kafka.account("").bootstrap(), "https://***@wiki/7").doesNotContain("hunter");
  }
}
