package io.shredlog.backup.server;

import io.shredlog.backup.server.BackupFact.Held;
import io.shredlog.backup.server.BackupFact.Namesake;
import io.shredlog.backup.server.BackupFact.NamesakeHad;
import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.env.Refusal;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.sealing.Policy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A takeover brings back a deleted stream that had no policy, or a looser one than a later stream
 * of its name. That stream's producers expect their events to be sealed, but its policy was not
 * written for the older events. So the operator chooses one.
 */
final class NamesakePolicies {
  private static final String KIND = "borrowed-policy";

  /** By stream id, the text that the operator gave. */
  private static final Table<String> CHOSEN = new Table<>("chosen-policies", String.class);

  private NamesakePolicies() {}

  /**
   * Records the policies that were given, by stream name. Refuses if any other stream needs one.
   */
  static void choose(
      MetadataEdit tx,
      Rows old,
      Catalogue catalogue,
      List<Held> held,
      Map<String, String> policies) {
    policies.forEach(
        (name, written) -> {
          Policy policy = Policy.given(written);
          String text = policy.text();
          Held one =
              held.stream()
                  .filter(any -> any.stream().equals(name) && mayTake(old, catalogue, any, text))
                  .findAny()
                  .orElseThrow(
                      () ->
                          Refusal.invalid(
                              "This takeover needs no policy for '%s'. Leave that --policy out, and use `shredlog migrate run` afterwards."
                                  .formatted(name)));
          policy.requireSettled().requireSafeDefaults();
          tx.put(CHOSEN, one.streamId(), text);
        });
    held.stream()
        .filter(one -> !policies.containsKey(one.stream()))
        .forEach(one -> requireChosen(tx, catalogue, one));
  }

  /** A takeover that is run again may have noted the choice as the stream's own policy. */
  private static boolean mayTake(Rows old, Catalogue catalogue, Held held, String text) {
    return (namesakeOf(catalogue, held).isPresent() || namesakesPolicy(old, held).isPresent())
        && catalogue.laterPolicy(held).stream().allMatch(own -> own.policy().equals(text));
  }

  /** Refuses unless each restored stream that needs a policy has the one that was chosen. */
  static void requireAllChosen(Rows rows, Catalogue catalogue) {
    catalogue.require(Drills.mark(rows).backup()).held().stream()
        .filter(held -> StreamInfo.withId(rows, held.streamId()) != null)
        .forEach(held -> requireChosen(rows, catalogue, held));
  }

  private static void requireChosen(Rows rows, Catalogue catalogue, Held held) {
    Namesake namesake = namesakeOf(catalogue, held).orElse(null);
    StreamInfo here = StreamInfo.withId(rows, held.streamId());
    // Release 0.3.0 gave a drill its namesake's policy unasked.
    boolean hasPolicy = here != null && here.policy() != null;
    if (namesake == null
        || (namesake.policy() == null && !hasPolicy)
        || catalogue.laterPolicy(held).isPresent()
        || (here != null && isChosen(rows, here))) {
      return;
    }
    throw Refusal.conflict(
        "The backup's '%s' had no policy, and was deleted. A later stream of that name had one, which may not fit these events. Give a policy that fits both with --policy %1$s=FILE, or restore into a new cluster with --skip-stream %1$s."
            .formatted(held.stream()));
  }

  /**
   * Refuses a sealed stream that would seal its namesake's events less well than that did. One that
   * was migrated since the backup must keep that policy, by which the ledger numbers its backups.
   */
  static void requireNoneLooser(Rows rows, Rows old, Catalogue catalogue) {
    for (Held held : catalogue.require(Drills.mark(rows).backup()).held()) {
      StreamInfo here = StreamInfo.withId(rows, held.streamId());
      String own = here == null || isChosen(rows, here) ? null : here.policy();
      if (own != null
          && catalogue.laterPolicy(held).isEmpty()
          && namesakesPolicy(old, held)
              .filter(later -> !Policy.parse(own).sealsAsMuchAs(Policy.parse(later)))
              .isPresent()) {
        throw Refusal.conflict(
            "The backup's '%s' was deleted. A later stream of that name had a policy which may seal more. Give a policy that fits both with --policy %1$s=FILE, or restore into a new cluster with --skip-stream %1$s."
                .formatted(held.stream()));
      }
    }
  }

  /** Under a chosen policy, a namesake's sealed consumers wait for their cutover. */
  static void markMoved(MetadataEdit tx, Rows old) {
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      StreamInfo last = old.get(StreamInfo.TABLE, stream.name());
      if (last != null && !last.id().equals(stream.id()) && isChosen(tx, stream)) {
        ConsumerInfo.of(old, last).stream()
            .filter(theirs -> theirs.hasLeftPlaintext(last))
            .map(
                theirs ->
                    tx.get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(stream.id(), theirs.name())))
            .flatMap(Stream::ofNullable)
            .toList()
            .forEach(
                here -> tx.put(ConsumerInfo.TABLE, here.key(), here.inheritedBy(stream, true)));
      }
    }
  }

  /** That of the old cluster's last stream with a sealed copy's name, if it is another stream. */
  private static Optional<String> namesakesPolicy(Rows old, Held held) {
    return Optional.ofNullable(old.get(StreamInfo.TABLE, held.stream()))
        .filter(last -> held.generation() > 0 && !last.id().equals(held.streamId()))
        .map(StreamInfo::policy);
  }

  private static Optional<Namesake> namesakeOf(Catalogue catalogue, Held held) {
    return catalogue.namesakeOf(held.streamId()).filter(_ -> held.generation() == 0);
  }

  /** Whether the stream's policy is the one that the operator gave for it. */
  static boolean isChosen(Rows rows, StreamInfo stream) {
    String chosen = rows.get(CHOSEN, stream.id());
    return chosen != null && chosen.equals(stream.policy());
  }

  /** Holds erasures up for each stream to which a takeover of release 0.3.0 gave such a policy. */
  static void listBorrowed(MetadataEdit tx, Catalogue catalogue) {
    for (NamesakeHad had : catalogue.all(NamesakeHad.class)) {
      StreamInfo stream = StreamInfo.withId(tx, had.streamId());
      OrderedPolicy ordered = OrderedPolicy.find(tx, had.streamId());
      String id = KIND + "-" + had.streamId().substring(0, 8);
      if (stream != null
          && ordered != null
          && ordered.beganWith() != null
          && had.equals(NamesakeHad.of(stream.id(), ordered.beganWith()))
          && tx.get(CHOSEN, stream.id()) == null
          && tx.get(PlaintextCopy.TABLE, id) == null) {
        String what =
            "whatever is personal in '%s' and clear by the policy that a takeover took from a later stream of that name, until you have checked that it fits and written this off"
                .formatted(stream.name());
        tx.put(PlaintextCopy.TABLE, id, PlaintextCopy.of(id, KIND, what, stream.name()));
      }
    }
  }
}
