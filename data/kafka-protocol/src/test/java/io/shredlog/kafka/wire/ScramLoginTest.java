package io.shredlog.kafka.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.access.Secrets;
import io.shredlog.env.Entropy;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimWorld;
import java.util.Optional;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.junit.jupiter.api.Test;

class ScramLoginTest {
  private static final byte[] HELLO = "n,,n=ada,r=mine".getBytes(UTF_8);

  private final Entropy entropy = new SimWorld(1).machine(1).boot().entropy();
  private final Secrets secrets = Secrets.random(entropy);
  private final Secrets.Verifiers stored = secrets.verifiers(entropy);

  @Test
  void theRightPasswordLogsInAndAWrongOneDoesNot() throws Exception {
    LoginState right = begin();
    LoginState wrong = begin();

    assertThat(right.challenge(answer(right, secrets.password(), nonce -> nonce))).isPresent();
    assertThat(wrong.challenge(answer(wrong, secrets.token(), nonce -> nonce))).isEmpty();

    assertThat(right.proven().user()).isEqualTo("ada");
    assertThat(wrong.proven()).isNull();
  }

  @Test
  void oldLibrdkafkasDoubledNonceIsTheOnlyOtherOneAccepted() throws Exception {
    LoginState doubled = begin();
    LoginState other = begin();

    assertThat(doubled.challenge(answer(doubled, secrets.password(), n -> "mine" + n))).isPresent();
    assertThat(other.challenge(answer(other, secrets.password(), _ -> "mine"))).isEmpty();
  }

  @Test
  void aNodeThatCatchesUpJustAfterMissingAUserDoesNotDenyThem() {
    var login =
        new LoginState(
            new Passwords() {
              private boolean current;

              @Override
              public Optional<ScramCredential> find(String user, ScramMechanism mechanism) {
                current = true;
                return Optional.empty();
              }

              @Override
              public boolean isCurrent() {
                return current;
              }
            });
    login.handshake(new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-512"), (short) 1);

    assertThatThrownBy(() -> login.challenge(HELLO)).isInstanceOf(Refusal.class);
  }

  @Test
  void aNodeThatHearsFromNobodyClosesTheConnectionBeforeTheExchange() {
    var login =
        new LoginState(
            new Passwords() {
              @Override
              public Optional<ScramCredential> find(String user, ScramMechanism mechanism) {
                return Optional.empty();
              }

              @Override
              public boolean isInTouch() {
                return false;
              }
            });
    var request = new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-512");

    assertThatThrownBy(() -> login.handshake(request, (short) 1)).isInstanceOf(Refusal.class);
  }

  @Test
  void aRecordedLoginCannotBeReplayed() throws Exception {
    byte[] recorded = answer(begin(), secrets.password(), nonce -> nonce);
    LoginState replay = begin();
    replay.challenge(HELLO);

    assertThat(replay.challenge(recorded)).isEmpty();
  }

  @Test
  void nobodyCanAskToActAsAnotherUser() {
    assertThat(begin().challenge("n,a=admin,n=ada,r=mine".getBytes(UTF_8))).isEmpty();
  }

  @Test
  void damagedTokensNeverThrowOrLogAnyoneIn() throws Exception {
    var random = new Random(1);
    byte[] proof = answer(begin(), secrets.password(), nonce -> nonce);
    for (int round = 0; round < 2000; round++) {
      LoginState login = begin();
      for (byte[] token : new byte[][] {HELLO.clone(), proof.clone()}) {
        token[random.nextInt(token.length)] = (byte) random.nextInt(128);
        login.challenge(token);
      }
      assertThat(login.proven()).isNull();
    }
  }

  private LoginState begin() {
    var credential =
        new ScramCredential(
            stored.salt(),
            stored.sha512().storedKey(),
            stored.sha512().serverKey(),
            stored.iterations());
    var login =
        new LoginState((user, _) -> Optional.of(credential).filter(_ -> user.equals("ada")));
    login.handshake(new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-512"), (short) 1);
    return login;
  }

  /** Plays the client's first round, and returns its final token. */
  private static byte[] answer(LoginState login, String password, UnaryOperator<String> nonce)
      throws Exception {
    var scram = new ScramFormatter(ScramMechanism.SCRAM_SHA_512);
    var challenge = new ServerFirstMessage(login.challenge(HELLO).orElseThrow());
    var answer = new ClientFinalMessage("n,,".getBytes(UTF_8), nonce.apply(challenge.nonce()));
    byte[] salted = scram.saltedPassword(password, challenge.salt(), challenge.iterations());
    answer.proof(scram.clientProof(salted, new ClientFirstMessage(HELLO), challenge, answer));
    return answer.toBytes();
  }
}
