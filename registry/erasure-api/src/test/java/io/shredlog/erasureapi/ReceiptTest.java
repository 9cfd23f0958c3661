package io.shredlog.erasureapi;

import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamRule;
import io.shredlog.cluster.Streams;
import io.shredlog.env.Nothing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

class ReceiptTest {
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .changeDefaultPropertyInclusion(i -> i.withValueInclusion(JsonInclude.Include.NON_NULL))
          .build();
  private static final String ED25519_KEY_PREFIX = "302a300506032b6570032100";

  private final SimRegistry registry = new SimRegistry(4);
  private final String key = registry.call(ReceiptHandler.PUBLIC_KEY, Nothing.NOTHING).publicKey();

  @Test
  void aReceiptSaysWhetherAnyEventMatched() {
    registry.enrol("ada");
    registry.erase(ERASED, "ada", "ben");
    registry.erase(ERASED, "cy");

    assertThat(issue().receipts())
        .map(Receipt::statement)
        .map(s -> s.ref() + " " + s.people() + " " + s.keysDestroyed() + " " + s.eventsMatched())
        .containsExactly("T-1 2 1 yes", "T-1 1 0 no");
  }

  @Test
  void thereIsNoReceiptUntilErasedAndThenItSaysWhatWasWrittenOff() {
    var lost =
        new PlaintextCopy("x", PlaintextCopy.LOST_DISK, "disk 7", null, null, null, null, 0, null);
    registry.list(lost);
    registry.erase(KEY_DESTROYED, "ada");
    assertThat(issue().receipts()).isEmpty();
    assertThat(issue().unfinished()).isOne();

    var wanted = new ReceiptHandler.Wanted(null, null, null, true);
    Receipt interim = registry.call(ReceiptHandler.RECEIPTS, wanted).receipts().getFirst();
    assertThat(interim.statement().erasedAt()).isNull();
    assertThat(interim.statement().destroyed()).isEmpty();
    assertThat(interim.statement().mayStillHoldPlaintext()).containsExactly("disk 7 (lost-disk x)");
    String text = JSON.writeValueAsString(interim);
    assertThat(parse(text).signedBy(key)).isTrue();
    assertThat(parse(text.replace("\"interim\":true,", "")).signedBy(key)).isFalse();

    registry.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff("x", "stolen"));
    registry.erase(ERASED, "ada");

    Receipt.Statement statement = issue().receipts().getFirst().statement();
    assertThat(statement.writtenOff()).containsExactly("disk 7: written off by officer (stolen)");
    assertThat(statement.eventsMatched()).isEqualTo("unknown");
  }

  @Test
  void itSignsWhatIsDeclaredFreeOfPersonalData() {
    registry.erase(ERASED, "ada");
    assertThat(issue().receipts().getFirst().statement().version()).isOne();
    var node = registry.cluster.context(1);
    var none = StreamInfo.Contents.NO_PERSONAL_DATA;
    registry.world.await(
        node.streams()
            .create(new Streams.NewStream("prices", 1, none, null, 0, 0), "f".repeat(32)));
    var rule = new StreamRule("connect-*", none, null, List.of());
    registry.world.await(
        node.metadata().update(tx -> tx.put(StreamRule.TABLE, rule.pattern(), rule)));

    Receipt receipt = issue().receipts().getFirst();
    assertThat(receipt.statement().declaredNoPersonalData())
        .containsExactly("rule connect-*", "stream prices");
    assertThat(receipt.statement().version()).isEqualTo(5);
    String text = JSON.writeValueAsString(receipt);
    assertThat(parse(text).signedBy(key)).isTrue();
    assertThat(parse(text.replace(",\"stream prices\"", "")).signedBy(key)).isFalse();
  }

  @Test
  void noReceiptIsSignedWhileAKeyStillUnwraps() {
    registry.enrol("ada");
    registry.shardsLie = true;
    registry.erase(ERASED, "ada");

    assertThatThrownBy(this::issue).hasMessageContaining("can still unwrap");
  }

  @Test
  void anyChangeToAReceiptOrAnotherKeyFailsTheCheck() {
    registry.erase(ERASED, "ada");
    String text =
        JSON.writerWithDefaultPrettyPrinter().writeValueAsString(issue().receipts().getFirst());
    String otherKey =
        new SimRegistry(5).call(ReceiptHandler.PUBLIC_KEY, Nothing.NOTHING).publicKey();

    assertThat(parse(text).signedBy(key)).isTrue();
    assertThat(parse(text).signedBy(otherKey)).isFalse();
    assertThat(parse(text.replace(key, otherKey)).signedBy(otherKey)).isFalse();
    assertThat(parse(text.replace("T-1", "T-2")).signedBy(key)).isFalse();
    assertThat(parse("{}").signedBy(key)).isFalse();
    for (String inserted : new String[] {"\"note\":1,", "\"ref\":\"T-2\","}) {
      assertThatThrownBy(() -> parse(text.replace("\"ref\"", inserted + "\"ref\"")))
          .isInstanceOf(JacksonException.class);
    }
  }

  @Test
  void aMemberThatOnlyReadsAsTheSignedOneIsAnAlteration() {
    registry.erase(ERASED, "ada");
    String text = JSON.writeValueAsString(issue().receipts().getFirst());

    for (String altered : new String[] {"1.999", "\"1\"", "1,\"interim\":null"}) {
      assertThatThrownBy(() -> parse(text.replace("\"people\":1", "\"people\":" + altered)))
          .hasMessageContaining("NOT valid");
    }
  }

  @Test
  void otherSoftwareCanCheckAReceiptFromItsDescription() throws GeneralSecurityException {
    registry.erase(ERASED, "ada");
    Receipt receipt = issue().receipts().getFirst();
    var verifier = Signature.getInstance("Ed25519");
    var encoded = new X509EncodedKeySpec(HexFormat.of().parseHex(ED25519_KEY_PREFIX + key));

    verifier.initVerify(KeyFactory.getInstance("Ed25519").generatePublic(encoded));
    verifier.update(JSON.writeValueAsBytes(JSON.convertValue(receipt.statement(), TreeMap.class)));

    assertThat(verifier.verify(HexFormat.of().parseHex(receipt.signature()))).isTrue();
  }

  private static Receipt parse(String text) {
    return Receipt.parse(text.getBytes(UTF_8)).getFirst();
  }

  private ReceiptHandler.Issued issue() {
    return registry.call(ReceiptHandler.RECEIPTS, new ReceiptHandler.Wanted(null, null, null));
  }

  @Test
  void aReceiptOfVersionOneStillVerifiesAndALaterOneIsRefusedAsSuch() throws IOException {
    String stored = Files.readString(Path.of("src/test/resources/receipt-1.json"));
    Receipt receipt = Receipt.parse(stored.getBytes(UTF_8)).getFirst();
    assertThat(receipt.signedBy(receipt.publicKey())).isTrue();

    String later = stored.replace("\"version\" : 1", "\"version\" : 11, \"more\" : 0");
    assertThatThrownBy(() -> Receipt.parse(later.getBytes(UTF_8)))
        .hasMessageContaining("later format");
  }
}
