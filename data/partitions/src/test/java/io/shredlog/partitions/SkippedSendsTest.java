package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.order;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.transactions.coordinator.Verdict;
import org.junit.jupiter.api.Test;

/** Each way in which kafkajs can spoil a transaction, as the servers see it. */
class SkippedSendsTest {
  private final LogWorld log = LogWorld.plaintext(1);
  private final SimProducer producer = SimProducer.started(log, "js", ofSeconds(60));

  SkippedSendsTest() {
    producer.passesForKafkajs = true;
    producer.hangUp();
    producer.init(ofSeconds(60), null);
  }

  private void writeToBoth(String buyer) {
    producer.write(0, order(buyer));
    producer.write(1, order(buyer));
  }

  private void elect() {
    log.cluster.machine(log.leader()).cutPower();
    log.world.runFor(ofSeconds(5));
  }

  private void assertRefusedUntilItStartsAgain(Verdict commit) {
    assertThat(commit).isEqualTo(Verdict.FENCED);
    assertThat(producer.init(ofSeconds(60), null)).isEqualTo(Verdict.OK);
    writeToBoth("zed");
    assertThat(producer.commitAsKafkajs(true)).isEqualTo(Verdict.OK);
    assertThat(log.values("reader")).containsExactly(order("zed"));
  }

  @Test
  void aPartitionWasNamedAndNeverWritten() {
    producer.write(0, order("ada"));
    producer.add(1);

    assertRefusedUntilItStartsAgain(producer.commitAsKafkajs(true));
  }

  @Test
  void aLaterSendMayHideThatAnEarlierOneWentToTheOldLeader() {
    elect();
    writeToBoth("ada");

    assertRefusedUntilItStartsAgain(producer.commitAsKafkajs(true));
  }

  @Test
  void theNamingOfAPartitionWasRefused() {
    producer.write(0, order("ada"));

    assertRefusedUntilItStartsAgain(producer.commitAsKafkajs(false));
  }

  @Test
  void theNamingOfAPartitionMayBeLostWithItsConnection() {
    producer.write(0, order("ada"));
    producer.hangUp();

    assertRefusedUntilItStartsAgain(producer.commitAsKafkajs(true));
  }

  @Test
  void anElectionDoesNotHarmATransactionOnOnePartition() {
    elect();
    producer.write(0, order("ada"));

    assertThat(producer.commitAsKafkajs(true)).isEqualTo(Verdict.OK);
  }

  @Test
  void aBatchCameAgainSoASlowPartitionsMayHaveBeenRenumbered() {
    writeToBoth("ada");
    producer.sequences[1] = 0;
    writeToBoth("ada");

    assertRefusedUntilItStartsAgain(producer.commitAsKafkajs(true));
  }

  @Test
  void aFirstTryMayBeLostWithItsConnection() {
    writeToBoth("ada");
    producer.end(false);
    producer.hangUp();
    writeToBoth("ben");

    assertRefusedUntilItStartsAgain(producer.commitAsKafkajs(true));
  }

  @Test
  void aBatchOutlivedItsAbort() {
    producer.add(0);
    producer.end(false);
    producer.write(0, order("delayed"));
    producer.sequences[0] = 0;
    producer.send(0, order("ben"), 1);

    assertRefusedUntilItStartsAgain(producer.commitAsKafkajs(true));
  }

  @Test
  void anAbortDoesNotHarmTheNextTransaction() {
    writeToBoth("ada");
    producer.end(false);
    writeToBoth("ben");

    assertThat(producer.commitAsKafkajs(true)).isEqualTo(Verdict.OK);
  }
}
