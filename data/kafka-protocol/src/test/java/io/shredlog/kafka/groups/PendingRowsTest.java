package io.shredlog.kafka.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.transactions.Opening;
import io.shredlog.transactions.ProducerEpoch;
import io.shredlog.transactions.TransactionNumber;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingRowsTest {
  private static GroupRecords.Steps opening(long producerId) {
    var opening =
        new Opening(
            "job",
            new TransactionNumber(1, producerId),
            new ProducerEpoch(producerId, (short) 0),
            0);
    return new GroupRecords.Steps(List.of(opening), List.of(), List.of());
  }

  @Test
  void anOpeningFromBeforeARecoveryIsRenewedByNeitherARepeatNorASnapshot() throws IOException {
    var rows = new PendingRows();
    rows.take(opening(1), 0);
    rows.take(opening(1), 1);
    rows.take(opening(2), 1);
    var snapshot = new ByteArrayOutputStream();
    GroupRecords.write(List.of(), rows.saved(), snapshot);

    var restored = new PendingRows();
    restored.take(GroupRecords.read(new ByteArrayInputStream(snapshot.toByteArray())).steps(), 0);
    assertThat(restored.predatesRecovery(1, 1)).isTrue();
    assertThat(restored.predatesRecovery(2, 1)).isFalse();
  }
}
