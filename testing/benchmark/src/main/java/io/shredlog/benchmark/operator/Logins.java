package io.shredlog.benchmark.operator;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;

/** The users that a run's clients log in as. An open cluster has none, and needs no settings. */
public final class Logins {
  /** The user that all of a run's producers share. */
  public static final String PRODUCER = "producer";

  private final Profile profile;
  private final Http http;
  private final Map<String, String> passwords = new ConcurrentHashMap<>();

  public Logins(Profile profile) {
    this.profile = profile;
    this.http = new Http(profile);
  }

  /** Makes the user if need be, and gives it these grants, such as "read,open", on a stream. */
  public void allow(String user, String grants, String stream) {
    if (profile.secure()) {
      if (!passwords.containsKey(user)) {
        JsonNode added = http.post("user/add", Map.of("user", user));
        passwords.put(user, added.required("password").asString());
      }
      http.post("grant", Map.of("user", user, "grants", grants.split(","), "stream", stream));
    }
  }

  public Map<String, String> passwords() {
    return Map.copyOf(passwords);
  }

  /** Takes over users that another process made. */
  public void adopt(Map<String, String> others) {
    others.forEach(
        (user, password) -> {
          // Both go between quotes in a setting that could otherwise name any class.
          if (!(user + password).matches("[\\w+/=.-]+")) {
            throw new RunFailed("A user's name or password has characters that none is given.");
          }
          passwords.put(user, password);
        });
  }

  /** What a Kafka client needs to reach the cluster as this user. */
  public Map<String, Object> settings(String user) {
    var settings = new HashMap<String, Object>(profile.timeLimits());
    settings.put("bootstrap.servers", profile.bootstrap());
    if (profile.secure()) {
      settings.put("security.protocol", "SASL_SSL");
      settings.put("ssl.truststore.type", "PEM");
      settings.put("ssl.truststore.certificates", profile.authority());
      settings.put("sasl.mechanism", "SCRAM-SHA-256");
      settings.put("sasl.client.callback.handler.class", KeptCallbacks.class.getName());
      settings.put(
          "sasl.jaas.config",
          "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";"
              .formatted(user, passwords.get(user)));
    }
    return settings;
  }
}
