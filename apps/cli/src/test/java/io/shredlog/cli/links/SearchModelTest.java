package io.shredlog.cli.links;

import static io.shredlog.cli.links.LinkedLog.LONG_AGO;
import static io.shredlog.cli.links.LinkedLog.SINCE;
import static io.shredlog.cli.links.LinkedLog.TODAY;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cli.links.Desk.Entry;
import io.shredlog.cli.links.LinkedLog.Event;
import io.shredlog.cli.links.PeopleFolder.Doubts;
import io.shredlog.env.Refusal;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Draws graphs of links, cuts their searches off anywhere while the log changes, reviews them at
 * random, and holds the outcome against what the whole log says.
 */
class SearchModelTest {
  private static final int SEEDS = 600;

  /** By each rule that was broken, the first seed that broke it and how. */
  private final Map<String, String> broken = new TreeMap<>();

  private final Map<String, Integer> reached = new HashMap<>();

  @Test
  void aResumedSearchEqualsAFreshOneAndOnlyWhatWasSearchedAndAcceptedGoes() throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      new Run(seed).play();
    }

    assertThat(broken).isEmpty();
    assertThat(reached)
        .containsOnlyKeys("cut", "refused", "spared", "chosen", "chosen through a chain")
        .allSatisfy((_, times) -> assertThat(times).isGreaterThan(SEEDS / 20));
  }

  private interface Command<T> {
    T run() throws IOException;
  }

  private final class Run {
    private final int seed;
    private final Random random;
    private final LinkedLog log = new LinkedLog();
    private final Desk desk = new Desk(log);
    private final List<String> listed;
    private final Long since;

    Run(int seed) {
      this.seed = seed;
      random = new Random(seed * 0x9e3779b97f4a7c15L);
      since = random.nextBoolean() ? SINCE : null;
      listed = Stream.generate(this::anyId).limit(random.nextInt(1, 7)).distinct().toList();
      log.offsetsAnAnswer = random.nextInt(4, 30);
      desk.sortsWithHeader = random.nextInt(4) == 0;
    }

    private String anyId() {
      return List.of("", "", "0", "mail", "mail", "device").get(random.nextInt(6))
          + random.nextInt(1, 8);
    }

    private void change() {
      String owner = anyId();
      String claims = anyId();
      switch (random.nextInt(24)) {
        case 0 -> log.assignAll();
        case 1 -> log.readmitted.merge(owner, 1, Integer::sum);
        case 2, 3 -> log.events.add(new Event(owner, TODAY, null, true));
        case 4 -> log.write(owner, TODAY, null);
        case 5 -> log.write(owner, TODAY / 1000, null);
        case 6, 7, 8, 9, 10 -> log.write(owner, LONG_AGO, null);
        default -> log.link(owner, owner.equals(claims) ? null : claims);
      }
    }

    private void changeSome(int most) {
      for (int left = random.nextInt(most); left > 0; left--) {
        change();
      }
    }

    private <T> T cutAnywhere(Command<T> command) throws IOException {
      for (int most = 8; ; most *= 2) {
        log.callsLeft = random.nextInt(most);
        try {
          return command.run();
        } catch (LinkedLog.Cut _) {
          reach("cut");
          changeSome(3);
        } finally {
          log.callsLeft = Integer.MAX_VALUE;
        }
      }
    }

    void play() throws IOException {
      changeSome(30);
      if (random.nextInt(10) == 0) {
        log.importing.add("clicks");
      }
      cutAnywhere(() -> desk.open().find(listed, since));
      changeSome(4);
      if (random.nextBoolean()) {
        log.assignAll();
      }
      cutAnywhere(() -> desk.open().find(listed, since));
      compareWithFresh();

      for (int round = 0; round < 3; round++) {
        desk.review(this::verdict);
        Map<String, Integer> lives = Map.copyOf(log.readmitted);
        List<Entry> reviewed = desk.entries(PeopleFile.NAME);
        changeSome(4);
        Doubts doubts = random.nextBoolean() ? Doubts.SKIP : Doubts.REFUSE;
        try {
          judge(cutAnywhere(() -> desk.select(doubts)), reviewed, lives);
        } catch (Refusal _) {
          reach("refused");
        }
      }
    }

    private String verdict(Entry row) {
      boolean isAsked = row.verdict().equals("?") || random.nextInt(12) == 0;
      return !isAsked ? row.verdict() : random.nextInt(4) == 0 ? "no" : "yes";
    }

    private void compareWithFresh() throws IOException {
      var fresh = new Desk(log);
      PeopleFolder.Summary anew = fresh.open().find(listed, since);
      PeopleFolder.Summary resumed = desk.open().find(listed, since);
      require(
          "the gaps are a fresh search's", resumed.notSearched().equals(anew.notSearched()), "");
      for (String file : List.of(PeopleFile.NAME, PeopleFolder.ACTIVE)) {
        require("it equals a fresh search", table(desk, file).equals(table(fresh, file)), file);
      }
      for (String person : listed) {
        var found = new TreeSet<String>();
        Stream.of(PeopleFile.NAME, PeopleFolder.ACTIVE)
            .flatMap(file -> fresh.entries(file).stream())
            .filter(row -> row.person().equals(person))
            .forEach(row -> found.add(row.id()));
        require("every linked id is a row", found.equals(idsOf(person)), person);
      }
      for (Entry row : fresh.entries(PeopleFile.NAME)) {
        boolean isSure = row.verdict().equals("yes") && !row.id().equals(row.person());
        require("no link is sure beside an import", !isSure || log.importing.isEmpty(), row);
      }
    }

    private List<String> table(Desk of, String file) {
      return of.entries(file).stream()
          .map(row -> row.person() + " " + row.id() + " " + row.doubt().replace("new", "").strip())
          .toList();
    }

    private void judge(Selection chosen, List<Entry> reviewed, Map<String, Integer> lives) {
      for (String person : listed) {
        if (isActive(person)) {
          reach("spared");
          // Whether a doubtful id is hers too is known only of the ids that have been searched.
          Set<String> hers = reach(Set.of(person), this::claimsOf);
          desk.entries(PeopleFolder.ACTIVE).forEach(row -> hers.add(row.id()));
          require("no active id goes", chosen.ids().stream().noneMatch(hers::contains), person);
        }
      }
      for (Selection.Person person : chosen.people()) {
        for (String id : person.ids()) {
          boolean isOwn = id.equals(person.person());
          reach(
              isOwn || claimsOf(person.person()).contains(id)
                  ? "chosen"
                  : "chosen through a chain");
          require("no link is lost unseen", chosen.settled().containsAll(claimsOf(id)), id);
          require(
              "no newcomer goes by an old yes",
              lives.getOrDefault(id, 0).equals(log.readmitted.getOrDefault(id, 0)),
              id);
          require("nobody goes whose own row says no", !says(reviewed, id, id, "no"), id);
          require("every id has a yes", says(reviewed, person.person(), id, "yes"), id);
        }
      }
      for (String person : listed) {
        boolean isAlone = idsOf(person).size() == 1 && !isActive(person);
        if (isAlone && says(desk.entries(PeopleFile.NAME), person, person, "yes")) {
          require("the dormant go", chosen.ids().contains(person), person);
        }
      }
      for (Entry row : reviewed) {
        boolean isKept = !says(desk.entries(PeopleFile.NAME), row.person(), row.id(), "?");
        require("a no survives sorting", !row.verdict().equals("no") || isKept, row);
      }
    }

    private static boolean says(List<Entry> rows, String person, String id, String verdict) {
      return rows.stream()
          .anyMatch(
              r -> r.person().equals(person) && r.id().equals(id) && r.verdict().equals(verdict));
    }

    private boolean isActive(String person) {
      Set<String> ids = idsOf(person);
      return since != null
          && log.readable().stream().anyMatch(e -> e.time() != LONG_AGO && ids.contains(e.owner()));
    }

    /** A claimed id's other claimants are only its rivals. */
    private Set<String> idsOf(String person) {
      Set<String> standIns = reach(Set.of(person), id -> with(claimantsOf(id), log.formsOf(id)));
      return reach(standIns, id -> with(claimsOf(id), log.formsOf(id)));
    }

    private Set<String> claimsOf(String id) {
      var ids = new TreeSet<String>();
      log.readable().stream()
          .filter(event -> event.owner().equals(id) && event.claims() != null)
          .forEach(event -> ids.add(event.claims()));
      return ids;
    }

    private Set<String> claimantsOf(String id) {
      var ids = new TreeSet<String>();
      log.readable().stream().filter(e -> id.equals(e.claims())).forEach(e -> ids.add(e.owner()));
      return ids;
    }

    private static Set<String> with(Set<String> some, List<String> more) {
      var all = new HashSet<>(some);
      all.addAll(more);
      return all;
    }

    private static Set<String> reach(Set<String> from, Function<String, Set<String>> next) {
      var all = new TreeSet<>(from);
      for (int before = -1; before < all.size(); ) {
        before = all.size();
        List.copyOf(all).forEach(id -> all.addAll(next.apply(id)));
      }
      return all;
    }

    private void reach(String what) {
      reached.merge(what, 1, Integer::sum);
    }

    private void require(String rule, boolean holds, Object of) {
      if (!holds) {
        broken.putIfAbsent(rule, "seed %d: %s".formatted(seed, of));
      }
    }
  }
}
