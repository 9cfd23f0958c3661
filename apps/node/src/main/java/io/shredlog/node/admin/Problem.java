package io.shredlog.node.admin;

import io.shredlog.env.Refusal;

/** The body of every failed admin request. */
public record Problem(Refusal.Kind error, String message) {
  static Problem of(Refusal refusal) {
    return new Problem(refusal.kind(), refusal.getMessage());
  }

  public Refusal refusal() {
    return Refusal.received(error, String.valueOf(message), null);
  }

  int status() {
    return switch (error) {
      case INVALID -> 400;
      case DENIED -> 403;
      case NOT_FOUND -> 404;
      case CONFLICT -> 409;
      case INTERNAL -> 500;
      case NOT_LEADER, UNAVAILABLE -> 503;
      case TIMED_OUT -> 504;
    };
  }
}
