package io.shredlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Refusal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandWrapperTest {
  private static final byte[] KEY = {'k', 'e', 'y'};

  @TempDir Path folder;

  @Test
  void theProgramGetsTheVerbLastAndTheBytesOnItsInput() {
    var wrapper = wrapper(CommandWrapper.USUAL_LIMIT, "sh", "-c", "printf $0:; cat");

    assertThat(wrapper.wrap(KEY).join()).asString().isEqualTo("wrap:key");
    assertThat(wrapper.unwrap(KEY).join()).asString().isEqualTo("unwrap:key");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "echo half; echo sealed >&2; exit 3 | exited with 3, saying \"sealed\"",
        "true | printed nothing",
        "head -c 1000000 /dev/zero | over 16 KiB"
      })
  void aFailureHasItsCause(String script, String cause) {
    var wrapper = wrapper(CommandWrapper.USUAL_LIMIT, "sh", "-c", script);

    assertThatThrownBy(() -> wrapper.wrap(KEY).join()).hasMessageContaining(cause);
  }

  @Test
  void itMayLeaveAProgramRunningThatHasItsStandardError() {
    String helper = "while [ -d \"$PWD\" ]; do sleep 0.1; done >/dev/null &";
    var wrapper = wrapper(CommandWrapper.USUAL_LIMIT, "sh", "-c", helper + " sleep 0.2; cat");

    assertThat(wrapper.wrap(KEY).join()).isEqualTo(KEY);
  }

  @Test
  void itsAnswerIsReadToTheEndThoughAFilterPassesItOnAfterItsExit() {
    String script = "exec > >(sleep 1; cat); cat; sleep 0.5";

    assertThat(wrapper(CommandWrapper.USUAL_LIMIT, "bash", "-c", script).wrap(KEY).join())
        .isEqualTo(KEY);
  }

  @Test
  void aProgramThatIsMissingOrHangsFails() {
    Duration limit = Duration.ofSeconds(1);

    assertThatThrownBy(() -> wrapper(limit, "./missing").wrap(KEY).join())
        .hasMessageContaining("./missing");
    assertThatThrownBy(() -> wrapper(limit, "sh", "-c", "sleep 600; true").wrap(KEY).join())
        .hasMessageContaining("did not wrap within 1 s");
  }

  @Test
  void aMendedCommandIsUsedWithNoRestart() {
    var broken = new NodeConfig.ShareWrap("w", List.of("false"), false);
    var mended = new NodeConfig.ShareWrap("w", List.of("sh", "-c", "cat"), false);
    var wrapper =
        new CommandWrapper(broken, () -> List.of(mended), folder, CommandWrapper.USUAL_LIMIT);

    assertThat(wrapper.wrap(KEY).join()).isEqualTo(KEY);
  }

  @Test
  void aFileWithAMistakeStopsWrappingButNotUnwrapping() {
    var first = new NodeConfig.ShareWrap("w", List.of("sh", "-c", "cat"), false);
    var unreadable =
        new CommandWrapper(
            first,
            () -> {
              throw Refusal.invalid("Line 3 is not YAML.");
            },
            folder,
            CommandWrapper.USUAL_LIMIT);
    var nameless = new CommandWrapper(first, List::of, folder, CommandWrapper.USUAL_LIMIT);

    assertThatThrownBy(() -> unreadable.wrap(KEY).join()).hasMessageContaining("Line 3");
    assertThatThrownBy(() -> nameless.wrap(KEY).join()).hasMessageContaining("no longer has it");
    assertThat(unreadable.unwrap(KEY).join()).isEqualTo(KEY);
    assertThat(nameless.unwrap(KEY).join()).isEqualTo(KEY);
  }

  private CommandWrapper wrapper(Duration limit, String... command) {
    var settings = new NodeConfig.ShareWrap("w", List.of(command), false);
    return new CommandWrapper(settings, () -> List.of(settings), folder, limit);
  }
}
