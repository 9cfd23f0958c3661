package io.shredlog.migration;

import static io.shredlog.migration.Quayside.STREAM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.partitions.GuessedKeys;
import io.shredlog.records.Event;
import io.shredlog.schemas.Definition;
import io.shredlog.schemas.SchemaRoutes;
import io.shredlog.sealing.schema.Schema;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Binary record keys, some of which are byte for byte a framed key of someone else. */
class BinaryKeysTest {
  private static final String UNSAID =
      """
      version: 2
      type: schema
      entities:
        "*":
          clear: [key]
          people: [{id: key, owns: [$.name]}]
      """;

  /** Its eight bytes are also the long 8192 under schema 1. */
  private static final long LOOKS_FRAMED = 25_198_593;

  private static final String ITS_NAME = "0x0000000001808001";

  private static String saying(String form) {
    return UNSAID.replace("id: key,", "id: key, as: " + form + ",");
  }

  private static Event user(long id) {
    byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(id).array();
    return new Event(0, 1, key, "{\"name\":\"Ada\"}".getBytes(UTF_8), List.of());
  }

  private static Quayside with(Quayside quayside, Event... events) {
    quayside.call(
        SchemaRoutes.ADD,
        new Definition(1, null, Schema.Format.AVRO, "\"long\"", null, null, null));
    quayside.append(0, List.of(events));
    return quayside.declare("app", Reads.OPEN);
  }

  /** A cluster that has just switched to this release, with a policy from before. */
  private static Quayside upgradedWith(long seed, Event... events) {
    var stream = new Streams.NewStream(STREAM, 1, StreamInfo.Contents.SEALED, UNSAID, 0, 0);
    Quayside quayside = with(new Quayside(seed, stream), events);
    quayside.world.runFor(ofSeconds(3));
    quayside.world.await(
        quayside
            .anyNode()
            .metadata()
            .update(tx -> tx.delete(MisplacedValues.TABLE, "inheritance-noted")));
    quayside.world.runFor(ofSeconds(5));
    return quayside;
  }

  private static List<Boolean> named(Quayside quayside) {
    return quayside.read("app", 0, 0).stream()
        .map(event -> new String(event.value(), UTF_8).contains("Ada"))
        .toList();
  }

  @Test
  void aNewPolicyMustSayWhichItsKeysAre() {
    Quayside quayside = with(new Quayside(1, 1), user(4711), user(LOOKS_FRAMED));

    assertThatThrownBy(() -> quayside.readers(UNSAID))
        .hasMessageContainingAll("line 6", "`as: schema`", "`as: bytes`");

    quayside.readers(saying("bytes")).writers().backfill().cutover().retire();
    quayside.erase(ErasureState.ERASED, "8192");
    assertThat(named(quayside)).containsExactly(true, true);
    quayside.erase(ErasureState.ERASED, ITS_NAME);
    assertThat(named(quayside)).containsExactly(true, false);
  }

  @Test
  void keysThatAnEarlierPolicyTookBothWaysHoldErasuresUntilTheyAreMigrated() {
    Quayside quayside = upgradedWith(2, user(4711), user(LOOKS_FRAMED));

    quayside.erase(ErasureState.KEY_DESTROYED, ITS_NAME);
    quayside.world.runFor(ofSeconds(5));
    assertThat(quayside.erasure(ITS_NAME).state()).isEqualTo(ErasureState.KEY_DESTROYED);

    quayside.readers(saying("bytes")).writers().backfill().cutover().retire();
    quayside.awaitErasure(ITS_NAME, ErasureState.ERASED);
    assertThat(named(quayside)).containsExactly(true, false);
  }

  @Test
  void aKeyThatComesAfterTheUpgradeUnderAnEarlierPolicyIsReachedOrHoldsErasures() {
    Quayside quayside = upgradedWith(5, user(4711));
    quayside.append(0, List.of(user(LOOKS_FRAMED)));

    quayside.erase(ErasureState.KEY_DESTROYED, ITS_NAME);
    quayside.world.runFor(ofSeconds(15));

    boolean erased = quayside.erasure(ITS_NAME).state() == ErasureState.ERASED;
    assertThat(erased && named(quayside).getLast()).as("still read after it is erased").isFalse();

    quayside.readers(saying("bytes")).writers().backfill().cutover().retire();
    quayside.awaitErasure(ITS_NAME, ErasureState.ERASED);
    assertThat(named(quayside)).containsExactly(true, false);
  }

  @Test
  void anAmendmentCanSayThatTheyWereFramedAfterAll() {
    Quayside quayside = upgradedWith(3, user(4711), user(LOOKS_FRAMED));

    quayside.amend(saying("schema")).erase(ErasureState.ERASED, "8192");

    assertThat(named(quayside)).containsExactly(true, false);
    assertThatThrownBy(() -> quayside.amend(UNSAID)).hasMessageContaining("`as: schema`");
  }

  @Test
  void anEarlierPolicyWhoseKeysAllLookFramedGoesOnAsItWasButErasuresWaitUntilItSaysSo() {
    Quayside quayside = upgradedWith(4, user(LOOKS_FRAMED));

    quayside.amend(UNSAID + "not_ids: []\n").erase(ErasureState.KEY_DESTROYED, "8192");
    quayside.awaitAlarm("erasure-blocked");
    assertThat(named(quayside)).containsExactly(false);
    assertThat(quayside.erasure("8192").state()).isEqualTo(ErasureState.KEY_DESTROYED);

    quayside.amend(saying("schema")).awaitErasure("8192", ErasureState.ERASED);
  }

  @Test
  void theSearchFindsSuchKeysThatAnEarlierReleaseSealed() {
    Quayside quayside = upgradedWith(6, user(LOOKS_FRAMED));
    quayside.world.await(
        quayside
            .anyNode()
            .metadata()
            .update(
                tx -> {
                  tx.all(PlaintextCopy.TABLE).forEach(c -> tx.delete(PlaintextCopy.TABLE, c.id()));
                  tx.delete(MisplacedValues.TABLE, "inheritance-noted");
                }));
    quayside.world.runFor(ofSeconds(5));

    assertThat(quayside.copies()).map(PlaintextCopy::kind).containsExactly(GuessedKeys.KIND);
  }

  @Test
  void deletingTheStreamLeavesOnlyWhatItsSealedConsumersKept() {
    Quayside quayside = upgradedWith(8, user(LOOKS_FRAMED)).declare("archive", Reads.SEALED);

    quayside.call(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, null));
    quayside.erase(ErasureState.KEY_DESTROYED, ITS_NAME);
    quayside.world.runFor(ofSeconds(5));

    assertThat(quayside.copies()).map(PlaintextCopy::kind).containsExactly(Recipients.KEPT);
    quayside.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("archive"));
    quayside.awaitErasure(ITS_NAME, ErasureState.ERASED);
  }

  @Test
  void anEarlierPolicyWhoseKeysNeverLookFramedHoldsNothingUp() {
    Quayside quayside = upgradedWith(7, user(4711));

    assertThat(quayside.copies()).isEmpty();
  }

  @Test
  void aNodeThatIsDownAtTheDeletionHoldsErasuresUntilItHasDeletedThem() {
    Quayside quayside = upgradedWith(9, user(LOOKS_FRAMED));
    quayside.machine(3).kill();
    quayside.world.runFor(ofSeconds(10));

    quayside.call(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, null));
    quayside.erase(ErasureState.KEY_DESTROYED, ITS_NAME);
    quayside.world.runFor(ofSeconds(15));

    assertThat(quayside.erasure(ITS_NAME).state()).isEqualTo(ErasureState.KEY_DESTROYED);
    quayside.cluster.startAll();
    quayside.awaitErasure(ITS_NAME, ErasureState.ERASED);
  }
}
