package io.shredlog.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueueTest {
  @TempDir Path folder;

  private Job job(String name, int slots, long seconds, int shares, String script) {
    var command = new ProcessBuilder("sh", "-c", script).directory(folder.toFile());
    return new Job(folder.resolve(name), command, slots, seconds, shares);
  }

  @Test
  void aJobPassesOnlyWithEveryResultAndNoFailure() throws Exception {
    List<Job> jobs =
        List.of(
            job("good", 1, 1, 1, "echo A 2 0 0 5 >good/results"),
            job("failing", 1, 1, 1, "echo A 2 0 1 5 >failing/results"),
            job("early", 1, 1, 2, "echo A 2 0 0 5 >early/results"),
            job("linter", 1, 1, 0, "exit 1"));

    assertThat(new Queue(2).run(jobs, _ -> {}))
        .hasSize(4)
        .filteredOn(Job.Outcome::passed)
        .extracting(outcome -> outcome.job().name())
        .containsExactly("good");
    assertThat(job("good", 1, 1, 1, "true").run().passed()).as("on an old result").isFalse();
  }

  @Test
  void jobsThatFillTheMachineRunInTurnAndTheLongestFirst() throws Exception {
    String script = "echo begin %1$s >>order; sleep 0.1; echo end %1$s >>order";

    new Queue(2)
        .run(
            List.of(
                job("short", 3, 1, 0, script.formatted("short")),
                job("long", 3, 9, 0, script.formatted("long"))),
            _ -> {});

    assertThat(Files.readAllLines(folder.resolve("order")))
        .containsExactly("begin long", "end long", "begin short", "end short");
  }

  @Test
  void shortClassesAreJoinedAndLongOnesDividedWithNoneLeftOut() {
    List<TestClass> classes =
        Stream.of(
                "a/x A",
                "a/x B",
                "a/x Long",
                "a/x Whole",
                "a/x New",
                "a/y C",
                "testing/acceptance D",
                "testing/acceptance E")
            .map(line -> line.split(" ", -1))
            .map(words -> new TestClass(words[0], words[1]))
            .toList();
    var times =
        new Times(
            Map.of("A", 1L, "B", 30L, "Long", 100L, "Whole", 100L, "C", 1L, "D", 0L, "E", 1L));

    assertThat(Batch.of(classes, times, test -> !test.name().equals("Whole")))
        .extracting(batch -> batch.shares().stream().map(Share::format).toList().toString())
        .containsExactlyInAnyOrder(
            "[A/0/1, B/0/1]",
            "[Long/0/2]",
            "[Long/1/2]",
            "[Whole/0/1]",
            "[New/0/1]",
            "[C/0/1]",
            "[D/0/1]",
            "[E/0/1]");
  }

  @Test
  void theTreesClassesAreFound() throws Exception {
    assertThat(TestClass.in(Path.of(System.getProperty("shredlog.root"))))
        .contains(new TestClass("testing/queue", QueueTest.class.getName()))
        .anyMatch(TestClass::startsServers);
  }
}
