package io.shredlog.reader;

import java.io.File;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/**
 * Kafka Streams restores a store from a stream's bytes, and keeps their headers only if the store
 * is then of a kind that says so. Otherwise a sealed value has lost its seal, and only where it
 * comes from tells it from one that never had any. Thread-safe.
 */
final class StateStores {
  static final String STREAMS = "org.apache.kafka.streams.";
  private static final String CONSUMER = "org.apache.kafka.clients.";

  private final ConvertedStores converted = new ConvertedStores();

  /** Throws if this thread is deserializing for a store that may have dropped the value's seal. */
  void check(SealedReader reader, String stream, Headers headers, byte @Nullable [] value) {
    Optional<String> store = callingStore();
    if (store.isEmpty()) {
      return;
    }
    if (!store.get().contains("Headers")) {
      if (reader.isServedSealed(stream)) {
        throw refusal(
            "A state store keeps the values of '%s' without their headers, so sealed ones can't be opened. Set dsl.store.format=HEADERS, or use a store that keeps headers. Or declare the consumer `open`, and use your own deserializer. Then delete the job's state folder."
                .formatted(stream));
      }
    } else if (!headers.iterator().hasNext() && value != null) {
      List<File> folders = converted.find();
      if (!folders.isEmpty() && reader.isServedSealed(stream)) {
        folders.forEach(ConvertedStores::mark);
        throw refusal(
            "The store in %s was filled before it kept headers, so it may have values of '%s' that can't be opened. Stop the job, and delete its state folder."
                .formatted(folders.getFirst(), stream));
      }
    }
  }

  private static Optional<String> callingStore() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .map(StackWalker.StackFrame::getClassName)
                    .filter(name -> name.startsWith(STREAMS) || name.startsWith(CONSUMER))
                    .findFirst())
        .filter(name -> name.startsWith(STREAMS + "state."));
  }

  private static ReaderException refusal(String message) {
    return new ReaderException(message, false, null);
  }
}
