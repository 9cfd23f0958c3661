package io.shredlog.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cli.links.Selection.Person;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What an erasure makes of its last look, which follows the question. */
class SelectionTest {
  private static final Person ADA = new Person("1", List.of("1", "ada@x"));
  private static final Person BEN = new Person("2", List.of("2"));

  private static Selection of(List<String> held, Person... people) {
    return new Selection(List.of(people), Set.of(), 0, List.of(), held);
  }

  @Test
  void someoneWhoWasLeftOutForAHoldIsStillReportedAfterItsRelease() {
    Selection last = of(List.of("1"), BEN).narrowedTo(of(List.of(), ADA, BEN));

    assertThat(last.ids()).containsExactly("2");
    assertThat(last.held()).containsExactly("1");
  }

  @Test
  void whoeverHasReturnedIsDropped() {
    assertThat(of(List.of(), ADA, BEN).narrowedTo(of(List.of(), BEN)).ids()).containsExactly("2");
  }

  @Test
  void anIdThatWasAcceptedMeanwhileIsNeitherErasedNorPassedOver() {
    Selection confirmed = of(List.of(), new Person("1", List.of("1")));

    assertThatThrownBy(() -> confirmed.narrowedTo(of(List.of(), ADA)))
        .hasMessageContaining("Run this again");
  }
}
