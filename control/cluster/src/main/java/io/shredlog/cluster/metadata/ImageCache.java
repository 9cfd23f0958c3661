package io.shredlog.cluster.metadata;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.metadata.ControllerCalls.Update;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.RequestScope;
import io.shredlog.env.StoredFormat;
import io.shredlog.env.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's copy of the metadata. It is kept on disk too, to start with no controller. */
public final class ImageCache {
  private static final Logger LOG = LoggerFactory.getLogger(ImageCache.class);
  private static final String USUAL_PATH = "metadata";
  private static final Duration SAVE_DELAY = Duration.ofMillis(200);

  /** Saving writes every row, so a large image is saved less often. */
  private static final Duration SAVE_DELAY_PER_ROW = Duration.ofMillis(1);

  private final Env env;
  private final ImageFiles files;
  private final DeltaFile deltaFile;
  private final List<Runnable> watchers = new CopyOnWriteArrayList<>();
  private final ImageHistory chronicle = new ImageHistory();
  private volatile long heardAtNanos;
  private volatile boolean mayHaveForgotten;
  private volatile StoredImage onDisk;

  /** The image that the delta file leads to from {@link #onDisk}. Guarded by {@link #files}. */
  private Stamp appendedThrough;

  private boolean saving;
  private CompletableFuture<Void> fetching = Futures.done();
  private StoredImage saved = StoredImage.EMPTY;

  /**
   * Blocks on the disk.
   *
   * @param adopted whether this is a keeper that another cluster founded
   */
  public ImageCache(Env env, String cluster, boolean adopted) {
    this.env = env;
    String path = adopted ? USUAL_PATH + "-" + cluster : USUAL_PATH;
    this.files = new ImageFiles(env.disk(), path);
    this.deltaFile = new DeltaFile(env.disk(), path + ".changes");
    this.heardAtNanos = env.clock().nanos() - Duration.ofHours(1).toNanos();
    try {
      files.read().ifPresent(chronicle::replace);
    } catch (StoredFormat.DamagedException e) {
      LOG.warn("The copy of the metadata is damaged, and will be fetched again.");
    }
    saved = chronicle.image();
    onDisk = saved;
    appendedThrough = saved.stamp();
    addThoseThatFollow(deltaFile.read());
    mayHaveForgotten = saved.version() == 0 || files.isUnconfirmed();
    Lineage lineage = Lineage.of(saved);
    if (lineage != null && !lineage.cluster().equals(cluster)) {
      throw Refusal.conflict(
          "This data folder belongs to cluster %s, and the node to %s. Give it its own folder, or an empty one."
              .formatted(lineage.cluster(), cluster));
    }
  }

  public Image image() {
    return stored();
  }

  /** Whether the image was the controller's, or a working relay's, a moment ago. */
  public boolean isCurrent() {
    return heardWithin(Watchers.IN_TOUCH);
  }

  StoredImage stored() {
    return chronicle.image();
  }

  ImageHistory chronicle() {
    return chronicle;
  }

  /** Whether it once had no image, and has had at most a peer's since, which may be behind. */
  boolean mayHaveForgotten() {
    return mayHaveForgotten;
  }

  void heard() {
    heardAtNanos = env.clock().nanos();
    if (mayHaveForgotten) {
      mayHaveForgotten = false;
      saveSoon();
    }
  }

  boolean heardWithin(Duration time) {
    return env.clock().nanos() - heardAtNanos < time.toNanos();
  }

  /**
   * Takes what is new in an update, unless it is of another fork. They may come in any order. Only
   * an image that is lent takes time, and while one is being fetched, that stands for any other.
   */
  synchronized CompletableFuture<Void> apply(Update update) {
    ImageTransfer.Loan loan = update.loan();
    if (loan != null && !Lineage.covers(stored(), loan.stamp())) {
      if (fetching.isDone()) {
        fetching =
            RequestScope.regardless(() -> ImageTransfer.fetch(env, loan).thenAccept(this::take));
      }
      return RequestScope.rejoin(fetching);
    }
    StoredImage.Whole whole = update.whole();
    if (whole != null) {
      take(StoredImage.of(whole));
    }
    Stamp before = stored().stamp();
    addThoseThatFollow(update.deltas());
    if (!stored().stamp().equals(before)) {
      changed();
    }
    return Futures.done();
  }

  private void addThoseThatFollow(List<Delta> deltas) {
    for (Delta delta : deltas) {
      if (stored().stamp().equals(new Stamp(delta.version() - 1, delta.after()))) {
        chronicle.add(delta);
      }
    }
  }

  /** Takes an image that supersedes this node's. */
  synchronized void take(StoredImage sent) {
    if (Lineage.supersedes(sent, stored())) {
      chronicle.replace(sent);
      changed();
    }
  }

  /** Gives up this node's fork for an image that it lacks. */
  synchronized void adopt(StoredImage image) {
    if (!Lineage.covers(stored(), image.stamp())) {
      chronicle.replace(image);
      changed();
    }
  }

  private void changed() {
    watchers.forEach(RequestScope::apart);
    saveSoon();
  }

  Timer watch(Loop loop, Consumer<Image> watcher) {
    var queued = new AtomicBoolean();
    var cancelled = new AtomicBoolean();
    Runnable wake =
        () -> {
          if (!queued.getAndSet(true)) {
            loop.execute(
                () -> {
                  queued.set(false);
                  if (!cancelled.get()) {
                    watcher.accept(image());
                  }
                });
          }
        };
    watchers.add(wake);
    wake.run();
    return () -> {
      cancelled.set(true);
      watchers.remove(wake);
    };
  }

  private synchronized void saveSoon() {
    if (!saving) {
      saving = true;
      saveAfter(SAVE_DELAY_PER_ROW.multipliedBy(ImageFiles.rowsAlwaysWritten(stored())));
    }
  }

  private void saveAfter(Duration delay) {
    env.threads()
        .controlLoop()
        .after(
            SAVE_DELAY,
            () -> {
              if (delay.compareTo(SAVE_DELAY) <= 0 || isUrgent()) {
                env.threads().disk().execute(this::save);
              } else {
                saveAfter(delay.minus(SAVE_DELAY));
              }
            });
  }

  /**
   * A recovery of the controller goes by the nodes' copies, and must lose no revocation or policy.
   */
  private synchronized boolean isUrgent() {
    return Stream.of(User.TABLE, StreamInfo.TABLE)
        .anyMatch(table -> stored().versionOf(table) != saved.versionOf(table));
  }

  /** Completes once the disk has that image or a later one, and refuses if it can't yet. */
  CompletableFuture<Void> saveThrough(Stamp wanted) {
    if (!Lineage.covers(stored(), wanted)) {
      throw Refusal.unavailable("This keeper's metadata is behind.");
    }
    return env.threads()
        .disk()
        .run(
            () -> {
              // Those who queued behind a slow write need none of their own.
              synchronized (files) {
                if (!Lineage.covers(onDisk, wanted)) {
                  write();
                }
              }
              if (!Lineage.covers(onDisk, wanted)) {
                throw Refusal.unavailable("This keeper's disk is full.");
              }
            });
  }

  /** The same, but sooner, for a change that every keeper must save: see {@link DeltaFile}. */
  CompletableFuture<Void> appendThrough(Stamp wanted) {
    return env.threads()
        .disk()
        .compose(() -> append(wanted) ? Futures.done() : saveThrough(wanted));
  }

  private boolean append(Stamp wanted) {
    synchronized (files) {
      StoredImage image;
      List<Delta> deltas;
      synchronized (this) {
        image = stored();
        deltas = chronicle.fewSince(appendedThrough).deltas();
      }
      if (mayHaveForgotten || !Lineage.covers(image, wanted)) {
        return false;
      }
      if (Objects.equals(appendedThrough.leader(), wanted.leader())
          && appendedThrough.version() >= wanted.version()) {
        return true;
      }
      if (deltas.isEmpty() || !deltaFile.takesMore()) {
        return appendedThrough.equals(image.stamp());
      }
      try {
        deltaFile.add(deltas);
        appendedThrough = image.stamp();
        return true;
      } catch (DiskFullException _) {
        return false;
      }
    }
  }

  /** Gives the image that it tried to write. */
  private StoredImage write() {
    synchronized (files) {
      // Read first, so that an image from before the controller's word is never called confirmed.
      boolean unconfirmed = mayHaveForgotten;
      StoredImage image = stored();
      try {
        if (!image.stamp().equals(onDisk.stamp())) {
          if (unconfirmed) {
            files.markUnconfirmed();
          }
          files.write(image);
          deltaFile.clear();
          onDisk = image;
          appendedThrough = image.stamp();
        }
        if (!unconfirmed) {
          files.confirm();
        }
      } catch (DiskFullException e) {
        LOG.warn("The disk is full, so the copy of the metadata on it stays as it was.");
      }
      return image;
    }
  }

  private void save() {
    boolean unconfirmed = mayHaveForgotten;
    StoredImage image = write();
    synchronized (this) {
      saving = false;
      saved = image;
      if (!stored().stamp().equals(image.stamp()) || unconfirmed != mayHaveForgotten) {
        saveSoon();
      }
    }
  }
}
