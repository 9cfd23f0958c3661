package io.shredlog.cluster.metadata;

import io.shredlog.env.Codec;
import io.shredlog.env.StoredFormat;
import io.shredlog.raft.Entry;
import io.shredlog.raft.StateMachine;
import java.io.IOException;
import java.io.InputStream;

/** The controller's replicated state: the image, and the latest deltas. */
final class MetadataMachine implements StateMachine<Boolean> {
  static final StoredFormat<OpenEdit.Commit> COMMANDS =
      new StoredFormat<>("SLMC", 1, Codec.cbor(OpenEdit.Commit.class));

  /** Hears of changes, on the replica's loop. */
  interface Listener {
    void changed();

    /** The term in which this replica leads, or 0 once it doesn't. */
    void leading(long term);
  }

  private final Listener listener;
  private final ImageHistory chronicle = new ImageHistory();

  MetadataMachine(Listener listener) {
    this.listener = listener;
  }

  ImageHistory chronicle() {
    return chronicle;
  }

  /** Whether the commit was made. */
  @Override
  public Boolean apply(Entry command) {
    OpenEdit.Commit commit = COMMANDS.decode("a metadata entry", command.payload());
    StoredImage image = chronicle.image();
    StoredImage.Whole restart = commit.restart();
    if (restart != null) {
      if (restart.version() > image.version()) {
        chronicle.replace(StoredImage.of(restart));
        listener.changed();
      }
      return true;
    }

    for (OpenEdit.Read read : commit.reads()) {
      if (image.versionOf(read.table(), read.key()) != read.version()) {
        return false;
      }
    }
    chronicle.add(new Delta(image.version() + 1, commit.changes(), image.stamp().leader()));
    listener.changed();
    return true;
  }

  @Override
  public Snapshot snapshot() {
    StoredImage captured = chronicle.image();
    return out -> out.write(StoredImage.FORMAT.encode(captured.whole()));
  }

  @Override
  public Runnable restore(long index, InputStream in) throws IOException {
    var restored = StoredImage.of(StoredImage.FORMAT.decode("the metadata", in.readAllBytes()));
    return () -> chronicle.replace(restored);
  }

  @Override
  public void becameLeader(long term) {
    listener.leading(term);
  }

  @Override
  public void becameFollower() {
    listener.leading(0);
  }

  @Override
  public long snapshotEveryBytes() {
    return 1 << 20;
  }
}
