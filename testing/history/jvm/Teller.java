import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Writes transfers for ever, as {@code teller} in transfers.py does. */
public final class Teller {
  private static int number;

  public static void main(String[] arguments) throws InterruptedException {
    String name = System.getenv("NAME");
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", System.getenv("BOOTSTRAP"),
            "transactional.id", name,
            "transaction.timeout.ms", 20_000,
            "request.timeout.ms", 4000);
    while (true) {
      var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
      try {
        producer.initTransactions();
        while (true) {
          transfer(producer, name + "-" + ++number);
          Thread.sleep(50);
        }
      } catch (RuntimeException failure) {
        System.err.println(failure);
        producer.close(Duration.ZERO);
      }
    }
  }

  private static void transfer(KafkaProducer<String, String> producer, String transfer) {
    String value = System.getenv("EVENT").replace("?", transfer);
    producer.beginTransaction();
    producer.send(new ProducerRecord<>("ledger", 0, null, value));
    producer.send(new ProducerRecord<>("ledger", 1, null, value));
    producer.flush();
    if (number % 5 == 0) {
      producer.abortTransaction();
    } else {
      System.out.println("asked " + transfer);
      producer.commitTransaction();
      System.out.println("acknowledged " + transfer);
    }
  }
}
