package io.shredlog.keeper.custody;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.custody.FileKey.Locked;
import io.shredlog.keeper.custody.FileKey.Wrapped;
import io.shredlog.keeper.keyring.Crypto;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets a keeper's {@link FileKey} from its wrappers, and draws new ones. It writes nothing. */
public final class ShareWrappers {
  private static final Logger LOG = LoggerFactory.getLogger(ShareWrappers.class);
  private static final Duration FIRST_REST = Duration.ofSeconds(1);
  private static final Duration LONGEST_REST = Duration.ofSeconds(15);

  /** What a keeper starts with. Without a key, its shares are in the clear. */
  public record Unlocked(ShareWrappers wrappers, @Nullable FileKey key) {}

  private final Env env;
  private final List<KeyWrapper> wrappers;

  private ShareWrappers(Env env, List<? extends KeyWrapper> wrappers) {
    this.env = env;
    this.wrappers = List.copyOf(wrappers);
  }

  /** For a keeper that has no wrapper. */
  public static Unlocked none(Env env) {
    return new Unlocked(new ShareWrappers(env, List.of()), null);
  }

  /**
   * Completes once the keeper can read its share file, and write it as its settings ask. It must
   * not join its cluster before, or a locked disk could pass for an empty one. Blocks on the disk.
   *
   * <p>A wrapped file waits for any one of its wrappers, however long. Otherwise nothing depends on
   * the wrappers yet, and one that fails is refused.
   */
  public static CompletableFuture<Unlocked> unlock(Env env, List<? extends KeyWrapper> wrappers) {
    var all = new ShareWrappers(env, wrappers);
    return ShareFile.locked(env.disk())
        .map(file -> all.open(file).thenApply(Optional::of))
        .orElseGet(all::draw)
        .thenApply(key -> new Unlocked(all, key.orElse(null)));
  }

  boolean isEmpty() {
    return wrappers.isEmpty();
  }

  /** A new key that every wrapper has wrapped and given back; or none, if all are being left. */
  CompletableFuture<Optional<FileKey>> draw() {
    List<KeyWrapper> inUse = wrappers.stream().filter(one -> !one.unwrapOnly()).toList();
    if (inUse.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    byte[] key = env.entropy().bytes(Crypto.KEY_BYTES);
    long now = env.clock().epochMillis();
    return Futures.all(inUse.stream().map(wrapper -> wrapAndCheck(wrapper, key)).toList())
        .thenApply(wrapped -> Optional.of(new FileKey(env.entropy(), key, wrapped, now)));
  }

  private static CompletableFuture<Wrapped> wrapAndCheck(KeyWrapper wrapper, byte[] key) {
    return wrapper
        .wrap(key)
        .thenCompose(
            wrapped ->
                wrapper
                    .unwrap(wrapped)
                    .thenApply(
                        back -> {
                          boolean same = MessageDigest.isEqual(back, key);
                          Crypto.wipe(back);
                          if (!same) {
                            throw Refusal.invalid("It does not unwrap what it has wrapped.");
                          }
                          if (contains(wrapped, key)) {
                            throw Refusal.invalid("It leaves the key in the clear.");
                          }
                          return new Wrapped(wrapper.name(), wrapped);
                        }))
        .exceptionally(
            error -> {
              throw Refusal.conflict(failed(wrapper, error));
            });
  }

  private static boolean contains(byte[] bytes, byte[] part) {
    for (int at = 0; at + part.length <= bytes.length; at++) {
      if (Arrays.equals(bytes, at, at + part.length, part, 0, part.length)) {
        return true;
      }
    }
    return false;
  }

  private CompletableFuture<FileKey> open(Locked file) {
    var opened = new CompletableFuture<FileKey>();
    keepTrying(file, FIRST_REST, opened);
    return opened;
  }

  /** Every round completes the same future: a chain of them would overflow the stack. */
  private void keepTrying(Locked file, Duration rest, CompletableFuture<FileKey> opened) {
    List<CompletableFuture<Void>> tries =
        wrappers.stream()
            .flatMap(
                wrapper ->
                    file.keys().stream()
                        .filter(wrapped -> wrapped.wrapper().equals(wrapper.name()))
                        .map(wrapped -> tryWith(wrapper, wrapped, file, opened)))
            .toList();
    if (tries.isEmpty()) {
      opened.completeExceptionally(lacking(file));
      return;
    }
    Duration next = rest.multipliedBy(2);
    Futures.all(tries)
        .thenCompose(_ -> env.threads().controlLoop().sleep(rest))
        .thenRun(
            () -> {
              if (!opened.isDone()) {
                keepTrying(file, next.compareTo(LONGEST_REST) < 0 ? next : LONGEST_REST, opened);
              }
            });
  }

  private CompletableFuture<Void> tryWith(
      KeyWrapper wrapper, Wrapped wrapped, Locked file, CompletableFuture<FileKey> opened) {
    return wrapper
        .unwrap(wrapped.bytes())
        .thenAccept(
            key -> {
              try {
                Crypto.wipe(file.open(key));
              } catch (IllegalArgumentException _) {
                throw Refusal.invalid("It gave a key that does not open the file.");
              }
              if (!opened.complete(
                  new FileKey(env.entropy(), key, file.keys(), file.wrappedAtMillis()))) {
                Crypto.wipe(key);
              }
            })
        .exceptionally(
            error -> {
              if (!opened.isDone()) {
                LOG.error(
                    "{} This keeper's shares are intact, and it starts once a wrapper opens them.",
                    failed(wrapper, error));
              }
              return null;
            });
  }

  static Refusal lacking(Locked file) {
    return Refusal.invalid(
        "This keeper's shares are wrapped by %s, and its `share_wrap` has no such wrapper. Put one back. To leave a wrapper, mark it `unwrap_only`."
            .formatted(String.join(" and ", file.keys().stream().map(Wrapped::wrapper).toList())));
  }

  private static String failed(KeyWrapper wrapper, Throwable error) {
    return "The wrapper `%s` failed. %s".formatted(wrapper.name(), Refusal.of(error).getMessage());
  }
}
