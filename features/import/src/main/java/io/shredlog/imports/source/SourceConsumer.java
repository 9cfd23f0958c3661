package io.shredlog.imports.source;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/**
 * A consumer whose polls are bounded by their decoded size. Kafka's own bounds are compressed bytes
 * and a count. When a deserializer refuses an event, the client returns those before it, and offers
 * that one again at the next poll.
 */
public final class SourceConsumer extends KafkaConsumer<ByteBuffer, ByteBuffer> {
  /** A poll ends with the event that takes it past this. */
  private static final int POLL_BYTES = 4 << 20;

  private static final class Scale implements Deserializer<ByteBuffer> {
    private long bytes;

    /** A record's key and value come with the same headers. */
    private @Nullable Headers ofLastEvent;

    @Override
    public ByteBuffer deserialize(String topic, byte[] data) {
      throw new UnsupportedOperationException();
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public ByteBuffer deserialize(String topic, Headers headers, ByteBuffer data) {
      if (headers != ofLastEvent) {
        if (bytes > POLL_BYTES) {
          throw new SerializationException("The poll is full.");
        }
        ofLastEvent = headers;
        for (Header header : headers) {
          bytes += header.value() == null ? 0 : header.value().length;
        }
      }
      bytes += data.remaining();
      return data;
    }
  }

  private final Scale scale;

  SourceConsumer(Map<String, Object> settings) {
    this(settings, new Scale());
  }

  private SourceConsumer(Map<String, Object> settings, Scale scale) {
    super(settings, scale, scale);
    this.scale = scale;
  }

  @Override
  public ConsumerRecords<ByteBuffer, ByteBuffer> poll(Duration timeout) {
    scale.bytes = 0;
    try {
      return super.poll(timeout);
    } finally {
      scale.ofLastEvent = null;
    }
  }

  /**
   * Whether the last poll ended with large events. The client keeps the last one that it decoded of
   * a paused partition, until that is unassigned.
   */
  public boolean metLargeEvents() {
    return scale.bytes > 2 * POLL_BYTES;
  }
}
