package io.shredlog.partitions.replica;

import io.shredlog.raft.Entry;
import io.shredlog.segmentlog.Layout;

/**
 * How a partition's commands are filed. A boundary starts a file, so retirement deletes whole ones.
 */
public record PartitionLayout(long segmentBytes, DiskSpace space) implements Layout {
  @Override
  public boolean indexed() {
    return true;
  }

  @Override
  public long endOffset(Entry command) {
    if (!EventsEntry.is(command)) {
      return NONE;
    }
    // A file with survivors has a label too, so that nobody takes it for one with no events.
    EventsEntry events = EventsEntry.in(command);
    return events.isSurvivors() && events.keptAt(command.index()) == null ? NONE : events.logEnd();
  }

  @Override
  public long maxTime(Entry command) {
    return EventsEntry.isAppended(command) ? EventsEntry.in(command).maxTimestamp() : NONE;
  }

  @Override
  public boolean startsSegment(Entry command) {
    return command.payload()[0] == StateChange.FIRST_IN_FILE_TYPE;
  }

  /** Plaintext is kept only where a scrub reaches it. */
  @Override
  public boolean mayJournal(Entry command) {
    return !EventsEntry.is(command) || EventsEntry.in(command).sealed();
  }

  @Override
  public boolean hasRoomFor(Entry command, boolean awaited) {
    return !EventsEntry.is(command) || space.storesEvents(awaited);
  }
}
