package io.shredlog.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FairRoomTest {
  private final FairRoom memory = new FairRoom(Room.of(200_000));

  @Test
  void aGreedyUserWaitsForItsOwnHalfAndHoldsUpNobody() {
    FairRoom.Claim held = memory.claim("greedy", 90_000);
    FairRoom.Claim more = memory.claim("greedy", 90_000);

    assertThat(more.granted()).isNotDone();
    assertThat(memory.claim("modest", 50_000).granted()).isDone();

    held.close();
    assertThat(more.granted()).isDone();
  }

  @Test
  void oneThatHoldsNothingGoesBeforeACrowdThatHasFilledTheMemory() {
    FairRoom.Claim first = memory.claim("a", 40_000);
    List.of("a", "b", "c", "d", "b", "c", "d").forEach(owner -> memory.claim(owner, 40_000));
    FairRoom.Claim quiet = memory.claim("quiet", 40_000);

    first.close();

    assertThat(quiet.granted()).isDone();
  }

  @Test
  void aLargeRequestIsNotOvertakenAndGivingUpFreesTheQueue() {
    memory.claim("a", 90_000);
    memory.claim("b", 90_000);
    FairRoom.Claim large = memory.claim("c", 90_000);
    FairRoom.Claim smaller = memory.claim("d", 20_000);
    assertThat(smaller.granted()).isNotDone();

    large.close();

    assertThat(smaller.granted()).isDone();
    assertThat(memory.claim("e", 20_000).granted()).isNotDone();
  }

  @Test
  void aClaimKeepsOnlyWhatItNeedsAndMayBeClosedTwice() {
    FairRoom.Claim guess = memory.claim("a", 100_000);
    FairRoom.Claim next = memory.claim("a", 60_000);
    assertThat(next.granted()).isNotDone();

    guess.keep(40_000);
    assertThat(next.granted()).isDone();

    guess.close();
    guess.close();
    assertThat(memory.claim("a", 40_001).granted()).isNotDone();
  }
}
