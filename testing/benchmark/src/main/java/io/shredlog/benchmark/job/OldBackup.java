package io.shredlog.benchmark.job;

import io.shredlog.benchmark.check.Audience;
import io.shredlog.benchmark.check.Rule;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.clients.Reader;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.Site;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** A backup from before the run's erasures. Restored, it must show the living and nobody else. */
public final class OldBackup {
  private final Quayside quayside;
  private final Path folder;
  private long[] backedUpEnds = {};

  public OldBackup(Quayside quayside) {
    this.quayside = quayside;
    this.folder = Folders.create(quayside.site().scratch().resolve("backups")).resolve("old");
  }

  /** Takes the backup, which must then hold every event below these offsets. */
  public void take(long[] acknowledgedEnds) {
    backedUpEnds = acknowledgedEnds;
    quayside.site().shredlog().run("backup", "create", folder);
    quayside.disks().requireNoPlaintextIn(folder);
  }

  public Path folder() {
    return folder;
  }

  /** Checks every event of a cluster into which it was restored, and returns how many they are. */
  public long readFrom(Site drill) {
    // A backup holds the consumers' declarations, but no users.
    var audience = Audience.ofEverything(quayside.probe().audience().name());
    drill.logins().allow(audience.name(), "read,open", quayside.stream());
    List<Reader> readers =
        Reader.sideBySide(
            new Connection(drill.logins(), quayside.stream()),
            quayside.truth(),
            audience,
            IntStream.range(0, backedUpEnds.length).toArray());
    boolean complete = Reader.awaitAll(readers, backedUpEnds, Quayside.PATIENCE);
    readers.forEach(Reader::stop);
    quayside
        .violations()
        .require(complete, Rule.ONCE_AND_IN_ORDER, "a restored backup lacks events");
    return readers.stream().mapToLong(Reader::received).sum();
  }
}
