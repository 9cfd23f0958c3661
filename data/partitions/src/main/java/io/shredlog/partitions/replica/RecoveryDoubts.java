package io.shredlog.partitions.replica;

import io.shredlog.env.StoredFormat;
import io.shredlog.raft.LogStore;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Names the events of a recovery's survivor that it never saw committed. It blocks on the disk. */
final class RecoveryDoubts {
  private static final String KEPT =
      "It keeps its events from offset %d on, though it never saw them committed. Their producers may have had no acknowledgement. If any node ran release 0.3.0 when they were written, consumers may have read other events at those offsets.";
  private static final String LEFT_OUT =
      "It leaves out its events from offset %d on, since a later leader may have put others there.";
  private static final String UNREADABLE =
      "Its last entries are damaged, so it can't name the events that it never saw committed.";

  private RecoveryDoubts() {}

  /** See {@link io.shredlog.raft.StateMachine#doubts}. */
  static List<String> of(LogStore log, long committed, long kept) {
    try {
      return Stream.of(
              firstOffset(log, committed + 1, kept).map(KEPT::formatted),
              firstOffset(log, kept + 1, log.lastIndex()).map(LEFT_OUT::formatted))
          .flatMap(Optional::stream)
          .toList();
    } catch (StoredFormat.DamagedException _) {
      return List.of(UNREADABLE);
    }
  }

  private static Optional<Long> firstOffset(LogStore log, long from, long to) {
    return LongStream.rangeClosed(Math.max(from, log.firstIndex()), to)
        .mapToObj(index -> log.read(index, index, 1))
        .flatMap(List::stream)
        .filter(EventsEntry::is)
        .map(EventsEntry::in)
        .filter(events -> !events.loaded())
        .map(EventsEntry::baseOffset)
        .findFirst();
  }
}
