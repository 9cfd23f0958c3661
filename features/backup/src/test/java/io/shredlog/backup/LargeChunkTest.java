package io.shredlog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.BackupRoutes.Events;
import io.shredlog.backup.api.BackupRoutes.EventsFrom;
import io.shredlog.backup.client.AdminCalls;
import io.shredlog.backup.client.BackupJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.partitions.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeChunkTest {
  private final MemoryStore store = new MemoryStore();
  private final Site owner = Site.owner(1, Site.POLICY);
  private final List<Integer> roomsThatServed = new ArrayList<>();

  @Test
  void aLeaderSendsALargeEventOnlyToANodeThatHasMadeRoomForIt() {
    String name = "B".repeat(6 << 20);
    owner.visit("ada");
    String visit =
        "{\"type\":\"visit\",\"id\":\"ben\",\"city\":\"Hull\",\"name\":\"" + name + "\"}";
    assertThat(owner.tryAppend(List.of(visit))).isEqualTo(Outcome.OK);
    var calls =
        new AdminCalls() {
          @Override
          public <Q, R> R call(Route<Q, R> route, Q request) {
            return request instanceof EventsFrom chunk
                ? route.reply().cast(relay(chunk, EventsFrom.USUAL_ROOM_BYTES))
                : owner.call(route, request);
          }
        };

    new BackupJob(calls, new Repository(store), owner).run(List.of(), false);

    assertThat(roomsThatServed).contains(16 << 20);
    assertThat(owner.attached().restore(store).names())
        .map(String::length)
        .containsExactly(3, name.length());
  }

  private Events relay(EventsFrom chunk, int roomBytes) {
    try {
      Events events = owner.call(BackupRoutes.EVENTS, chunk.withRoom(roomBytes));
      assertThat(events.bytes().length).isLessThan(roomBytes);
      roomsThatServed.add(roomBytes);
      return events;
    } catch (Refusal refusal) {
      assertThat(RefusalReason.LARGER_ANSWER.explains(refusal)).isTrue();
      return relay(chunk, 4 * roomBytes);
    }
  }
}
