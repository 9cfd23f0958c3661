package io.shredlog.env;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Why a request was refused, where a caller acts on more than the {@link Refusal.Kind}.
 *
 * <p>Between processes a reason travels as the end of the message, since release 0.3.0 sends no
 * other and refuses a member that it doesn't know. So these endings are a wire format: never reword
 * one.
 */
public enum RefusalReason {
  /** The node's machine says that no process listens. Silence never proves that. */
  STOPPED(" is not running, so it can't be reached."),
  /** The request never left, for any other cause. */
  UNREACHABLE(" can't be reached."),
  /** The node runs, but lacks the method. */
  UNSERVED("A node is starting. Try again."),

  /** The node runs, but the replica that it was asked about is not open. */
  UNOPENED("The node has not opened its replica. Try again."),
  /** See {@link RequestScope}. The refusal is {@code TIMED_OUT} if a change had been sent. */
  TOO_LATE(", so its sender may have given up. Send it again."),
  /** A keeper needs no deposit of metadata, as it follows the controller itself. */
  ADOPTED("This keeper has been adopted."),
  /** A long check has made progress, and goes on from there if the request is repeated. */
  UNFINISHED(" Send the request again at once, and that goes on."),
  /** Some of a request was done, and the rest refused. It is no use to repeat it as things are. */
  STOPPED_PART_WAY(" What was done before that stands."),
  /** A user has lost a right since the sender last read the metadata. */
  OLDER_RIGHTS("Someone's rights have changed since this request was checked. Send it again."),
  /** A node that has been removed had the id, and its certificate and disk would fit. */
  USED_ID(" had that id, and ids are never used again. Choose a higher one."),
  /** The caller has said how large an answer it has room for. */
  LARGER_ANSWER(" is larger than the node that asks has made room for.");

  final String ending;

  RefusalReason(String ending) {
    this.ending = ending;
  }

  /** Whether a failure is a refusal for this reason. */
  public boolean explains(Throwable failure) {
    return Refusal.of(failure).reason() == this;
  }

  /** The message of a refusal for this reason, without the ending. */
  public String strippedFrom(Refusal refusal) {
    return refusal.getMessage().replace(ending, "");
  }

  static @Nullable RefusalReason decode(String message) {
    return Arrays.stream(values())
        .filter(one -> message.endsWith(one.ending))
        .findFirst()
        .orElse(null);
  }
}
