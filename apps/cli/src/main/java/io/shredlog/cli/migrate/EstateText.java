package io.shredlog.cli.migrate;

import io.shredlog.cli.Text;
import io.shredlog.cluster.Objections;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.migration.api.Estate;
import io.shredlog.migration.api.Estate.Member;
import io.shredlog.migration.api.MigrationStatus.State;
import io.shredlog.migration.api.Step;
import java.util.List;
import java.util.stream.Collectors;

/** Many streams' migrations, for people. */
final class EstateText {
  private EstateText() {}

  /** The table leaves out the streams that have nothing left to do. */
  static String of(Estate estate) {
    List<Member> open =
        estate.streams().stream()
            .filter(one -> one.holds() == Contents.PLAINTEXT || one.state() != State.DONE)
            .toList();
    String table =
        Text.table(
            List.of("STREAM", "HOLDS", "SIZE", "EVENTS LEFT, AT MOST", "STEP", "STATE"),
            open,
            one ->
                List.of(
                    one.stream(),
                    one.holds(),
                    one.bytes() == null ? "-" : Text.bytes(one.bytes()),
                    Text.word(one.eventsLeft()),
                    one.step(),
                    one.step() == Step.NONE ? "-" : one.state()));
    return (open.isEmpty() ? "" : table + "\n")
        + blocked(estate).lines().stream()
            .map(line -> "Blocked: " + line + "\n")
            .collect(Collectors.joining())
        + summary(estate);
  }

  static Objections blocked(Estate estate) {
    var blocked = new Objections();
    estate.streams().stream()
        .filter(one -> one.state() == State.BLOCKED)
        .forEach(one -> blocked.add(one.stream(), one.waitingFor().getFirst()));
    return blocked;
  }

  static String summary(Estate estate) {
    if (estate.plaintextStreams() == 0) {
      return "No plaintext is left in the %d streams.".formatted(estate.streams().size());
    }
    boolean measured =
        estate.streams().stream()
            .allMatch(one -> one.holds() != Contents.PLAINTEXT || one.bytes() != null);
    return "Plaintext is left in %d of %d streams: %s%s."
            .formatted(
                estate.plaintextStreams(),
                estate.streams().size(),
                measured ? "" : "at least ",
                Text.bytes(estate.plaintextBytes()))
        + (estate.secondsLeft() == null
            ? ""
            : " The job needs about " + Text.seconds(estate.secondsLeft()) + " more.")
        + (estate.unscheduled() == 0
            ? ""
            : " In %d it stays until you go on. See `shredlog migrate run --match`."
                .formatted(estate.unscheduled()));
  }
}
