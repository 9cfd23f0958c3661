package io.shredlog.cluster.streams;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams.Alteration;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Nothing;
import org.jspecify.annotations.Nullable;

/** The admin operations on streams. */
public final class StreamRoutes {
  /** A stream, as users see it. */
  public record StreamView(
      String name,
      int partitions,
      Contents contents,
      boolean migrating,
      long retentionMillis,
      long retentionBytes,
      boolean appendTime,
      @Nullable String policy,
      boolean compacted) {
    static StreamView of(StreamInfo stream) {
      return new StreamView(
          stream.name(),
          stream.partitions(),
          stream.contents(),
          stream.migrating(),
          stream.keptMillis(),
          stream.keptBytes(),
          stream.appendTime(),
          stream.policy(),
          stream.compacted());
    }
  }

  public record Named(String name) {}

  /**
   * A stream to delete.
   *
   * @param overrideHolds counts only where nobody can tell whether events are under a legal hold
   * @param id if given, a later stream of that name is left alone
   */
  public record Deletion(String name, @Nullable Boolean overrideHolds, @Nullable String id) {
    public Deletion(String name, @Nullable Boolean overrideHolds) {
      this(name, overrideHolds, null);
    }
  }

  public record Classification(String name, Contents contents) {}

  public static final Route<NewStream, StreamView> CREATE =
      Route.action(
          "stream/create", "Make a stream.", Grant.ADMIN, NewStream.class, StreamView.class);
  public static final Route<Nothing, StreamView[]> LIST =
      Route.query(
          "stream/list", "List the streams.", Grant.ADMIN, Nothing.class, StreamView[].class);
  public static final Route<Alteration, StreamView> ALTER =
      Route.action(
          "stream/alter",
          "Change a stream's retention or compaction, or add partitions.",
          Grant.ADMIN,
          Alteration.class,
          StreamView.class);
  public static final Route<Classification, StreamView> CLASSIFY =
      Route.action(
          "stream/classify",
          "Say whether a stream with no policy holds personal data.",
          Grant.ADMIN,
          Classification.class,
          StreamView.class);
  public static final Route<Deletion, Named> DELETE =
      Route.action(
          "stream/delete",
          "Delete a stream and its events.",
          Grant.ADMIN,
          Deletion.class,
          Named.class);

  private StreamRoutes() {}

  public static void serve(
      AdminApi admin, Metadata metadata, StreamCatalog streams, PolicyReader policies) {
    RuleRoutes.serve(admin, metadata, policies);
    admin.serve(
        CREATE,
        (_, stream) -> {
          StreamInfo.requireUsers(stream.name());
          String policy = policies.acceptNew(metadata.image(), stream.policy());
          return streams.create(stream.withPolicy(policy)).thenApply(StreamView::of);
        });
    admin.serve(
        LIST,
        (_, _) ->
            metadata
                .latest()
                .thenApply(
                    image ->
                        image.all(StreamInfo.TABLE).stream()
                            .map(StreamView::of)
                            .toArray(StreamView[]::new)));
    admin.serve(ALTER, (_, change) -> streams.alter(change).thenApply(StreamView::of));
    admin.serve(
        CLASSIFY, (_, q) -> streams.classify(q.name(), q.contents()).thenApply(StreamView::of));
    admin.serve(
        DELETE,
        (_, q) ->
            streams
                .delete(q.name(), q.id(), Boolean.TRUE.equals(q.overrideHolds()))
                .thenApply(_ -> new Named(q.name())));
  }
}
