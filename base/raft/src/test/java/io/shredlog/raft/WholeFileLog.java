package io.shredlog.raft;

import io.shredlog.env.Codec;
import io.shredlog.env.Disk;
import io.shredlog.env.Env;
import io.shredlog.env.StoredFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The simplest log store that keeps the contract: each sync replaces one file. */
final class WholeFileLog implements LogStore {
  /** The first entry only stands for what was dropped. */
  record Stored(List<Entry> entries) {}

  private static final StoredFormat<Stored> FORMAT =
      new StoredFormat<>("TEST", 1, Codec.cbor(Stored.class));

  /** The entry that has rotted, in a part of the file that a start does not check. */
  long damagedIndex = -1;

  private final Disk disk;
  private final String path;
  private final List<Entry> entries = new ArrayList<>();

  WholeFileLog(Env env, String folder) {
    disk = env.disk();
    path = folder + "/entries";
    entries.addAll(FORMAT.read(disk, path).map(Stored::entries).orElse(List.of(base(0, 0))));
  }

  @Override
  public long firstIndex() {
    return entries.getFirst().index() + 1;
  }

  @Override
  public long lastIndex() {
    return entries.getLast().index();
  }

  @Override
  public long term(long index) {
    return entries.get(position(index)).term();
  }

  @Override
  public void append(List<Entry> added) {
    entries.addAll(added);
  }

  @Override
  public void truncateFrom(long index) {
    entries.subList(position(index), entries.size()).clear();
    damagedIndex = index <= damagedIndex ? -1 : damagedIndex;
  }

  @Override
  public void sync() {
    FORMAT.write(disk, path, new Stored(entries));
  }

  @Override
  public List<Entry> read(long from, long to, int maxBytes) {
    if (from <= damagedIndex && damagedIndex <= to) {
      throw new StoredFormat.DamagedException(path);
    }
    var taken = new AtomicLong();
    return entries.stream()
        .skip(1)
        .filter(entry -> from >= firstIndex() && entry.index() >= from && entry.index() <= to)
        .takeWhile(entry -> taken.getAndAdd(entry.payload().length) < maxBytes)
        .toList();
  }

  @Override
  public void dropBefore(long firstNeeded) {
    entries.subList(0, Math.max(0, position(firstNeeded - 1))).clear();
    sync();
  }

  @Override
  public void reset(long index, long term) {
    entries.clear();
    entries.add(base(index, term));
    sync();
  }

  @Override
  public void close() {}

  private int position(long index) {
    return (int) (index - entries.getFirst().index());
  }

  private static Entry base(long index, long term) {
    return new Entry(term, index, Entry.Kind.TERM_START, new byte[0]);
  }
}
