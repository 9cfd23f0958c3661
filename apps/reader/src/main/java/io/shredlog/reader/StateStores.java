package io.shredlog.reader;

/**
 * Kafka Streams restores a store from a stream's bytes, and keeps their headers only if the store
 * is of a kind that says so. A sealed value has then lost its seal, and only its caller tells it
 * from one that never had any.
 */
final class StateStores {
  private static final String STREAMS = "org.apache.kafka.streams.";
  private static final String CONSUMER = "org.apache.kafka.clients.";

  private StateStores() {}

  /** Whether this thread is deserializing for a store that keeps no headers. */
  static boolean callerDropsHeaders() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .map(StackWalker.StackFrame::getClassName)
                    .filter(name -> name.startsWith(STREAMS) || name.startsWith(CONSUMER))
                    .findFirst())
        .filter(name -> name.startsWith(STREAMS + "state.") && !name.contains("Headers"))
        .isPresent();
  }
}
