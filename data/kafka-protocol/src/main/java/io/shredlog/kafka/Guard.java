package io.shredlog.kafka;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamRule;
import io.shredlog.cluster.access.Secrets;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.time.AgreedTime;
import io.shredlog.env.RequestScope;
import io.shredlog.grantlease.GrantLease;
import io.shredlog.kafka.logins.TrustedIssuers;
import io.shredlog.kafka.wire.Passwords;
import io.shredlog.kafka.wire.Peer;
import io.shredlog.kafka.wire.Request;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/**
 * Who a client is, and what it may do. Every request is checked against the present users, so a
 * revoked grant, a removed user or a new password takes effect on connections that are open. A node
 * that can't tell throws a refusal, which ends the connection: a denial would not be retried.
 */
public final class Guard implements Passwords {
  private final Metadata metadata;
  private final GrantLease grants;
  private final AgreedTime time;
  private final TrustedIssuers issuers;

  Guard(NodeContext node, GrantLease grants) {
    this.grants = grants;
    this.metadata = node.metadata();
    this.time = node.time();
    this.issuers = new TrustedIssuers(node, this::isCurrent);
  }

  @Override
  public Optional<ScramCredential> find(String name, ScramMechanism mechanism) {
    return credentialsOf(name, mechanism).findFirst();
  }

  @Override
  public List<ScramCredential> former(String name, ScramMechanism mechanism) {
    return credentialsOf(name, mechanism).skip(1).toList();
  }

  /** With no time known, a former password passes here, and its requests are refused retriably. */
  private Stream<ScramCredential> credentialsOf(String name, ScramMechanism mechanism) {
    return Stream.ofNullable(metadata.image().get(User.TABLE, name))
        .filter(user -> !user.isGroup())
        .flatMap(user -> user.verifiers().validAt(time.known().orElse(Long.MIN_VALUE)))
        .map(
            all -> {
              Secrets.Scram keys =
                  mechanism == ScramMechanism.SCRAM_SHA_256 ? all.sha256() : all.sha512();
              return new ScramCredential(
                  all.salt(), keys.storedKey(), keys.serverKey(), all.iterations());
            });
  }

  @Override
  public TrustedIssuers issuers() {
    return issuers;
  }

  /** Refuses, retriably, unless this node {@link #isCurrent}. */
  public void requireCurrent() {
    grants.requireCurrent();
  }

  /** Whether this node can be sure that a right which it doesn't know of was never given. */
  @Override
  public boolean isCurrent() {
    return grants.isCurrent();
  }

  @Override
  public boolean isInTouch() {
    return grants.isInTouch();
  }

  /**
   * The error, which clients take as final, unless this node may only be late to hear of a right.
   */
  public Errors denial(Errors error) {
    requireCurrent();
    return error;
  }

  /** Whether the sender has a grant on a stream or, with none named, on the whole cluster. */
  public boolean allows(Request<?> request, Grant grant, @Nullable String stream) {
    return sender(request, user -> user.has(grant, stream));
  }

  /** Whether the sender may learn that a stream exists, its shape and its offsets. */
  public boolean maySee(Request<?> request, String stream) {
    return sender(request, user -> user.maySee(stream));
  }

  /** Whether the sender may make, change, purge and delete a stream. */
  public boolean mayManage(Request<?> request, String stream) {
    return allows(request, Grant.ADMIN, null)
        || (!stream.isEmpty()
            && allows(request, Grant.MANAGE, stream)
            && StreamRule.allows(metadata.image(), stream));
  }

  /** Whether the sender has a grant to do so to any stream. */
  public boolean mayManageAny(Request<?> request) {
    return sender(request, User::mayManageAny);
  }

  /** Whether the sender may join a consumer group, look at it and move its offsets. */
  public boolean mayUseGroup(Request<?> request, String group) {
    return sender(request, user -> user.mayUseGroup(group));
  }

  /** Whether the sender may see a consumer group's members and offsets. */
  public boolean maySeeGroup(Request<?> request, String group) {
    return sender(request, user -> user.maySeeGroup(group));
  }

  /** Whether the sender may see what concerns the whole cluster, such as everyone's grants. */
  public boolean maySeeCluster(Request<?> request) {
    return allows(request, Grant.ADMIN, null) || allows(request, Grant.DESCRIBE, null);
  }

  /** Whether the sender may produce under a transactional id. */
  public boolean mayTransactAs(Request<?> request, String id) {
    return sender(request, user -> user.mayTransactAs(id));
  }

  /** Whether the sender may look at a transactional id's state. */
  public boolean maySeeTransactionsOf(Request<?> request, String id) {
    return mayTransactAs(request, id) || maySeeCluster(request);
  }

  /** For the changes of a request, which stop if its sender has lost any right since this call. */
  RequestScope.Right rightsOf(Request<?> request) {
    Peer.Login login = request.peer().login();
    User before = login == null ? null : metadata.image().get(User.TABLE, login.user());
    return () -> {
      Duration left = grants.timeLeft();
      if (before != null
          && !sender(
              request,
              now ->
                  now.rights().containsAll(before.rights())
                      && now.groups().containsAll(before.groups()))) {
        throw RequestScope.tooLate("The user's rights have changed since the request came");
      }
      return left;
    };
  }

  private boolean sender(Request<?> request, Predicate<User> test) {
    Peer.Login login = request.peer().login();
    if (login == null) {
      return true;
    }
    grants.require(login.user());
    User user = metadata.image().get(User.TABLE, login.user());
    return user != null && stillHolds(login.proof(), user) && test.test(user);
  }

  private boolean stillHolds(Peer.Proof proof, User user) {
    return switch (proof) {
      case Peer.Password(byte[] key) ->
          user.verifiers().anyValid(valid -> hasKey(valid, key), time::requireKnown);
      case Peer.Vouched vouched -> issuers.stillHolds(vouched, user);
    };
  }

  private static boolean hasKey(Secrets.Verifiers verifiers, byte[] key) {
    return Arrays.equals(verifiers.sha256().storedKey(), key)
        || Arrays.equals(verifiers.sha512().storedKey(), key);
  }
}
