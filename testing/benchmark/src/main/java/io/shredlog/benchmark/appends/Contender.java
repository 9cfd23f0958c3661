package io.shredlog.benchmark.appends;

import java.util.List;

/** A running cluster that takes appends. Closing it stops it and deletes its files. */
public interface Contender extends AutoCloseable {
  /** The consumer that reads everything back. */
  String READER = "read-back";

  String bootstrap();

  /** Makes a stream with three replicas, and returns when it is ready. */
  void create(String stream, int partitions);

  /** Every process whose CPU counts. */
  List<ProcessHandle> servers();

  default long cpuNanos() {
    return servers().stream()
        .mapToLong(server -> server.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }

  /** Called once the producers have their transactional ids. */
  default void beforeTransactions() {}

  @Override
  void close();
}
