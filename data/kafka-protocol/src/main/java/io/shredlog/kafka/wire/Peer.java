package io.shredlog.kafka.wire;

import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/**
 * The other end of a connection.
 *
 * @param login who proved their password; null only on an open loopback cluster
 * @param library the name that the client gave its software, or empty
 */
public record Peer(InetAddress address, @Nullable Login login, String library) {
  /**
   * A proven identity.
   *
   * @param salt that of the password which was proved, so that a new password ends the login
   */
  public record Login(String user, byte[] salt) {}

  /** Whether the client is Apache Kafka's own. */
  public boolean isJava() {
    return library.equals("apache-kafka-java");
  }

  /** Whether the client is kafka-python, or gives no name, as its older releases don't. */
  public boolean mayBeKafkaPython() {
    return library.isEmpty() || library.equals("kafka-python");
  }

  /**
   * Whether the client is librdkafka, under a name that its bindings or its best-known users give.
   */
  public boolean isLibrdkafka() {
    return library.contains("rdkafka")
        || library.startsWith("confluent-kafka-")
        || library.equals("karafka")
        || library.equals("ClickHouse");
  }
}
