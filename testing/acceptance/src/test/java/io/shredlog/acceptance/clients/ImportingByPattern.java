package io.shredlog.acceptance.clients;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.shredlog.benchmark.operator.Shredlog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;

/** The commands that move many topics at once. */
abstract class ImportingByPattern extends Importing {
  static Shredlog.Result importing(String pattern, Object... options) {
    return withSource(List.of("stream", "import", "--match", pattern), options);
  }

  /** With a login, so that all of a job's imports share a secret. */
  static Shredlog.Result withSource(List<Object> command, Object... options) {
    List<Object> from =
        List.of(
            "--from",
            kafka.securedAddress(),
            "--source-config",
            assertDoesNotThrow(() -> kafka.securedSettings("right")));
    return shredlog.attempt(
        Stream.of(command, from, List.of(options)).flatMap(List::stream).toArray());
  }

  static Shredlog.Result promoting(String pattern) {
    return shredlog.attempt("stream", "promote", "--match", pattern, "--yes");
  }

  static void fill(String... topics) throws Exception {
    for (String topic : topics) {
      create(topic, 1);
      write(kafka.account("w"), topic, 0, 50);
    }
  }

  static Path policiesFor(String... topics) throws Exception {
    Path folder = Files.createTempDirectory(cluster.scratch(), "policies");
    for (String topic : topics) {
      Files.copy(policy, folder.resolve(topic + ".yaml"));
    }
    return folder;
  }

  static String streams() {
    return shredlog.run("stream", "list").out();
  }

  static Map<String, String> contentsByStream() {
    return shredlog
        .json("stream", "list")
        .valueStream()
        .collect(
            Collectors.toMap(
                one -> one.get("name").asString(), one -> one.get("contents").asString()));
  }

  static void awaitChecked(String stream, long events) {
    Program.await(
        () ->
            shredlog.attempt("stream", "import-status", stream).exitCode() == 0
                && checked(stream) == events,
        () -> status(stream).toString());
  }

  static void deleteAt(Admin admin, String... topics) throws Exception {
    admin.deleteTopics(List.of(topics)).all().get();
    Program.await(
        () ->
            Collections.disjoint(
                assertDoesNotThrow(() -> admin.listTopics().names().get()), List.of(topics)),
        () -> "the deletion");
  }

  static void awaitNotImported(String topic) {
    Program.await(
        () -> shredlog.attempt("alarms").text().contains("Topic '" + topic + "' gets no stream"),
        () -> "the alarm");
  }

  static Shredlog.Result finishing(String pattern) {
    return shredlog.attempt("stream", "import-finish", "--match", pattern);
  }

  static void awaitFinish(String pattern) {
    Program.await(() -> finishing(pattern).exitCode() == 0, () -> finishing(pattern).text());
  }
}
