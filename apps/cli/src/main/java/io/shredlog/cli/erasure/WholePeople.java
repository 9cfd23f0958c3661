package io.shredlog.cli.erasure;

import io.shredlog.cli.links.Look;
import io.shredlog.cli.links.PeopleOptions;
import io.shredlog.cli.links.Selection;
import io.shredlog.cli.links.Selection.Person;
import io.shredlog.cli.search.SearchPass;
import io.shredlog.env.Refusal;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Whom {@code erase --people} is to erase, as of the last look at the log and the holds. */
final class WholePeople {
  /** Someone who returns is missed for as long as a part takes to be committed. */
  private static final int IDS_A_PART = 5000;

  /** Looks at the folder and the log. */
  interface Folder {
    Look upToDate() throws IOException;
  }

  private final Folder folder;
  private final SearchPass.Cluster cluster;
  private Look look;
  private Selection chosen;

  WholePeople(Folder folder, SearchPass.Cluster cluster) throws IOException {
    this.folder = folder;
    this.cluster = cluster;
    look = folder.upToDate();
    chosen = look.chosen().withoutTheHeld(cluster);
  }

  Selection chosen() {
    return chosen;
  }

  List<String> ids() {
    return chosen.inOrderOfErasure(new SecureRandom());
  }

  List<String> askedFor() {
    return chosen.people().stream().map(Person::person).toList();
  }

  /**
   * Drops those who are no longer to go, since the question may have waited long. The log is looked
   * at last: the cluster heeds a late hold by itself, but not a late event.
   */
  void lookAgain(Consumer<String> say) throws IOException {
    lookAgain(Set.of(), say);
  }

  private void lookAgain(Set<String> sent, Consumer<String> say) throws IOException {
    Selection confirmed = chosen;
    Predicate<String> isLeft = person -> !sent.contains(person);
    Selection left = confirmed.only(isLeft).withoutTheHeld(cluster);
    look = folder.upToDate();
    left = left.narrowedTo(look.chosen().only(isLeft));
    chosen =
        left.with(
            Stream.concat(confirmed.only(sent::contains).people().stream(), left.people().stream())
                .toList());
    if (!Set.copyOf(chosen.people()).equals(Set.copyOf(confirmed.people()))) {
      say.accept("Now: " + PeopleOptions.describe(chosen));
    }
  }

  /**
   * Sends whole people, and glances at the holds and the log before each part. Those of whom there
   * is news come last, after a full look. Returns the ids that were sent.
   */
  List<String> sendInParts(Consumer<List<String>> send, Consumer<String> say) throws IOException {
    var sent = new HashSet<String>();
    Consumer<Selection> sendAll =
        some -> {
          if (!some.people().isEmpty()) {
            send.accept(some.inOrderOfErasure(new SecureRandom()));
            some.people().forEach(one -> sent.add(one.person()));
          }
        };
    try {
      for (Selection part : chosen.inParts(IDS_A_PART)) {
        Selection free = part.withoutTheHeld(cluster);
        Set<String> stirred = free.withWhoeverSharesAnId(look.stirred(free));
        sendAll.accept(free.only(person -> !stirred.contains(person)));
      }
      if (sent.size() < chosen.people().size()) {
        lookAgain(sent, say);
        sendAll.accept(chosen.only(person -> !sent.contains(person)));
      }
    } catch (Refusal refusal) {

      throw sent.isEmpty()
          ? refusal
          : reworded(
              refusal,
              "The erasure of %s is accepted. As for the rest: %s"
                  .formatted(EraseCommand.count(sent.size()), refusal.getMessage()));
    }
    return chosen.ids();
  }

  void requireNoneHeld() {
    if (!chosen.held().isEmpty()) {
      throw Refusal.conflict(theHeld());
    }
  }

  /** However the others' erasure ends, nobody but the operator remembers the held. */
  Refusal namingTheHeld(Refusal ending) {
    return chosen.held().isEmpty()
        ? ending
        : reworded(ending, ending.getMessage() + " " + theHeld());
  }

  private String theHeld() {
    return "A legal hold covers an id of %s, such as '%s', so none of their ids was sent. No request is kept for them: run this again after the release."
        .formatted(EraseCommand.count(chosen.held().size()), chosen.held().getFirst());
  }

  private static Refusal reworded(Refusal refusal, String message) {
    return new Refusal(refusal.kind(), message, null);
  }
}
