package io.shredlog.transactions;

import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.raft.GroupId;

/** The calls between a transaction's coordinator and its participants. */
public final class TransactionCalls {
  /** Asks a participant to open a transaction. */
  public record Open(GroupId participant, Opening opening) {}

  /** Asks a participant to end one. */
  public record End(GroupId participant, Ending ending) {}

  /** See {@link Participant#vouchesFor}. */
  public record Vouch(GroupId participant, ProducerEpoch producer, long ageMillis) {}

  /** What has become of a transaction. */
  public enum Fate {
    UNDECIDED,
    COMMITTED,
    ABORTED,
    /** It never began, or every participant has ended it long since, or its record is lost. */
    UNKNOWN
  }

  public static final Method<Open, Nothing> OPEN =
      Method.of("transaction.open", Method.Lane.APPEND, Open.class, Nothing.class);
  public static final Method<End, Nothing> END =
      Method.of("transaction.end", Method.Lane.APPEND, End.class, Nothing.class);
  public static final Method<Vouch, Boolean> VOUCH =
      Method.of("transaction.vouch", Method.Lane.APPEND, Vouch.class, Boolean.class);
  public static final Method<Opening, Fate> ASK =
      Method.of("transaction.ask", Method.Lane.LIVE, Opening.class, Fate.class);

  /** Asks a node for its {@link RecentIds} of one shard. */
  public static final Method<Integer, String[]> RECENT =
      Method.of("transaction.recent", Method.Lane.BULK, Integer.class, String[].class);

  private TransactionCalls() {}
}
