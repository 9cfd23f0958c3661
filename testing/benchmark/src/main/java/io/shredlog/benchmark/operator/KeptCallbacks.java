package io.shredlog.benchmark.operator;

import javax.security.auth.callback.Callback;
import javax.security.auth.callback.UnsupportedCallbackException;
import org.apache.kafka.common.security.authenticator.SaslClientCallbackHandler;

/**
 * Kafka's own handler of a login's callbacks, which also keeps the last ones reachable. The JDK
 * blanks an unreachable callback's password, even while the client is copying it: see
 * journal/bugs/kafka-protocol/gauges-1-a-right-password-refused.md.
 */
public final class KeptCallbacks extends SaslClientCallbackHandler {
  @SuppressWarnings({"UnusedVariable", "unused"}) // Only the collector reads it.
  private volatile Callback[] last = {};

  @Override
  public void handle(Callback[] callbacks) throws UnsupportedCallbackException {
    last = callbacks;
    super.handle(callbacks);
  }
}
