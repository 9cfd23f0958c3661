package io.shredlog.cli.person;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cli.search.SearchPass;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Refusal;
import io.shredlog.migration.api.ExportRoutes.Erased;
import io.shredlog.migration.api.ExportRoutes.Exported;
import io.shredlog.migration.api.ExportRoutes.Found;
import io.shredlog.migration.api.ExportRoutes.Place;
import io.shredlog.migration.api.ExportRoutes.Recheck;
import io.shredlog.migration.api.ExportRoutes.Search;
import io.shredlog.node.Documents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportFolderTest {
  private static final int PARTITIONS = 3;
  private static final int OFFSETS = 40;
  private static final int OFFSETS_AN_ANSWER = 10;
  private static final List<String> IDS = List.of("0", "1", "2", "nobody");

  @TempDir Path folder;

  private final Log log = new Log();

  /** Each event is the person's whose id is its offset, modulo 5. */
  private static final class Log implements SearchPass.Cluster {
    final Map<String, List<String>> lists = new HashMap<>();
    final Set<Integer> leadersWithList = new HashSet<>();
    final Map<String, Long> erasedAt = new HashMap<>();
    String mark = "first";
    int searches;
    int listsSent;
    int failsAfter = Integer.MAX_VALUE;
    String erasesMidway;
    int changesAtSearch;
    boolean jobsMakeStreams;

    @Override
    public synchronized <Q, R> R call(Route<Q, R> route, Q request) {
      return route.reply().cast(request instanceof Recheck r ? recheck(r) : find((Search) request));
    }

    Erased recheck(Recheck list) {
      return new Erased(
          IntStream.range(0, list.ids().size())
              .filter(n -> erasedAt.getOrDefault(list.ids().get(n), 0L) > list.position())
              .boxed()
              .toList(),
          Map.of("s", mark));
    }

    Found find(Search search) {
      Place from = search.from();
      if (from == null) {
        String pass = "pass-" + lists.size();
        lists.put(pass, search.id() != null ? List.of(search.id()) : search.ids());
        List<Place> all =
            IntStream.range(0, PARTITIONS).mapToObj(n -> new Place("s", n, 0, null)).toList();
        return Found.first(
            all,
            List.of("raw"),
            List.of(),
            false,
            pass,
            jobsMakeStreams
                ? Map.of("s", mark, "gone-by-the-end-of-" + pass, mark)
                : Map.of("s", mark));
      }
      if (search.ids() != null || search.id() != null) {
        listsSent++;
        leadersWithList.add(from.partition() % 2);
      } else if (!leadersWithList.contains(from.partition() % 2)) {
        return Found.needingIds(from);
      }
      if (++searches > failsAfter) {
        throw Refusal.unavailable("The cluster is away.");
      }
      if (searches == changesAtSearch) {
        mark = "mended";
      }
      if (erasesMidway != null && searches == 6) {
        erasedAt.put(erasesMidway, erasedAt.size() + 1L);
      }
      var events = new ArrayList<Exported>();
      var people = new ArrayList<Integer>();
      long end = from.offset() + OFFSETS_AN_ANSWER;
      for (long offset = from.offset(); offset < end; offset++) {
        int person = lists.get(search.pass()).indexOf("" + offset % 5);
        if (person >= 0) {
          events.add(event(from.partition(), offset));
          people.add(person);
        }
      }
      List<Place> next =
          end < OFFSETS ? List.of(new Place("s", from.partition(), end, null)) : List.of();
      return Found.piece(events, people, next, 1, 0, OFFSETS_AN_ANSWER, erasedAt.size());
    }

    Exported event(int partition, long offset) {
      String value = erasedAt.containsKey("" + offset % 5) ? null : mark + " é\n" + offset;
      return new Exported(
          "s", partition, offset, "t", "e", "utf-8", null, value, null, null, List.of(), null,
          null);
    }
  }

  private ExportFolder.Index export(List<String> ids, Duration saveEvery) throws IOException {
    return new ExportFolder(
            folder, ids, some -> new SearchPass(log, some, "T", null), _ -> {}, _ -> {}, saveEvery)
        .export("T", null);
  }

  private void assertWhole(ExportFolder.Index index) throws IOException {
    assertThat(folder.toFile().list())
        .containsExactlyInAnyOrder("0.jsonl", "1.jsonl", "2.jsonl", "nobody.jsonl", "index.json");
    for (int person = 0; person < 3; person++) {
      var expected = new ArrayList<Exported>();
      for (int partition = 0; partition < PARTITIONS; partition++) {
        for (int offset = person; offset < OFFSETS; offset += 5) {
          expected.add(log.event(partition, offset));
        }
      }
      assertThat(Files.readAllLines(folder.resolve(person + ".jsonl")))
          .map(line -> Documents.JSON.readValue(line, Exported.class))
          .isEqualTo(expected);
    }
    assertThat(index.people()).map(ExportFolder.Person::events).containsExactly(24, 24, 24, 0);
    assertThat(index.notSearched().unattributed()).isEqualTo(12);
  }

  private void stopAfter(int searches) {
    log.failsAfter = searches;
    assertThatThrownBy(() -> export(IDS, Duration.ZERO)).hasMessageContaining("away");
    synchronized (log) {
      log.failsAfter = Integer.MAX_VALUE;
    }
  }

  @Test
  void eachPersonGetsAPrivateFileInTheLogsOrder() throws IOException {
    assertWhole(export(IDS, Duration.ofHours(1)));

    assertThat(log.lists).hasSize(1);
    assertThat(Files.getPosixFilePermissions(folder.resolve("1.jsonl")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThatThrownBy(() -> export(IDS, Duration.ZERO)).hasMessageContaining("finished export");
  }

  @Test
  void aSecondRunGoesOnAndDropsWhatTheFirstHadNotSaved() throws IOException {
    stopAfter(8);
    Path work = folder.resolve(ExportFolder.UNFINISHED);
    Files.writeString(work.resolve("found-1"), "torn", StandardOpenOption.APPEND);
    assertThatThrownBy(() -> export(List.of("0"), Duration.ZERO))
        .hasMessageContaining("another list");
    log.searches = 0;

    assertWhole(export(IDS, Duration.ZERO));

    assertThat(log.searches).isLessThan(12);
  }

  @Test
  void aStreamThatWasMadeAgainIsReadFromItsStart() throws IOException {
    stopAfter(8);
    log.mark = "second";

    assertWhole(export(IDS, Duration.ZERO));
  }

  @Test
  void butNothingIsReadAgainForAStreamThatIsDeletedMeanwhile() throws IOException {
    log.jobsMakeStreams = true;
    log.failsAfter = PARTITIONS * OFFSETS / OFFSETS_AN_ANSWER;

    assertWhole(export(IDS, Duration.ZERO));
  }

  @Test
  void aStreamIsReadAgainIfItsPolicyChangesDuringThePass() throws IOException {
    log.changesAtSearch = 6;

    assertWhole(export(IDS, Duration.ZERO));
  }

  @Test
  void andTheFilesOfEarlierPassesAreWrittenAgain() throws IOException {
    log.erasesMidway = "1";
    stopAfter(14);
    assertThat(folder.resolve("0.jsonl")).exists();
    log.mark = "second";

    assertWhole(export(IDS, Duration.ZERO));
  }

  @Test
  void anUnfinishedFolderOfTheLastReleaseStartsAgain() throws IOException {
    stopAfter(8);
    Path state = folder.resolve(ExportFolder.UNFINISHED).resolve("state.json");
    Files.writeString(state, Files.readString(state).replace(",\"streams\":{}}", "}"));
    var told = new ArrayList<String>();

    assertWhole(
        new ExportFolder(
                folder,
                IDS,
                some -> new SearchPass(log, some, "T", null),
                _ -> {},
                told::add,
                Duration.ZERO)
            .export("T", null));

    assertThat(told).singleElement().asString().contains("from the start");
  }

  @Test
  void someoneErasedDuringThePassIsSearchedForAgain() throws IOException {
    log.erasesMidway = "1";

    assertWhole(export(IDS, Duration.ZERO));

    assertThat(log.lists.values()).containsExactlyInAnyOrder(IDS, List.of("1"));
  }

  @Test
  void soIsSomeoneErasedBetweenTwoRuns() throws IOException {
    stopAfter(8);
    log.erasedAt.put("2", 1L);

    assertWhole(export(IDS, Duration.ZERO));
  }

  @Test
  void aLongListIsSentToEachLeaderOnce() throws IOException {
    List<String> ids = IntStream.range(0, 1001).mapToObj(String::valueOf).toList();

    assertThat(export(ids, Duration.ofHours(1)).people().get(4).events()).isEqualTo(24);

    assertThat(log.listsSent).isEqualTo(2);
  }

  @Test
  void aFolderWithOtherFilesIsLeftAlone() throws IOException {
    Files.writeString(folder.resolve("0.jsonl"), "mine");

    assertThatThrownBy(() -> export(IDS, Duration.ZERO)).hasMessageContaining("not an empty");

    assertThat(folder.toFile().list()).containsExactly("0.jsonl");
  }

  @Test
  void everyIdGetsAHarmlessNameOfItsOwn() {
    String tall = "é".repeat(300);
    List<String> ids =
        List.of(
            "..", "../x", "/etc/x", "a/b", "a\\b", "a%2fb", "-rf", ".x", "ada", "Ada", "con",
            "nul.x", "a\0", "a b", "é", "e\u0301", "\ud800", "\ud801", "?", "😀", tall, tall + 1,
            "index");

    assertThat(ids.stream().map(FileNames::of))
        .allMatch(name -> name.matches("[a-z0-9%][a-z0-9%._@+~-]{0,160}\\.jsonl"))
        .map(name -> name.toLowerCase(Locale.ROOT))
        .doesNotHaveDuplicates()
        .doesNotContain("con.jsonl", "nul.x.jsonl");
    assertThat(FileNames.of("courier:ada@b.org")).isEqualTo("courier%3aada@b.org.jsonl");
  }
}
