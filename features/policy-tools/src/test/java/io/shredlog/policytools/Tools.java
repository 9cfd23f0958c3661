package io.shredlog.policytools;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Codec;
import io.shredlog.policytools.check.CheckReport;
import io.shredlog.policytools.check.PolicyChecker;
import io.shredlog.policytools.suggest.Drafter;
import io.shredlog.policytools.suggest.TypeFinder;
import io.shredlog.policytools.survey.Survey;
import io.shredlog.policytools.survey.Surveyor;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.schema.Schemas;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Suggests, checks and erases with no cluster. */
final class Tools {
  static final PersonHasher HASHER = new PersonHasher(new byte[16]);
  private static final Codec<Survey> WIRE = Codec.cbor(Survey.class);
  private static final int PAGE = 500;

  private Tools() {}

  static Event event(String key, String json, Object... values) {
    return Event.of(0, key, json.replace('\'', '"').formatted(values));
  }

  static List<Event> many(int count, IntFunction<Event> event) {
    return IntStream.range(0, count).mapToObj(event).toList();
  }

  /** In pages, each sent over the wire, as a cluster does it. */
  static Survey survey(List<Event> events, Policy policy, List<FieldPath> types) {
    Survey all = Survey.empty();
    for (int from = 0; from < events.size(); from += PAGE) {
      var surveyor = new Surveyor(HASHER, policy, types, Schemas.NONE);
      surveyor.read(batch(events, from, Math.min(events.size(), from + PAGE)), Form.PRODUCED, 0);
      all.merge(WIRE.decode(WIRE.encode(surveyor.survey())));
    }
    return all.finish();
  }

  static EventBatch batch(List<Event> events, int from, int to) {
    var batch = new EventBatch();
    for (int at = from; at < to; at++) {
      Event event = events.get(at);
      batch.add(new Event(at, 0, event.key(), event.value(), event.headers()));
    }
    return batch;
  }

  static String suggest(List<Event> events) {
    List<FieldPath> types = TypeFinder.find(survey(events, null, List.of()));
    return Drafter.draft(
        survey(events, null, types), types, tried -> survey(events, tried, List.of()));
  }

  static CheckReport check(String policy, List<Event> events) {
    return PolicyChecker.check(
        Policy.parse(policy), survey(events, Policy.parse(policy), List.of()));
  }

  /** The text of the events once these people, or with none given everyone, are erased. */
  static String masked(String policy, List<Event> events, String... people) {
    EventBatch out = erase(policy, events, people);
    return new String(out.bytes(), 0, out.sizeBytes(), UTF_8);
  }

  static EventBatch erase(String policy, List<Event> events, String... people) {
    var plan = new SealPlan();
    var keys = new KeyBatch();
    var out = new EventBatch();
    plan.scan(
        new StreamRules(Policy.parse(policy), HASHER, HASHER.quarantine("s", 0)),
        batch(events, 0, events.size()),
        Form.PRODUCED,
        keys);
    var erased =
        List.of(people).stream().map(person -> HASHER.hash(PersonId.parse(person))).toList();
    for (int entry = 0; entry < keys.size(); entry++) {
      if (erased.isEmpty() || erased.contains(keys.id(entry))) {
        keys.setErased(entry, 1);
      } else {
        keys.setNotErased(entry);
      }
    }
    plan.mask(out);
    return out;
  }
}
