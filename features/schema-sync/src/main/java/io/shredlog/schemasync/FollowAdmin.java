package io.shredlog.schemasync;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.SealedSettings;
import io.shredlog.cluster.metadata.ControllerCalls;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.imports.Credentials;
import io.shredlog.schemas.FollowedRegistry;
import io.shredlog.schemas.SchemaAdmin;
import io.shredlog.schemasync.FollowRoutes.Follow;
import io.shredlog.schemasync.FollowRoutes.Followed;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Serves {@link FollowRoutes}. Each call blocks, on a thread of its own. */
public final class FollowAdmin {
  private static final Duration CHECK_WAIT = Duration.ofSeconds(25);

  private final NodeContext node;
  private final Metadata metadata;
  private final Credentials credentials;

  private FollowAdmin(NodeContext node) {
    this.node = node;
    this.metadata = node.metadata();
    this.credentials = new Credentials(node);
  }

  public static void serve(NodeContext node) {
    var admin = new FollowAdmin(node);
    node.admin().serve(FollowRoutes.FOLLOW, (_, q) -> Follower.OWN.submit(() -> admin.follow(q)));
    node.admin().serve(FollowRoutes.UNFOLLOW, (_, _) -> Follower.OWN.submit(admin::unfollow));
  }

  private Followed follow(Follow request) {
    SchemaAdmin.requireNoDrill(node);
    compareBeforeLeavingFor(request.from());

    Map<String, String> settings = Objects.requireNonNullElse(request.sourceConfig(), Map.of());
    SealedSettings login =
        settings.isEmpty()
            ? null
            : credentials.seal(
                "registry/" + node.env().entropy().hex(16), request.from(), settings);
    var row = new FollowedRegistry(request.from(), login);
    try {
      // It is the controller that will have to reach the registry.
      node.leaders()
          .call(ControllerCalls.GROUP, Follower.CHECK, row, CHECK_WAIT, CHECK_WAIT)
          .join();
    } catch (RuntimeException refused) {
      credentials.shred(login).join();
      throw refused;
    }
    replace(row);
    return new Followed(request.from());
  }

  private Followed unfollow() {
    compareBeforeLeavingFor(null);
    FollowedRegistry before = replace(null);
    return new Followed(before == null ? null : before.url());
  }

  private void compareBeforeLeavingFor(@Nullable String nextUrl) {
    Image image = metadata.latest().join();
    FollowedRegistry now = FollowedRegistry.of(image);
    if (now == null
        || now.url().equals(nextUrl)
        || !PlaintextCopy.isOutstanding(image, PlaintextCopy.FOLLOWED_REGISTRY)) {
      return;
    }

    try {
      node.leaders()
          .call(ControllerCalls.GROUP, Follower.COMPARE, Nothing.NOTHING, CHECK_WAIT, CHECK_WAIT)
          .join();
    } catch (CompletionException failure) {
      throw Refusal.conflict(
          "The registry can't be compared with the cluster's schemas, and may have reused an id. %s If it is gone for good, first run `shredlog copy write-off %s`."
              .formatted(Refusal.of(failure).getMessage(), PlaintextCopy.FOLLOWED_REGISTRY));
    }
  }

  /** The old login goes first, so that no failure leaves one behind that nothing names. */
  private @Nullable FollowedRegistry replace(@Nullable FollowedRegistry after) {
    FollowedRegistry before = FollowedRegistry.of(metadata.latest().join());
    credentials.shred(before == null ? null : before.login()).join();
    metadata
        .update(
            tx -> {
              FollowedRegistry now = FollowedRegistry.of(tx);
              if (!Objects.equals(now, before) && !Objects.equals(now, after)) {
                throw Refusal.conflict("Someone has just changed the registry. Try again.");
              } else if (after == null) {
                FollowedRegistry.remove(tx);
                RegistryCopy.remove(tx);
              } else {
                after.saveIn(tx);
                RegistryCopy.listIfDue(tx);
              }
            })
        .thenCompose(_ -> metadata.awaitSpread())
        .join();
    return before;
  }
}
