package io.shredlog.kafka;

import io.shredlog.cluster.Access;
import io.shredlog.cluster.Grant;
import io.shredlog.kafka.wire.Peer;
import io.shredlog.kafka.wire.Request;
import org.jspecify.annotations.Nullable;

/** What a request's sender may do. It is asked for every request, so a revocation needs no more. */
public final class Guard {
  private final Access access;

  Guard(Access access) {
    this.access = access;
  }

  /** Whether the sender has a grant on a stream or, with none named, on the whole cluster. */
  public boolean allows(Request<?> request, Grant grant, @Nullable String stream) {
    Peer.Login login = request.peer().login();
    return login == null || access.allows(login.user(), grant, stream);
  }

  /** Whether the sender may learn that a stream exists, its shape and its offsets. */
  public boolean maySee(Request<?> request, String stream) {
    return allows(request, Grant.READ, stream)
        || allows(request, Grant.WRITE, stream)
        || allows(request, Grant.ADMIN, null);
  }

  /** Whether the sender may join a consumer group, look at it and move its offsets. */
  public boolean mayUseGroup(Request<?> request, String group) {
    return group.equals(request.consumer()) || allows(request, Grant.ADMIN, null);
  }
}
