package io.shredlog.partitions.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Futures;
import io.shredlog.env.Room;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EntryRoomTest {
  private final EntryRoom room = new EntryRoom(Room.of(2000), 500);

  @Test
  void laterRequestsCannotShutOutTheOneThatTheyWaitFor() {
    var firstAnswered = new CompletableFuture<Void>();
    EntryRoom.Claim first = room.claim(Futures.done());
    room.claim(firstAnswered).add(5000);
    EntryRoom.Claim third = room.claim(firstAnswered);

    assertThat(first.hasRoom()).isTrue();
    assertThat(third.hasRoom()).isFalse();
    firstAnswered.complete(null);
    assertThat(third.hasRoom()).isTrue();
  }

  @Test
  void oneThatFilledTheRoomMaySealAgainAndItsEndWakesTheOldest() {
    EntryRoom.Claim filling = room.claim(Futures.done());
    filling.add(1000);
    EntryRoom.Claim oldest = room.claim(Futures.done());
    var second = room.claim(Futures.done()).awaitRoom();
    var third = room.claim(Futures.done()).awaitRoom();
    var first = oldest.awaitRoom();
    assertThat(filling.hasRoom()).isTrue();
    assertThat(first).isNotDone();

    filling.close();
    assertThat(first).isDone();
    assertThat(second).isDone();
    assertThat(third).isNotDone();
    oldest.close();
    assertThat(third).isDone();
  }
}
