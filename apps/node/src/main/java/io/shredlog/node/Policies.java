package io.shredlog.node;

import io.shredlog.cluster.streams.PolicyReader;
import io.shredlog.sealing.Policy;
import java.util.List;

/** Reads policies for the controller, which knows nothing of sealing. */
final class Policies implements PolicyReader {
  @Override
  public List<String> entityTypes(String policy) {
    return Policy.parse(policy).requireSettled().types();
  }

  @Override
  public String acceptNew(String text) {
    Policy policy = Policy.given(text).requireSettled();
    policy.requireSafeDefaults();
    return policy.text();
  }

  @Override
  public void requireCompactable(String policy) {
    Policy.parse(policy).requireCompactable();
  }

  @Override
  public List<String> purposes(String policy) {
    return Policy.parse(policy).purposeNames();
  }
}
