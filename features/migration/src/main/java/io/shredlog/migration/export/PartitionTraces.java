package io.shredlog.migration.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.migration.api.ExportRoutes.Found;
import io.shredlog.migration.api.FindRoutes.Link;
import io.shredlog.migration.api.FindRoutes.Seen;
import io.shredlog.migration.api.FindRoutes.Traces;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.LinkReader;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Lifetime;
import io.shredlog.sealing.ids.PersonId;
import io.shredlog.sealing.policy.LinkRule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Finds, in some of one partition, the links that concern a list, and when its people were seen.
 */
final class PartitionTraces extends PartitionScan {
  /** What a link or a date takes in an answer, beyond its texts. */
  private static final int BYTES_PER_TRACE = 128;

  private static final int LONGEST_ID = 1000;

  /** Later times are out of any calendar's reach. */
  private static final long LATEST_MILLIS = Long.MAX_VALUE / 2;

  private record Ends(@Nullable Integer person, @Nullable String by, String id, String declared) {}

  private final @Nullable WantedIds claimed;
  private final long againFrom;
  private final LinkReader reader;
  private final IdentityHashMap<LinkRule, String> declared = new IdentityHashMap<>();
  private final Map<Ends, Link> links = new LinkedHashMap<>();
  private final Map<Integer, Seen> seen = new HashMap<>();
  private long bytes;

  /** The links are the stream's, by which the caller will judge the answer. */
  PartitionTraces(Job job, String streamId, List<String> expectedLinks) {
    super(job);
    if (!linksOf(partition.stream(), streamId, rules.policy()).equals(expectedLinks)) {
      throw notAttached();
    }
    claimed = job.order().claimed();
    againFrom = job.cut().stableEnd();
    reader = new LinkReader(rules);
    rules
        .policy()
        .links()
        .forEach(
            (type, all) ->
                all.forEach(
                    link ->
                        declared.put(link, describe(partition.stream(), streamId, type, link))));
  }

  /** A stream's links, as answers name them. */
  static List<String> linksOf(String stream, String streamId, Policy policy) {
    return policy.links().entrySet().stream()
        .flatMap(
            type ->
                type.getValue().stream().map(one -> describe(stream, streamId, type.getKey(), one)))
        .toList();
  }

  /** With the id, a namesake's links in another cluster can't pass for these. */
  private static String describe(String stream, String streamId, String type, LinkRule link) {
    return "%s %s %s (stream %.8s)".formatted(stream, type, link.describe(), streamId);
  }

  @Override
  boolean hasEnough() {
    return bytes >= ENOUGH_BYTES;
  }

  @Override
  boolean take(EventBatch events, int event, boolean isUnclear) {
    Set<Integer> listed = listedIn(event).keySet();
    long time = events.timestamp(event);
    listed.forEach(person -> date(person, time));
    boolean isSound = !findings.get(event) && !plan.names(event, rules.quarantineKey());
    unattributed += isSound ? 0 : 1;
    // Such an event may have lost its type too.
    lost += hasLostValues(events, event) ? 1 : 0;
    if (claimed != null || !listed.isEmpty()) {
      var isShown = new AtomicBoolean();
      reader.read(
          events,
          event,
          plan.type(event),
          (rule, person, other) -> {
            if (take(rule, person, other, isSound ? listed : null, time)
                && !isShown.getAndSet(true)) {
              shownKeys.addAll(plan.named(event));
            }
          });
    }
    return true;
  }

  private void date(int person, long time) {
    Seen before = seen.get(person);
    if (before == null) {
      bytes += BYTES_PER_TRACE;
      seen.put(person, new Seen(person, time, time));
    } else if (time < before.first() || time > before.last()) {
      seen.put(
          person, new Seen(person, Math.min(time, before.first()), Math.max(time, before.last())));
    }
  }

  /**
   * Returns whether the link concerns the list.
   *
   * @param named the listed people whom the event names, or null if it is not sound
   */
  private boolean take(
      LinkRule rule, PersonId person, PersonId other, @Nullable Set<Integer> named, long time) {
    List<Integer> listedAs =
        claimed == null ? List.of() : ownersOf(claimed, rules.hasher().hashIgnoringCase(other));
    if (listedAs.isEmpty() && (named == null || named.isEmpty())) {
      return false;
    }
    KeyId id = rules.hasher().hashUnder(rules.policy(), person);
    List<Integer> claimants = ownersOf(wanted, id);
    if (id.equals(rules.hasher().hashUnder(rules.policy(), other))) {
      return false;
    }
    // An id that is left when a better one has been erased does not name the event's person.
    List<Integer> sure =
        named == null ? List.of() : claimants.stream().filter(named::contains).toList();
    String where = String.valueOf(declared.get(rule));
    if (!isFit(other) || bytes >= 2L * ENOUGH_BYTES) {
      sure.forEach(one -> add(new Ends(one, null, "", where), List.of(), rule, time));
      lost += listedAs.isEmpty() ? 0 : 1;
      return false;
    }
    String by = named != null && isFit(person) ? person.text() : null;
    sure.forEach(one -> add(new Ends(one, by, other.text(), where), listedAs, rule, time));
    if (sure.isEmpty() && !listedAs.isEmpty()) {
      // The list has the id already, and its spelling in a quarantined event is not to be shown.
      add(new Ends(null, by, by == null ? "" : other.text(), where), listedAs, rule, time);
    }
    return !sure.isEmpty() || !listedAs.isEmpty();
  }

  /** Whether it can go into an answer and a file. Half a surrogate pair can't. */
  private static boolean isFit(PersonId id) {
    String text = id.text();
    return text.length() <= LONGEST_ID && new String(text.getBytes(UTF_8), UTF_8).equals(text);
  }

  private static List<Integer> ownersOf(WantedIds list, KeyId id) {
    if (!list.has(id, List.of())) {
      return List.of();
    }
    var owners = new ArrayList<Integer>(1);
    list.forEachOwner(id, List.of(), owners::add);
    return owners;
  }

  private void add(Ends ends, List<Integer> listedAs, LinkRule rule, long time) {
    Lifetime within = rule.within();
    long at = Math.clamp(time, -1, LATEST_MILLIS);
    long from = within == null ? Long.MIN_VALUE : at - 1000 * within.inSeconds();
    long to = within == null ? Long.MAX_VALUE : at + 1000 * within.inSeconds();
    Ends key =
        ends.id.isEmpty() ? new Ends(ends.person, null, listedAs.toString(), ends.declared) : ends;
    Link before = links.get(key);
    if (before == null) {
      bytes += BYTES_PER_TRACE + ends.declared.length();
      bytes += 3L * (ends.id.length() + String.valueOf(ends.by).length());
    } else {
      from = Math.min(from, before.from());
      to = Math.max(to, before.to());
    }
    links.put(key, new Link(ends.person, ends.by, ends.id, listedAs, ends.declared, from, to));
  }

  @Override
  Found filled(Found empty) {
    return empty.with(
        new Traces(
            List.copyOf(links.values()),
            List.copyOf(seen.values()),
            againFrom,
            List.of(),
            List.of(),
            List.of()));
  }
}
