package io.shredlog.imports;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.imports.ImportJob.Topic;
import io.shredlog.imports.ImportJob.Turn;
import io.shredlog.imports.restore.SavedImportsTest;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobPoliciesTest {
  private final MetadataEdit tx = new SavedImportsTest.Tables();
  private final ImportJob job = new ImportJob("source", "kafka:9092", null, List.of(), 0);

  @Test
  void aTakenTopicKeepsItsPolicy() {
    job.put(tx, Topic.waiting("orders", Turn.DUE, "given"));
    var taken = new Topic("orders", Turn.TAKEN, null, "topic", "stream");

    job.putTaken(tx, taken);

    assertThat(job.topic(tx, "orders")).isEqualTo(taken.with("given"));
  }

  @Test
  void aJobLearnsThePoliciesThatItLacks() {
    var other = new ImportJob("source~2", "kafka:9092", null, List.of(), 0);
    other.put(tx, Topic.waiting("orders", Turn.EXPECTED, "theirs"));
    other.put(tx, Topic.waiting("staff", Turn.DUE, "theirs"));
    job.put(tx, Topic.waiting("orders", Turn.EXPECTED, "own"));

    job.learnPolicies(tx, other);

    assertThat(job.topic(tx, "orders").policy()).isEqualTo("own");
    assertThat(job.topic(tx, "staff")).isEqualTo(Topic.waiting("staff", Turn.EXPECTED, "theirs"));
  }
}
