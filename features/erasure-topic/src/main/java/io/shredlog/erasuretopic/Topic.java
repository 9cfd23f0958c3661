package io.shredlog.erasuretopic;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.env.Words;
import io.shredlog.erasureapi.Notices;
import io.shredlog.erasureapi.Purges;
import io.shredlog.keeper.ledger.Erasures;
import io.shredlog.keeper.ledger.Keeps;
import io.shredlog.keeper.ledger.Terms;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.Event;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The erasure topic's form. It is an ordinary sealed stream in which each id belongs to its day, as
 * if the day were a person. Erasing the day removes that day's ids from every copy.
 */
final class Topic {
  static final PartitionId PARTITION = new PartitionId(Purges.TOPIC, 0);

  private static final String POLICY =
      """
      type: $.type
      entities:
        erasure:
          clear: [$.type, $.position, $.ref, $.accepted_at, $.day, $.purpose, $.of_position, $.kept.**]
          people:
            - id: $.day
              kind: %s
              owns: [$.id, $.person]
      """
          .formatted(PersonHasher.DAY_KIND);

  static final Streams.NewStream STREAM =
      new Streams.NewStream(
          Purges.TOPIC, 1, StreamInfo.Contents.SEALED, POLICY, Duration.ofDays(90).toMillis(), 0);

  private Topic() {}

  /** The owner of the ids that the ledger keeps under a day's secret. */
  static PersonId ownerOf(String secret) {
    return new PersonId(PersonHasher.DAY_KIND + ":" + Notices.dayOf(secret));
  }

  /**
   * A notice about one purpose has no {@code id}, or a consumer that knows nothing of purposes
   * would purge a living person.
   *
   * @param ofPosition where a keep ends, that of the person's own notice
   */
  static Event eventOf(
      long position,
      @Nullable String id,
      long ofPosition,
      Erasures.Run run,
      List<Keeps.Kept> kept,
      String secret) {
    String purpose = run.termsInForce().purpose();
    ObjectNode value =
        JsonMapper.shared()
            .createObjectNode()
            .put("type", "erasure")
            .put("position", position)
            .put("id", purpose == null ? id : null)
            .put("ref", run.ref())
            .put("accepted_at", Words.time(run.atMillis()))
            .put("day", Notices.dayOf(secret).toString());
    if (run.termsInForce().kind() == Terms.Kind.END_OF_KEEP) {
      value.put("purpose", purpose).put("of_position", ofPosition);
    } else if (purpose != null) {
      value.put("purpose", purpose).put("person", id);
    }
    for (Keeps.Kept one : kept) {
      value
          .withArrayProperty("kept")
          .addObject()
          .put("purpose", one.purpose())
          .put("until", Words.time(one.untilMillis()));
    }
    byte[] json = JsonMapper.shared().writeValueAsBytes(value);
    // Retention goes by this. The request was dated by one keeper's clock, and its day by several.
    long dawn = Notices.dayOf(secret).atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
    return new Event(position - 1, Math.max(run.atMillis(), dawn), null, json, List.of());
  }
}
