package io.shredlog.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.Example;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerTest {
  private static final List<String> RAN = new ArrayList<>();

  private final StringWriter log = new StringWriter();

  static class Mixed {
    @Test
    void plain() {
      RAN.add("plain");
    }

    @ParameterizedTest
    @ValueSource(strings = {"first", "second"})
    void parameterized(String name) {
      RAN.add(name);
    }

    @Example
    void property() {
      RAN.add("property");
    }

    @Test
    void failing() {
      RAN.add("failing");
      throw new AssertionError("as planned");
    }
  }

  @ParameterizedClass
  @ValueSource(strings = {"first", "second"})
  record Repeated(String name) {
    @Test
    void plain() {
      RAN.add(name);
    }
  }

  static class NeverStarts {
    @BeforeAll
    static void start() {
      fail("no cluster");
    }

    @Test
    void plain() {
      RAN.add("plain");
    }
  }

  static class Skipping {
    @Test
    void lacksATool() {
      Assumptions.abort("Install it.");
    }

    @Test
    void showsAKnownBug() {
      Assumptions.abort("core-1 is still open: it showed");
    }
  }

  @Test
  void theLogNamesEachFailedMethodAndEachUnexpectedSkip() {
    run(Mixed.class, 0, 1);
    run(Skipping.class, 0, 1);

    List<String> lines = log.toString().lines().toList();
    assertThat(Verdicts.failuresIn(lines))
        .singleElement()
        .asString()
        .contains("Mixed#failing", "as planned");
    assertThat(Verdicts.unexpectedSkipsIn(lines))
        .singleElement()
        .asString()
        .contains("#lacksATool", "Install it.");
  }

  private Result run(Class<?> tests, int index, int of) {
    return Worker.run(new Share(tests.getName(), index, of), new PrintWriter(log, true));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7})
  void theSharesOfAClassRunEachTestOnce(int shares) {
    RAN.clear();
    var results = new ArrayList<Result>();
    for (int i = 0; i < shares; i++) {
      results.add(run(Mixed.class, i, shares));
    }

    assertThat(RAN).containsExactlyInAnyOrder("plain", "first", "second", "property", "failing");
    assertThat(results.stream().mapToLong(Result::passed).sum()).isEqualTo(4);
    assertThat(results.stream().mapToLong(Result::failed).sum()).isEqualTo(1);
    assertThat(log.toString()).contains("as planned");
  }

  @Test
  void theSharesOfAParameterizedClassDoSoToo() {
    RAN.clear();
    run(Repeated.class, 0, 2);
    run(Repeated.class, 1, 2);

    assertThat(RAN).containsExactly("first", "second");
  }

  @Test
  void aClassThatFailsToStartHasFailed() {
    assertThat(run(NeverStarts.class, 0, 1).failed()).isEqualTo(1);
  }

  @Test
  void aClassWithNoTestsIsAnError() {
    assertThatThrownBy(() -> run(Share.class, 0, 1)).hasMessageContaining("has no tests");
  }
}
