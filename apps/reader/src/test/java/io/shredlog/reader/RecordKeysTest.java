package io.shredlog.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Clock;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.blanks.ErasedBranches;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.lending.Lending.Blank;
import io.shredlog.sealing.lending.Lending.KeyReply;
import io.shredlog.sealing.lending.Lending.KeyRequest;
import io.shredlog.sealing.lending.Lending.Renewal;
import io.shredlog.sealing.lending.Lending.Renewed;
import io.shredlog.sealing.lending.Lending.SourceReply;
import io.shredlog.sealing.schema.Schema;
import io.shredlog.sealing.schema.Type;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the library leaves of a record's key can be decoded. */
class RecordKeysTest {
  /** A cluster in which everyone has been erased. */
  private record Emptied(StreamRules rules) implements Lender, Clock {
    @Override
    public Renewed renew(Renewal renewal) {
      return new Renewed(true, new byte[0], renewal.position() < 0, 0, null);
    }

    @Override
    public KeyReply keys(KeyRequest request) {
      byte[] outcomes = new byte[request.ids().length / KeyId.SIZE];
      Arrays.fill(outcomes, (byte) KeyBatch.Outcome.ERASED.ordinal());
      return new KeyReply(outcomes, new byte[outcomes.length * KeyBatch.KEY_SIZE], 0, null, null);
    }

    @Override
    public SourceReply source(String stream) {
      return new SourceReply(false, true);
    }

    @Override
    public Blank blank(Blank stored) {
      return ErasedBranches.mend(rules, stored);
    }

    @Override
    public long nanos() {
      return 1;
    }

    @Override
    public long epochMillis() {
      return 0;
    }
  }

  /**
   * Both keys are erased. They read as false and true, though a value may look like a placeholder.
   */
  @ParameterizedTest
  @ValueSource(strings = {"0a050801120162", "0a0e0801120a73687265646c6f675f31"})
  void anErasedBooleanKeyHidesNoOtherEntry(String second) {
    Type votes = Type.map(new Type(Type.Kind.BOOLEAN, ""), new Type(Type.Kind.STRING, ""));
    Type poll =
        new Type(Type.Kind.RECORD, "Poll").add(new Type.Member("m", votes, 1, Type.Absence.EMPTY));
    Schema schema = Schema.protobuf(List.of(new Schema.Message(poll, List.of())));
    var policy =
        Policy.parse(
            "{version: 2, entities: {e: {clear: ['key:$', $], people: [{id: 'key:$.m.*', owns: 'key:$.m.*~'}]}}}");
    var hasher = new PersonHasher(new byte[16]);
    var cluster =
        new Emptied(new StreamRules(policy, hasher, hasher.quarantine("s", 0)).with(_ -> schema));
    byte[] key = HexFormat.of().parseHex("000000000100" + "0a050800120161" + second);
    Event opened = open(cluster, sealed(cluster, key));

    assertThat(opened.headerText("shredlog-erased")).contains("key:$.m");
    assertThat(opened.key()).isEqualTo(key);
    assertThat(opened.value()).isEqualTo(key);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRestOfAnErasedKeyIsLeftUnlessItIsARows(boolean row) {
    var policy =
        Policy.parse(
            "{version: 2, entities: {e: {clear: ['key:$.shop'], people: [{id: 'key:$.user', owns: [$]}]}}}");
    var hasher = new PersonHasher(new byte[16]);
    var cluster = new Emptied(new StreamRules(policy, hasher, hasher.quarantine("s", 0)));
    Event sealed = sealed(cluster, "{\"shop\":1,\"user\":7}".getBytes(StandardCharsets.UTF_8));
    var headers = new ArrayList<>(sealed.headers());
    if (row) {
      headers.add(new Event.Header("shredlog-row", "true".getBytes(StandardCharsets.UTF_8)));
    }

    Event opened = open(cluster, new Event(0, 0, sealed.key(), sealed.value(), headers));

    assertThat(opened.keyText()).isEqualTo(row ? null : "{\"shop\":1,\"user\":null}");
    assertThat(opened.headers()).map(Event.Header::name).doesNotContain("shredlog-row");
  }

  private static Event sealed(Emptied cluster, byte[] keyAndValue) {
    var plan = new SealPlan();
    var keys = new KeyBatch();
    var sealed = new EventBatch();
    var sent = EventBatch.of(List.of(new Event(0, 0, keyAndValue, keyAndValue, List.of())));
    plan.scan(cluster.rules, sent, Form.PRODUCED, keys);
    for (int entry = 0; entry < keys.size(); entry++) {
      keys.setLive(entry, new byte[KeyBatch.KEY_SIZE], 0);
    }
    assertThat(plan.findings()).isEmpty();
    plan.seal(new Random(1), sealed);
    return sealed.event(0);
  }

  private static Event open(Emptied cluster, Event sealed) {
    var reader = new SealedReader(cluster, cluster, Duration.ofMillis(200), 10, false);
    reader.renewer().renew();
    return reader.openEvents("s", List.of(sealed)).getFirst();
  }
}
