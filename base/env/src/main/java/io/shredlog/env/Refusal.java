package io.shredlog.env;

import org.jspecify.annotations.Nullable;

/**
 * An expected failure, which crosses the network intact. Its message is shown to users: one
 * sentence with the cause, then the next step, and never a personal value.
 */
public final class Refusal extends RuntimeException {
  /** What the caller may conclude. */
  public enum Kind {
    /** The request is wrong, and will be again. */
    INVALID,
    /** What it names does not exist. */
    NOT_FOUND,
    /** It does not fit the present state. */
    CONFLICT,
    /** The caller lacks the right. */
    DENIED,
    /** Not done: ask the group's leader. */
    NOT_LEADER,
    /** Not done: try again. */
    UNAVAILABLE,
    /** It may or may not have been done. */
    TIMED_OUT,
    /** A fault of ours; the serving node's log has more. */
    INTERNAL
  }

  private final Kind kind;
  private final transient @Nullable NodeId leader;
  private final @Nullable RefusalReason reason;

  public Refusal(Kind kind, String message, @Nullable NodeId leader) {
    this(kind, message, leader, null);
  }

  private Refusal(
      Kind kind, String message, @Nullable NodeId leader, @Nullable RefusalReason reason) {
    super(message, null, false, false);
    this.kind = kind;
    this.leader = leader;
    this.reason = reason;
  }

  /** A refusal whose message begins so, and goes on to give the reason. */
  public static Refusal because(Kind kind, String beginning, RefusalReason reason) {
    return new Refusal(kind, beginning + reason.ending, null, reason);
  }

  /** A refusal as another process sent it. */
  public static Refusal received(Kind kind, String message, @Nullable NodeId leader) {
    return new Refusal(kind, message, leader, RefusalReason.decode(message));
  }

  public static Refusal invalid(String message) {
    return new Refusal(Kind.INVALID, message, null);
  }

  public static Refusal notFound(String message) {
    return new Refusal(Kind.NOT_FOUND, message, null);
  }

  public static Refusal conflict(String message) {
    return new Refusal(Kind.CONFLICT, message, null);
  }

  public static Refusal denied(String message) {
    return new Refusal(Kind.DENIED, message, null);
  }

  public static Refusal notLeader(@Nullable NodeId leader) {
    return new Refusal(Kind.NOT_LEADER, "This node is not the leader. Try again.", leader);
  }

  public static Refusal unavailable(String message) {
    return new Refusal(Kind.UNAVAILABLE, message, null);
  }

  public static Refusal timedOut(String message) {
    return new Refusal(Kind.TIMED_OUT, message, null);
  }

  /** The refusal inside a failure. Anything else is internal, and only its class is named. */
  public static Refusal of(Throwable error) {
    Throwable cause = Futures.cause(error);
    return cause instanceof Refusal refusal
        ? refusal
        : new Refusal(
            Kind.INTERNAL,
            "Internal error (" + cause.getClass().getName() + "). See the node's log.",
            null);
  }

  public Kind kind() {
    return kind;
  }

  @Nullable RefusalReason reason() {
    return reason;
  }

  /** The same, for a request that may have been done after all. */
  Refusal inDoubt() {
    return new Refusal(Kind.TIMED_OUT, getMessage(), null, reason);
  }

  /** With {@link Kind#NOT_LEADER}, the node that may lead. */
  public @Nullable NodeId leader() {
    return leader;
  }

  /** Whether the same request may succeed later. */
  public boolean retriable() {
    return kind == Kind.NOT_LEADER || kind == Kind.UNAVAILABLE || kind == Kind.TIMED_OUT;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
