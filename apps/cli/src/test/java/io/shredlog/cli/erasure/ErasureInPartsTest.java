package io.shredlog.cli.erasure;

import static io.shredlog.cli.links.LinkedLog.LONG_AGO;
import static io.shredlog.cli.links.LinkedLog.SINCE;
import static io.shredlog.cli.links.LinkedLog.TODAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cli.links.Desk;
import io.shredlog.cli.links.LinkedLog;
import io.shredlog.cli.links.PeopleFolder.Doubts;
import io.shredlog.cli.links.PeopleOptions;
import io.shredlog.env.Refusal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What {@code erase --people} sends, while the log goes on. */
class ErasureInPartsTest {
  private final LinkedLog log = new LinkedLog();
  private final List<List<String>> sent = new ArrayList<>();

  private WholePeople sweepOf(int people, Doubts doubts) throws IOException {
    List<String> ids = IntStream.rangeClosed(1, people).mapToObj(String::valueOf).toList();
    ids.forEach(id -> log.write(id, LONG_AGO, id + "@x"));
    var desk = new Desk(log);
    desk.open().find(ids, SINCE);
    return new WholePeople(() -> desk.open().lookAgain(doubts), log);
  }

  @Test
  void whoeverReturnsOrIsClaimedWhileEarlierPartsAreSentIsHeeded() throws IOException {
    WholePeople people = sweepOf(2600, Doubts.SKIP);

    List<String> ids =
        people.sendInParts(
            part -> {
              sent.add(part);
              log.write("2600@x", TODAY, null).write("rival", LONG_AGO, "2599@x");
            },
            _ -> {});

    assertThat(sent).map(List::size).containsExactly(5000, 196, 1);
    assertThat(sent.getFirst()).contains("2500", "2500@x");
    assertThat(sent.getLast()).containsExactly("2599");
    assertThat(ids).hasSize(5197).doesNotContain("2600", "2600@x", "2599@x");
    assertThat(people.chosen().active()).containsExactly("2600");
  }

  @Test
  void aLateHoldOnOneIdKeepsAllOfHers() throws IOException {
    WholePeople people = sweepOf(2, Doubts.REFUSE);
    log.holdsOn("2@x").add("C");

    assertThat(people.sendInParts(sent::add, _ -> {})).containsExactly("1", "1@x");

    assertThat(sent).containsExactly(List.of("1@x", "1"));
    assertThat(people.chosen().held()).containsExactly("2");
  }

  @Test
  void aLateDoubtSaysWhatWasSent() throws IOException {
    WholePeople people = sweepOf(3, Doubts.REFUSE);
    log.write("rival", LONG_AGO, "3@x");

    assertThatThrownBy(() -> people.sendInParts(sent::add, _ -> {}))
        .hasMessageContainingAll("2 people is accepted", "'3@x' for '3' (shared:1)");

    assertThat(sent.getFirst()).containsExactlyInAnyOrder("1", "1@x", "2", "2@x");
  }

  @Test
  void theHeldAreNamedBeforeTheQuestionAndInAnyEnding() throws IOException {
    log.holdsOn("2@x").add("C");

    WholePeople people = sweepOf(2, Doubts.REFUSE);

    assertThat(PeopleOptions.describe(people.chosen())).contains("legal hold: 1 person");
    Refusal ending = people.namingTheHeld(Refusal.timedOut("Not in time."));
    assertThat(ending).hasMessageContainingAll("Not in time.", "'2'", "No request is kept");
    assertThat(ending.kind()).isEqualTo(Refusal.Kind.TIMED_OUT);
  }
}
