package io.shredlog.reader;

import io.shredlog.records.Event;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's {@code value.deserializer} that opens a sealed record's value and headers, and then
 * hands the value to the consumer's own deserializer. A record that is not sealed passes through,
 * so it can be installed before the consumer's cutover.
 *
 * <p>Kafka never passes a null to a deserializer, so a sealed record key, or a value that is sealed
 * whole, needs {@link SealedReader}.
 */
public final class OpeningDeserializer<T> implements Deserializer<T> {
  public static final String PROFILE = "shredlog.profile";
  public static final String DELEGATE = "shredlog.value.deserializer";
  public static final String PATIENCE = "shredlog.patience.ms";

  /** Off by default: see {@link ReaderSettings#trustingTheClock}. */
  public static final String TRUST_CLOCK = "shredlog.trust.clock";

  /** For a consumer that doesn't use record keys, which may then have sealed fields. */
  public static final String IGNORE_KEYS = "shredlog.ignore.keys";

  private static final ConfigDef SETTINGS =
      new ConfigDef()
          .define(
              PROFILE, ConfigDef.Type.STRING, Importance.HIGH, "The file of the reader's profile.")
          .define(
              DELEGATE,
              ConfigDef.Type.CLASS,
              ByteArrayDeserializer.class,
              Importance.HIGH,
              "Reads the opened value.")
          .define(
              PATIENCE,
              ConfigDef.Type.LONG,
              30_000L,
              Importance.LOW,
              "How long to wait for an unreachable cluster.")
          .define(
              IGNORE_KEYS,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.MEDIUM,
              "Takes records whose keys have sealed fields, which stay null.")
          .define(
              TRUST_CLOCK,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.MEDIUM,
              "Saves a round trip for each record, where no pause can stop the machine's clock.");

  private final StateStores stores = new StateStores();
  private @Nullable SealedReader reader;
  private @Nullable Deserializer<T> delegate;
  private boolean ignoresKeys;

  /** For Kafka to make and configure. */
  public OpeningDeserializer() {}

  /** For a consumer that is given its deserializers. Closing this closes both. */
  public OpeningDeserializer(SealedReader reader, Deserializer<T> delegate) {
    this.reader = reader;
    this.delegate = delegate;
  }

  @Override
  @SuppressWarnings("unchecked") // As in any consumer, the settings vouch for the value's type.
  public void configure(Map<String, ?> settings, boolean isKey) {
    if (isKey) {
      throw new ConfigException(
          "OpeningDeserializer opens values. Use SealedReader for sealed keys.");
    }
    ignoresKeys =
        Boolean.TRUE.equals(
            ConfigDef.parseType(IGNORE_KEYS, settings.get(IGNORE_KEYS), ConfigDef.Type.BOOLEAN));
    if (reader == null) {
      var config = new AbstractConfig(SETTINGS, settings, false);
      delegate = config.getConfiguredInstance(DELEGATE, Deserializer.class);
      delegate.configure(settings, false);
      ReaderSettings profile =
          ReaderSettings.fromProfile(Path.of(config.getString(PROFILE)))
              .withPatience(Duration.ofMillis(config.getLong(PATIENCE)));
      reader =
          SealedReader.connect(
              config.getBoolean(TRUST_CLOCK) ? profile.trustingTheClock() : profile);
    }
  }

  @Override
  public T deserialize(String topic, byte[] value) {
    throw new SerializationException("A record cannot be opened without its headers.");
  }

  @Override
  public T deserialize(String topic, Headers headers, byte[] value) {
    Objects.requireNonNull(reader, "not configured");
    stores.check(reader, topic, headers, value);
    GivenEvent event = KafkaRecords.given(-1, 0, null, value, headers);
    Event opened = reader.openWithoutKey(topic, event, !ignoresKeys);
    // If the delegate throws, Kafka hands the application these headers with the sealed value.
    Headers shown = KafkaRecords.replace(new RecordHeaders(), opened.headers());
    T read = Objects.requireNonNull(delegate).deserialize(topic, shown, opened.value());
    KafkaRecords.replace(headers, List.of());
    shown.forEach(headers::add);
    return read;
  }

  @Override
  public void close() {
    if (reader != null && delegate != null) {
      reader.close();
      delegate.close();
    }
  }
}
