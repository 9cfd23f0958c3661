package io.shredlog.env;

/**
 * Every use of a log node's memory that grows with load, and the most that it may take. See {@link
 * NodeMemory} for how they share the heap, and journal/memory-budgets.md for why.
 */
public enum Budget {
  /** Kafka requests of over 16 KiB, from their first byte to their answer. */
  LARGE_REQUESTS(Kind.WORK, 16, 128, 1),
  /** Small appends with none before them on their connection. */
  FIRST_APPENDS(Kind.WORK, 64, 16, 1),
  /** Small appends that overlap earlier ones. */
  FOLLOWING_APPENDS(Kind.WORK, 64, 32, 1),
  /** Appends with {@code acks=0} that were refused for now, and that no client will repeat. */
  WAITING_APPENDS(Kind.WORK, 32, 0, 1),
  /** The objects that follow each batch of an append to its answer. */
  BATCHES(Kind.WORK, 16, 32, 1),
  /** The objects for each partition that a fetch names. */
  FETCHED_PARTITIONS(Kind.WORK, 8, 32, 1),
  /** Decoded events that are being sealed. */
  SEALING(Kind.WORK, 32, 0, 3),
  /** The people of appends that have left that room to wait for their keys. */
  AWAITED_KEYS(Kind.WORK, 16, 0, 1),
  /** Sealed appends that await their commit. */
  ENTRIES(Kind.WORK, 16, 0, 1),
  JUST_SEALED(Kind.CACHE, 64, 0, 1),
  TAIL_PAGES(Kind.CACHE, 12, 0, 1),
  LATE_PAGES(Kind.CACHE, 32, 0, 1),
  HISTORY_PAGES(Kind.CACHE, 32, 0, 1),
  UNMADE_TAIL_PAGES(Kind.WORK, 48, 0, 1),
  UNMADE_LATE_PAGES(Kind.WORK, 64, 16, 1),
  UNMADE_HISTORY_PAGES(Kind.WORK, 128, 0, 1),
  /** The pages that unanswered fetches hold, whether or not they are still cached. */
  HELD_PAGES(Kind.WORK, 8, 16, 1),
  /** Events of over 2 MiB that are being read. Each is counted twice. */
  LARGE_EVENTS(Kind.WORK, 64, 0, 3),
  /** The same, for Raft's own reads. */
  LARGE_ENTRIES(Kind.WORK, 64, 0, 1),
  /** The logs' newest entries, until they are applied and sent. */
  LOG_TAILS(Kind.CACHE, 16, 16, 1),
  /** Raft's messages that wait for a busy log. */
  DEFERRED_MESSAGES(Kind.WORK, 64, 4, 1),
  /** Entries that are read back from a log, to be applied. */
  LOADS_TO_APPLY(Kind.WORK, 64, 8, 1),
  /** The same, to be sent. */
  LOADS_TO_SEND(Kind.WORK, 64, 8, 1),
  /** What the logs have yet to give the journal, or it to write. */
  JOURNAL_PATCHES(Kind.WORK, 0, 32, 1),
  /** What the logs have yet to write to their own files. */
  WRITE_BEHIND(Kind.WORK, 0, 32, 1),
  /** Other nodes' messages that have begun to arrive. */
  ARRIVING_MESSAGES(Kind.WORK, 8, 64, 1),
  /** Large requests to the admin port, until they are answered. */
  ADMIN_REQUESTS(Kind.WORK, 32, 64, 3),
  /** Backups' chunks and exports on their way through the admin port. */
  ADMIN_ANSWERS(Kind.WORK, 16, 64, 2),
  /** Backups' chunks that a leader is making, or has made. */
  BACKUP_CHUNKS(Kind.WORK, 8, 96, 1),
  COMPACTION(Kind.WORK, 8, 0, 1),
  /** Searches for a person's events. */
  SEARCHES(Kind.WORK, 8, 0, 1),
  /** A migration's tasks. */
  BACKFILL(Kind.WORK, 12, 0, 1),
  /** The lanes that copy from a source. */
  IMPORTS(Kind.WORK, 16, 0, 1),
  /** Committed offsets, and the groups that they belong to. */
  OFFSETS(Kind.STORED, 8, 0, 1),
  /** What groups' members may take though the offsets' room is full. */
  MEMBERS(Kind.STORED, 64, 0, 1),
  /** Idempotent producers: half for their windows, and half for the idle ones' shelves. */
  PRODUCERS(Kind.STORED, 8, 0, 1),
  TRANSACTIONAL_IDS(Kind.STORED, 16, 1, 1),
  /** Replies that Kafka clients have yet to read. */
  UNREAD_REPLIES(Kind.NATIVE, 16, 128, 1),
  /** Messages that other nodes have yet to take. */
  UNSENT_MESSAGES(Kind.NATIVE, 8, 64, 1),
  /** The newest files of a migration, until they are audited. */
  RANGE_FILES(Kind.NATIVE, 20, 0, 1),
  LIVE_KEYS(Kind.NATIVE, 16, 0, 1),
  /** The keys that a migration caches. */
  BULK_KEYS(Kind.NATIVE, 8, 0, 1);

  /** What a use does when the heap runs short. */
  public enum Kind {
    /** It makes do with less, so its clients wait. */
    WORK,
    /** It gives way before any work has to. */
    CACHE,
    /** It keeps its whole ceiling, and the others give way. */
    STORED,
    /** It is not on the heap. */
    NATIVE
  }

  final Kind kind;

  /** How many bytes of memory each counted byte stands for. */
  final int weight;

  private final int parts;
  private final long leastBytes;

  /** Its ceiling is one of so many parts of the memory, if any, but at least so many MiB. */
  Budget(Kind kind, int parts, long leastMib, int weight) {
    this.kind = kind;
    this.parts = parts;
    this.leastBytes = leastMib << 20;
    this.weight = weight;
  }

  /** The most that it may count, on a node with that much memory and nothing else to do. */
  public long ceilingBytes(long memoryBytes) {
    return Math.max(leastBytes, parts == 0 ? 0 : memoryBytes / parts);
  }
}
