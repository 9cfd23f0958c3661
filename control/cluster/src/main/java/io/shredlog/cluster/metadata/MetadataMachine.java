package io.shredlog.cluster.metadata;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.metadata.StoredImage.Whole;
import io.shredlog.cluster.metadata.StoredImage.WholeTable;
import io.shredlog.env.Codec;
import io.shredlog.env.StoredFormat;
import io.shredlog.raft.Entry;
import io.shredlog.raft.StateMachine;
import io.shredlog.raft.core.Terms;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

  /** Begins the names under which a snapshot has the tables of an unfinished restart. */
  private static final String STAGED = "restart:";

  private final Supplier<Image> known;
  private final Listener listener;
  private final ImageHistory chronicle = new ImageHistory();

  /** The pieces of a restart so far. One leader proposes them in turn, and no other meanwhile. */
  private final List<WholeTable> staged = new ArrayList<>();

  /** {@code known} gives this node's copy of the metadata. */
  MetadataMachine(Supplier<Image> known, Listener listener) {
    this.known = known;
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
    Whole restart = commit.restart();
    if (restart != null) {
      restart(restart, Objects.requireNonNullElse(commit.part(), new OpenEdit.Part(true, true)));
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

  private void restart(Whole piece, OpenEdit.Part part) {
    if (part.first()) {
      staged.clear();
    }
    staged.addAll(piece.tables());
    if (part.last()) {
      if (piece.version() > chronicle.image().version()) {
        chronicle.replace(StoredImage.of(new Whole(piece.version(), staged)));
        listener.changed();
      }
      staged.clear();
    }
  }

  @Override
  public Snapshot snapshot() {
    StoredImage captured = chronicle.image();
    List<WholeTable> pieces =
        staged.stream().map(table -> table.named(STAGED + table.name())).toList();
    return out -> {
      var tables = Stream.concat(captured.whole().tables().stream(), pieces.stream()).toList();
      out.write(StoredImage.FORMAT.encode(new Whole(captured.version(), tables)));
    };
  }

  @Override
  public Runnable restore(long index, InputStream in) throws IOException {
    Whole whole = StoredImage.FORMAT.decode("the metadata", in.readAllBytes());
    var isStaged =
        whole.tables().stream()
            .collect(Collectors.partitioningBy(table -> table.name().startsWith(STAGED)));
    var restored =
        StoredImage.of(new Whole(whole.version(), Objects.requireNonNull(isStaged.get(false))));
    return () -> {
      chronicle.replace(restored);
      staged.clear();
      Objects.requireNonNull(isStaged.get(true))
          .forEach(table -> staged.add(table.named(table.name().substring(STAGED.length()))));
    };
  }

  @Override
  public void becameLeader(long term) {
    listener.leading(term);
  }

  @Override
  public void becameFollower() {
    listener.leading(0);
  }

  /** Founders on empty folders have asked the keepers for the metadata before they can win. */
  @Override
  public long recoveriesToBeginAgain() {
    long version = known.get().version();
    return version == 0 ? 0 : Terms.recoveries(version) + 1;
  }

  @Override
  public long snapshotEveryBytes() {
    return 1 << 20;
  }
}
