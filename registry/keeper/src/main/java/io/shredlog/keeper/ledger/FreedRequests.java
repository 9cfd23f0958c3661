package io.shredlog.keeper.ledger;

import io.shredlog.keeper.ledger.Command.Context;
import io.shredlog.keeper.ledger.Command.Spelling;
import io.shredlog.keeper.ledger.Holds.Asker;
import io.shredlog.keeper.ledger.Holds.HeldId;
import io.shredlog.keeper.ledger.Holds.Waiting;
import io.shredlog.sealing.ids.KeyId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the requests that waited for the holds which one release has lifted. */
record FreedRequests(Erasures erasures, Context context, long atMillis) {
  /** What the requests of one run have in common. */
  private record Alike(
      Asker asker, @Nullable Long askedAtMillis, @Nullable List<Purposes.Setting> settings) {}

  /** Gives the last position among them. */
  long run(List<HeldId> freed) {
    var ids = new LinkedHashMap<Asker, List<KeyId>>();
    var due = new ArrayList<Waiting>();
    for (HeldId entry : freed) {
      if (entry.kept() != null) {
        ids.computeIfAbsent(entry.kept(), _ -> new ArrayList<>()).add(entry.id());
      }
      for (Waiting request : entry.requests()) {
        if (erasures.holds().covers(request.ids().toList())) {
          erasures.holds().keep(request);
        } else {
          due.add(request);
        }
      }
    }
    long last = 0;
    for (var bare : ids.entrySet()) {
      last = Math.max(last, write(List.of(new Waiting(bare.getValue(), bare.getKey())), context));
    }
    long before = erasures.erasureEntries().end();
    var repeats = new ArrayList<RepeatWriter>();
    for (List<Waiting> alike : inRuns(due)) {
      var own = new RepeatWriter(erasures, alike.getFirst().asker(), context);
      peopleOf(alike).forEach(own::add);
      if (own.needsEntry()) {
        repeats.add(own);
      } else {
        own.finish(atMillis);
      }
      last = Math.max(last, enter(alike));
    }
    // Only now, since an entry between two runs would end the sharing of their notice.
    if (erasures.erasureEntries().end() == before && !repeats.isEmpty()) {
      erasures.addRepeatMark(
          new long[0], repeats.getFirst().people(), repeats.getFirst().asker(), context, atMillis);
    }
    repeats.forEach(one -> one.finish(atMillis));
    return last;
  }

  /** Someone's first request sets their dates, so it runs first. */
  private Collection<List<Waiting>> inRuns(List<Waiting> due) {
    if (context.goesByPerson()) {
      due.sort(Comparator.comparingLong(this::askedAtMillis));
    }
    return due.stream()
        .collect(Collectors.groupingBy(this::likenessOf, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  private Alike likenessOf(Waiting request) {
    boolean isDated =
        context.goesByPerson()
            && request.asker().purpose() == null
            && !erasures.purposes().asOf(request).kept().isEmpty();
    return isDated
        ? new Alike(request.asker(), request.askedAtMillis(), request.settings())
        : new Alike(request.asker(), null, null);
  }

  private long enter(List<Waiting> alike) {
    List<Spelling> spellings =
        alike.stream().flatMap(one -> Stream.ofNullable(one.spelling())).toList();
    return write(alike, context.with(spellings));
  }

  private long write(List<Waiting> alike, Context ofRun) {
    Waiting first = alike.getFirst();
    var writer = new RunWriter(erasures, first.asker(), erasures.purposes().asOf(first), context);
    List<List<KeyId>> people = peopleOf(alike);
    people.forEach(person -> writer.stagePurposes(person, _ -> false));
    people.forEach(writer::stageOwn);
    return writer.finish(
        ofRun, atMillis, alike.stream().mapToLong(this::askedAtMillis).max().orElseThrow());
  }

  private List<List<KeyId>> peopleOf(List<Waiting> alike) {
    var standIns = new StandIns(erasures, alike.getFirst().asker(), context);
    return alike.stream().map(request -> standIns.addTo(request.ids().toList())).toList();
  }

  private long askedAtMillis(Waiting request) {
    return Objects.requireNonNullElse(request.askedAtMillis(), context.sentAtMillis(atMillis));
  }
}
