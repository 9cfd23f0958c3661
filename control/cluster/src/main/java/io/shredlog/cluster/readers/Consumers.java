package io.shredlog.cluster.readers;

import io.shredlog.cluster.StreamInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Decides what each consumer is served. Thread-safe, and cheap enough for every fetch. */
public interface Consumers {
  /** The decision. */
  sealed interface Route permits View, Unnoted, Refused {}

  /**
   * What to serve.
   *
   * @param generation which generation answers; one that is already retired means the next
   * @param stored whether sealed events go out in their stored form; if not, they are opened
   * @param types the entity types to serve; none means all
   * @param quarantine whether parts under the quarantine key are opened too
   */
  record View(int generation, boolean stored, List<String> types, boolean quarantine)
      implements Route {}

  /** Serve nothing yet, and ask again once it is {@code noted}, which may never complete. */
  record Unnoted(CompletableFuture<Void> noted) implements Route {}

  /** Serve nothing, and answer with an authorization error. An alarm has been raised. */
  record Refused(String reason) implements Route {}

  /** Routes a consumer, checking its grants, and makes it known if it wasn't. */
  Route route(String consumer, StreamInfo stream);

  /** Makes a consumer known, as when it commits an offset. */
  void seen(String consumer, StreamInfo stream);

  /** The name that a consumer's row has. Client ids that can't be shown all share one. */
  String recordedName(String consumer);

  /** What keeps consumers' names in the ledger. */
  ConsumerNotes notes();
}
