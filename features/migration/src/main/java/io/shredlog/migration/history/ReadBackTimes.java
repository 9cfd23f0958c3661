package io.shredlog.migration.history;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Releases;
import io.shredlog.env.Codec;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Nothing;
import io.shredlog.env.Release;
import io.shredlog.env.Rpc;
import io.shredlog.env.Rpc.SteadyTime;
import io.shredlog.env.StoredFormat;
import io.shredlog.migration.model.Migration;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries across a restart when each range file was last read back, so that retirement need not
 * wait for the node to read them all again. Thread-safe.
 *
 * <p>Wall time may jump, so the keepers' steady clocks measure how long the node was down. If all
 * of them have restarted too, the saved times are worth nothing.
 */
public final class ReadBackTimes {
  /** When the keepers' clocks showed that, no file had gone unread for longer than is given. */
  private record Saved(List<SteadyTime> clocks, Map<String, Long> unreadNanos) {}

  private static final Logger LOG = LoggerFactory.getLogger(ReadBackTimes.class);
  private static final String PATH = "read-back-times";
  private static final StoredFormat<Saved> FORMAT =
      new StoredFormat<>("MRBT", 1, Codec.cbor(Saved.class));
  private static final Duration SAVE_EVERY = Duration.ofSeconds(15);
  private static final Duration ASK_LIMIT = Duration.ofSeconds(1);

  private final NodeContext node;
  private final Env env;
  private final Loop loop;
  private final Histories histories;

  /** When earlier processes read each file, by this one's clock. */
  private final Map<String, Long> inheritedNanos = new ConcurrentHashMap<>();

  private volatile boolean inherited;

  public ReadBackTimes(NodeContext node, Loop loop, Histories histories) {
    this.node = node;
    this.env = node.env();
    this.loop = loop;
    this.histories = histories;
  }

  public void start() {
    loop.compose(this::round)
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                LOG.debug("Could not save the read-back times: {}", error.toString());
              }
              loop.after(inherited ? SAVE_EVERY : ASK_LIMIT, this::start);
            });
  }

  /** The longest that it can be since this node read the whole file and found it sound. */
  public long nanosSince(History history, RangeRef file) {
    long own = history.rangeFiles().nanosSinceReadBack(file);
    if (own != Long.MAX_VALUE || !history.rangeFiles().has(file)) {
      return own;
    }
    Long at = inheritedNanos.get(keyOf(history, file));
    return at == null ? own : env.clock().nanos() - at;
  }

  private CompletableFuture<Void> round() {
    Image image = node.metadata().image();
    if (!Releases.allows(image, Release.V0_4)
        || image.all(Migration.TABLE).stream().noneMatch(Migration::auditable)) {
      return env.threads().disk().run(this::forget);
    }
    long askedNanos = env.clock().nanos();
    return keepersClocks()
        .thenCompose(
            clocks ->
                clocks.isEmpty()
                    ? Futures.done()
                    : env.threads().disk().run(() -> inheritAndSave(clocks, askedNanos)));
  }

  private CompletableFuture<List<SteadyTime>> keepersClocks() {
    return Futures.all(
            node.leaders().keepers().hosts().stream()
                .map(keeper -> env.rpc().call(keeper, Rpc.STEADY_TIME, Nothing.NOTHING, ASK_LIMIT))
                .map(answer -> answer.handle((time, _) -> Optional.ofNullable(time)))
                .toList())
        .thenApply(answers -> answers.stream().flatMap(Optional::stream).toList());
  }

  private void forget() {
    inherited = true;
    inheritedNanos.clear();
    if (env.disk().exists(PATH)) {
      env.disk().delete(PATH);
    }
  }

  private void inheritAndSave(List<SteadyTime> clocks, long askedNanos) {
    if (!inherited) {
      inherited = true;
      FORMAT.read(env.disk(), PATH).ifPresent(saved -> inherit(saved, clocks, askedNanos));
    }
    // A replica that has yet to open keeps its times too.
    var unread = new TreeMap<String, Long>();
    inheritedNanos.forEach((key, at) -> unread.put(key, env.clock().nanos() - at));
    for (History history : histories.all()) {
      Migration migration = Migration.find(node.metadata().image(), history.streamId());
      if (migration != null && migration.auditable()) {
        history
            .namedFiles()
            .forEach(file -> unread.put(keyOf(history, file), nanosSince(history, file)));
      }
    }
    unread.values().removeIf(nanos -> nanos > RangeScanner.LONGEST_PERIOD.toNanos());
    if (!unread.isEmpty()) {
      FORMAT.write(env.disk(), PATH, new Saved(clocks, unread));
    }
  }

  private void inherit(Saved saved, List<SteadyTime> clocks, long askedNanos) {
    nanosBetween(saved.clocks, clocks)
        .ifPresent(
            down ->
                saved.unreadNanos.forEach(
                    (key, unread) -> inheritedNanos.put(key, askedNanos - down - unread)));
  }

  /** By the clock that has run furthest, since another may have stood still. */
  private static OptionalLong nanosBetween(List<SteadyTime> before, List<SteadyTime> after) {
    return before.stream()
        .flatMapToLong(
            then ->
                after.stream()
                    .filter(now -> now.run() == then.run())
                    .mapToLong(now -> now.nanos() - then.nanos()))
        .max();
  }

  private static String keyOf(History history, RangeRef file) {
    return history.group().name() + "/" + file.fileName();
  }
}
