package io.shredlog.migration;

import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.ERASED_IN_PART;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static io.shredlog.migration.Quayside.STREAM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.marks.ExpectedPolicy;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.PurposeHandler;
import io.shredlog.erasureapi.ReadmitHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.Event;
import io.shredlog.schemas.Definition;
import io.shredlog.schemas.SchemaRoutes;
import io.shredlog.sealing.schema.Schema;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An event that does not say which life its people are in may be of any of them. */
class UnstampedEventsTest {
  private static final String OWN =
      "entities: {'*': {clear: [$.id, $.sum], people: [{id: $.id, owns: [$.text]}]}}";
  private static final String TAXED = OWN.replace("owns", "purpose: tax, owns");
  private static final String FRAMED = "version: 2\n" + OWN;
  private static final String SCHEMA =
      "{'type':'record','name':'Order','fields':[{'name':'id','type':'string'},{'name':'text','type':'string'}]}";
  private static final String HERS = "{'id':'ada','text':'NEW'}";
  private static final String AVRO = "\0\0\0\0\2\6ada\6NEW";

  private Quayside site;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMigrationGivesHerNewValuesToNoKeyThatHerEarlierLifeKeeps(boolean undated) {
    begin(null, true);
    site.append(0, List.of(event(undated ? -1 : now(), HERS)));

    assertThat(refusalOf(TAXED, null)).contains("offset 0", "--drop-readmitted");
    hold();
    assertThat(refusalOf(TAXED, true)).contains("offset 0", "legal hold");
  }

  @Test
  void butWhatSheWroteBeforeHerErasureIsKeptForThatLife() {
    begin(null, true);
    site.append(0, List.of(event(now() - 3_600_000, HERS)));

    site.readers(TAXED).writers().backfill().cutover().retire();

    assertThat(served()).contains("NEW");
  }

  @Test
  void aMigrationWaitsForTheSchemaOfAnEventThatMayBeHers() {
    begin(null, false);
    site.append(0, List.of(event(now(), AVRO)));

    assertThat(refusalOf(FRAMED, null)).contains("lacks schema 2");
    addSchema();
    assertThat(refusalOf(FRAMED, null)).contains("offset 0", "--drop-readmitted");
  }

  @Test
  void anImportHearsOfAPolicyBeforeItsSearchEndsThoughNobodyIsReadmitted() {
    site = new Quayside(1, 1);
    site.erase(KEY_DESTROYED, "ben");
    hold();
    pretendToImport();

    site.readers(OWN);

    var rows = site.anyNode().metadata().image();
    assertThat(ExpectedPolicy.textFor(rows, StreamInfo.require(rows, STREAM).id())).startsWith(OWN);
  }

  @Test
  void anAppendBeforeWritersWaitsForItsSchemaToo() {
    begin(null, false);
    site.readers(FRAMED);

    assertThat(tryAppend(event(now(), AVRO)).outcome()).isEqualTo(Outcome.TRY_AGAIN);
    addSchema();
    site.writers().append(0, List.of(event(now(), AVRO)));
    assertThat(served()).contains("NEW");
  }

  @Test
  void oneThatIsDatedInHerEndedLifeIsNotTakenThenEither() {
    begin(null, false);
    site.readers(OWN);

    assertThat(tryAppend(event(now() - 3_600_000, HERS)).outcome()).isNotEqualTo(Outcome.OK);
    assertThat(served()).isEqualTo("[]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHoldKeepsAnEventThatHasOnlyHerClearId(boolean forAPurpose) {
    begin(null, false);
    site.append(0, List.of(event(now(), "{'id':'ada','sum':9}")));
    hold();
    site.readers(forAPurpose ? TAXED : OWN).writers().backfill().cutover().retire();

    assertThat(site.refusal(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, null)))
        .contains("CASE");
  }

  @Test
  void anEventIsNotAssignedToHerWhileALaterLifeKeepsAnything() {
    begin(TAXED + "\nunattributed: quarantine", false);
    erase("T-2", KEY_DESTROYED);
    site.append(0, List.of(event(now(), "{'text':'WHOSE'}")));

    var hers = new QuarantineRoutes.Assignment(STREAM, 0, 0, List.of("ada"));
    assertThat(site.refusal(QuarantineRoutes.ASSIGN, hers)).contains("readmitted");
    assertThat(served()).contains("WHOSE");
  }

  @Test
  void nobodyIsReadmittedBesideAnImportWhoseSourceIsNotListed() {
    begin(OWN, false);
    erase("T-2", ERASED_IN_PART);
    pretendToImport();

    var again = new ReadmitHandler.Readmit(List.of("ada"), "BACK");
    assertThat(site.refusal(ReadmitHandler.READMIT, again)).contains("import is not finished");
  }

  /**
   * She is erased and readmitted. Each life has an invoice elsewhere, and the later will keep it.
   */
  private void begin(String policy, boolean firstLifeKeepsTax) {
    site = new Quayside(1, new Streams.NewStream("other", 1, Contents.SEALED, OWN, 0, 0));
    site.call(
        PurposeHandler.SET, new PurposeHandler.Row("tax", firstLifeKeepsTax ? "10y" : null, null));
    site.call(
        StreamRoutes.CREATE, new Streams.NewStream("invoices", 1, Contents.SEALED, TAXED, 0, 0));
    site.append("invoices", 0, List.of(event(now(), HERS)), 1);
    erase("T-1", firstLifeKeepsTax ? ERASED_IN_PART : ERASED);
    site.call(PurposeHandler.SET, new PurposeHandler.Row("tax", "10y", null));
    site.call(ReadmitHandler.READMIT, new ReadmitHandler.Readmit(List.of("ada"), "BACK"));
    site.append("invoices", 0, List.of(event(now(), HERS)), 1);
    var contents = policy == null ? Contents.PLAINTEXT : Contents.SEALED;
    site.call(StreamRoutes.CREATE, new Streams.NewStream(STREAM, 1, contents, policy, 0, 0));
    site.declare("app", Reads.OPEN);
  }

  private void erase(String ref, ErasureState until) {
    site.call(ErasureRoutes.ERASE, ErasureRoutes.Erase.exactly(List.of("ada"), ref, null));
    site.awaitErasure("ada", until);
  }

  private void pretendToImport() {
    for (int node : Quayside.LOG_NODES) {
      site.cluster.context(node).streams().findMirrorsBy((_, _) -> Optional.of("topic"));
    }
  }

  private void hold() {
    site.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("ada"), "CASE"));
  }

  private void addSchema() {
    String text = SCHEMA.replace('\'', '"');
    site.call(
        SchemaRoutes.ADD, new Definition(2, null, Schema.Format.AVRO, text, null, null, null));
  }

  private String refusalOf(String policy, Boolean drops) {
    var order = new MigrationRoutes.Readers(STREAM, policy, Reads.OPEN, null, drops);
    return site.refusal(MigrationRoutes.READERS, order);
  }

  private Appender.Result tryAppend(Event event) {
    var batch = new Appender.Batch(new PartitionId(STREAM, 0), Quayside.batchOf(List.of(event)));
    return site.world
        .await(site.partitions(site.leader(0)).appender().append(List.of(batch)))
        .getFirst();
  }

  private String served() {
    return site.read("app", 0, 0).stream().map(Event::valueText).toList().toString();
  }

  private long now() {
    return site.anyNode().env().clock().epochMillis();
  }

  private static Event event(long millis, String value) {
    return new Event(0, millis, null, value.replace('\'', '"').getBytes(UTF_8), List.of());
  }
}
