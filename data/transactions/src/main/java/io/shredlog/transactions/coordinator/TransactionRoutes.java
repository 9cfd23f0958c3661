package io.shredlog.transactions.coordinator;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.Route;
import io.shredlog.transactions.coordinator.Transaction.Stage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The admin API of transactions. */
public final class TransactionRoutes {
  /** What to list: the ids with an unfinished transaction, or all. */
  public record Which(boolean all) {}

  /** A transactional id. */
  public record Named(String id) {}

  /**
   * An id and its latest transaction.
   *
   * @param state absent if it has had none
   * @param participants the partitions, as {@code STREAM-N}, and the consumer-group shards of an
   *     unfinished one
   */
  public record Listed(
      String id,
      long producerId,
      int epoch,
      @Nullable Stage state,
      @Nullable Long ageMillis,
      int timeoutMillis,
      List<String> participants) {}

  public static final Route<Which, Listed[]> LIST =
      Route.query(
          "transaction/list",
          "List the unfinished transactions, oldest first.",
          Grant.ADMIN,
          Which.class,
          Listed[].class);
  public static final Route<Named, Listed> ABORT =
      Route.action(
          "transaction/abort",
          "Abort an open transaction, and fence its producer.",
          Grant.ADMIN,
          Named.class,
          Listed.class);

  private TransactionRoutes() {}
}
