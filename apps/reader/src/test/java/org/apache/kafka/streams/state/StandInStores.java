package org.apache.kafka.streams.state;

import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.Deserializer;

/** Calls a deserializer from where Kafka Streams' stores do. */
public final class StandInStores {
  private StandInStores() {}

  public static <T> T read(Deserializer<T> deserializer, String changelog, byte[] value) {
    return deserializer.deserialize(changelog, new RecordHeaders(), value);
  }

  /** A store that would have kept the value's headers, had there been any. */
  public static final class WithHeaders {
    private WithHeaders() {}

    public static <T> T read(Deserializer<T> deserializer, String changelog, byte[] value) {
      return deserializer.deserialize(changelog, new RecordHeaders(), value);
    }
  }
}
