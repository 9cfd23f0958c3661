package io.shredlog.erasureapi;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Refusal;
import io.shredlog.sealing.Policy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Knows which streams' policies link people to other ids. Thread-safe. */
public final class DeclaredLinks {
  /** By their texts, so that an erasure parses none. */
  private volatile Map<String, Boolean> policies = Map.of();

  /** The refusal of an erasure that doesn't say what to do about those streams' links. */
  public static Refusal unsettled(List<String> streams) {
    return Refusal.invalid(
        "People may have other ids, which %s links to them, so nobody was erased. Run `shredlog person find`, and then `erase --people`. To erase only the ids given, add --links skip. Over HTTP, set `links` to listed or skip."
            .formatted(policiesOf(streams)));
  }

  /** Such as "the policy of orders". */
  public static String policiesOf(List<String> streams) {
    return "the policy of " + streams.getFirst() + (streams.size() > 1 ? ", among others," : "");
  }

  List<String> streamsIn(Rows rows) {
    Map<String, Boolean> before = policies;
    var now = new HashMap<String, Boolean>();
    var streams = new ArrayList<String>();
    for (StreamInfo stream : rows.all(StreamInfo.TABLE)) {
      String policy = stream.policy();
      if (policy != null && now.computeIfAbsent(policy, _ -> hasLinks(policy, before))) {
        streams.add(stream.name());
      }
    }
    policies = now;
    return streams.stream().sorted().toList();
  }

  private static boolean hasLinks(String policy, Map<String, Boolean> known) {
    Boolean has = known.get(policy);
    return has != null ? has : !Policy.parse(policy).links().isEmpty();
  }
}
