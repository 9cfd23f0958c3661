package io.shredlog.cli.person;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.shredlog.cli.links.Selection;
import io.shredlog.cli.search.Gaps;
import io.shredlog.cli.search.SearchPass;
import io.shredlog.env.Refusal;
import io.shredlog.envos.PrivateFiles;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.migration.api.ExportRoutes.Found;
import io.shredlog.migration.api.ExportRoutes.Place;
import io.shredlog.node.Documents;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exports a list into a folder, and goes on from where an earlier run into it stopped. A list that
 * is too long for one pass takes several, and so does one in which someone is erased meanwhile.
 */
final class ExportFolder {
  /** It is written last, so a folder that has it is whole. */
  static final String INDEX = "index.json";

  static final String UNFINISHED = "unfinished";

  private static final int DUE = -1;

  /** Well within what a request may have. */
  private static final int MOST_BYTES_A_PASS = 16 << 20;

  record Person(String id, String file, int events) {}

  /**
   * What the folder has.
   *
   * @param askedFor after a search for links, which of the ids are each requester's
   */
  record Index(
      @Nullable String ref,
      List<Person> people,
      Gaps notSearched,
      @Nullable List<Selection.Person> askedFor) {}

  /**
   * What a later run needs.
   *
   * @param list the digest of the ids
   * @param events how many each person's file has, or {@link #DUE}
   * @param pass the one that is under way, for the first of those who are due
   * @param spooled the lengths of its spool
   * @param streams the marks under which anything was found. Release 0.6.0 kept none.
   */
  private record State(
      String list,
      int[] events,
      Gaps gaps,
      SearchPass.@Nullable Progress pass,
      long[] spooled,
      @Nullable Map<String, String> streams) {
    static State betweenPasses(
        String list, int[] events, Gaps gaps, @Nullable Map<String, String> streams) {
      return new State(list, events, gaps, null, new long[FindSpool.PARTS], streams);
    }

    static State fresh(String list, int people) {
      int[] events = new int[people];
      Arrays.fill(events, DUE);
      return betweenPasses(list, events, Gaps.NONE, Map.of());
    }
  }

  private final Path folder;
  private final Path work;
  private final List<String> ids;
  private final Function<List<String>, SearchPass> begin;
  private final Consumer<SearchPass> progress;
  private final Consumer<String> tell;
  private final Duration saveEvery;

  ExportFolder(
      Path folder,
      List<String> ids,
      Function<List<String>, SearchPass> begin,
      Consumer<SearchPass> progress,
      Consumer<String> tell,
      Duration saveEvery) {
    this.folder = folder;
    this.work = folder.resolve(UNFINISHED);
    this.ids = ids;
    this.begin = begin;
    this.progress = progress;
    this.tell = tell;
    this.saveEvery = saveEvery;
  }

  Index export(@Nullable String ref, @Nullable List<Selection.Person> askedFor) throws IOException {
    if (!Files.isDirectory(work) && Files.exists(folder) && !isEmptyFolder()) {
      throw Refusal.conflict(
          Files.exists(folder.resolve(INDEX))
              ? folder + " already has a finished export. Give a new folder."
              : folder + " is not an empty folder. Give a new one.");
    }
    PrivateFiles.createFolders(work);
    try (var lock = FileChannel.open(work.resolve("lock"), CREATE, WRITE)) {
      if (lock.tryLock() == null) {
        throw Refusal.conflict("Another export is writing to " + folder + ". Wait for it.");
      }
      State state = load();
      for (List<Integer> due = dueNext(state); !due.isEmpty(); due = dueNext(state)) {
        state = pass(state, due);
        save(state);
      }
      return finish(state, ref, askedFor);
    }
  }

  private boolean isEmptyFolder() throws IOException {
    return Files.isDirectory(folder) && filesIn(folder).isEmpty();
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }

  private Path stateFile() {
    return work.resolve("state.json");
  }

  private State load() throws IOException {
    String list = ExportRoutes.digestOf(ids);
    if (!Files.exists(stateFile())) {
      if (filesIn(folder).size() > 1) {
        throw Refusal.conflict(folder + " is not an empty folder. Give a new one.");
      }
      return State.fresh(list, ids.size());
    }
    State saved = Documents.JSON.readValue(Files.readAllBytes(stateFile()), State.class);
    if (!saved.list().equals(list)) {
      throw Refusal.conflict(
          folder + " has an unfinished export of another list. Give that list, or a new folder.");
    }
    return saved.streams() == null ? startAgain(list) : saved;
  }

  /** Until the files are written again, the index is missing, and each person is due. */
  private State startAgain(String list) throws IOException {
    tell.accept(
        "The streams have changed since the export began, so they are read from the start.");
    State fresh = State.fresh(list, ids.size());
    save(fresh);
    for (int person = 0; person < ids.size(); person++) {
      Files.deleteIfExists(fileOf(person));
    }
    return fresh;
  }

  private void save(State state) throws IOException {
    PrivateFiles.write(stateFile(), Documents.JSON.writeValueAsString(state));
  }

  private List<Integer> dueNext(State state) {
    var due = new ArrayList<Integer>();
    long bytes = 0;
    for (int person = 0;
        person < ids.size() && due.size() < ErasureRoutes.MOST_IDS && bytes < MOST_BYTES_A_PASS;
        person++) {
      if (state.events()[person] == DUE) {
        due.add(person);
        bytes += ids.get(person).getBytes(UTF_8).length;
      }
    }
    return due;
  }

  private State pass(State state, List<Integer> people) throws IOException {
    SearchPass pass = begin.apply(people.stream().map(ids::get).toList());
    if (!pass.follows(Objects.requireNonNull(state.streams()))
        || (state.pass() != null && !pass.resume(state.pass()))) {
      return startAgain(state.list());
    } else if (state.pass() != null) {
      tell.accept("Going on from where the last run stopped.");
    }
    try (var spool = new FindSpool(work, state.spooled())) {
      var saver = new Saver(state, pass, spool);
      pass.run(saver);
      saver.finish();

      SearchPass.Overtaken since = pass.overtaken();
      if (since.everything()) {
        return startAgain(state.list());
      }
      Set<Integer> overtaken = since.people();
      for (int nth : overtaken) {
        // A run that stopped while it wrote the files may have left this one.
        Files.deleteIfExists(fileOf(people.get(nth)));
      }
      int[] counts =
          spool.writeFiles(
              people.size(), nth -> overtaken.contains(nth) ? null : fileOf(people.get(nth)));
      PrivateFiles.syncFolder(folder);
      int[] events = state.events().clone();
      for (int nth = 0; nth < people.size(); nth++) {
        events[people.get(nth)] = overtaken.contains(nth) ? DUE : counts[nth];
      }
      if (!overtaken.isEmpty()) {
        tell.accept(
            "%,d of these people were erased meanwhile, so they are searched for again."
                .formatted(overtaken.size()));
      }
      SearchPass.Progress end = pass.progress();
      return State.betweenPasses(state.list(), events, state.gaps().and(end.gaps()), end.streams());
    }
  }

  private Path fileOf(int person) {
    return folder.resolve(FileNames.of(ids.get(person)));
  }

  private Index finish(State state, @Nullable String ref, @Nullable List<Selection.Person> askedFor)
      throws IOException {
    List<Person> people =
        IntStream.range(0, ids.size())
            .mapToObj(n -> new Person(ids.get(n), FileNames.of(ids.get(n)), state.events()[n]))
            .toList();
    var index = new Index(ref, people, state.gaps(), askedFor);
    for (Path file : filesIn(work)) {
      if (!file.equals(stateFile())) {
        Files.delete(file);
      }
    }
    PrivateFiles.write(folder.resolve(INDEX), Documents.JSON.writeValueAsString(index) + "\n");
    Files.delete(stateFile());
    Files.delete(work);
    return index;
  }

  /** Spools the finds, and now and then saves the place that goes with them. */
  private final class Saver implements SearchPass.Sink {
    private final State before;
    private final SearchPass pass;
    private final FindSpool spool;
    private long savedNanos = System.nanoTime();

    Saver(State before, SearchPass pass, FindSpool spool) {
      this.before = before;
      this.pass = pass;
      this.spool = spool;
    }

    @Override
    public void add(Place place, Found found) throws IOException {
      for (int nth = 0; nth < found.events().size(); nth++) {
        spool.add(found.people() == null ? 0 : found.people().get(nth), found.events().get(nth));
      }
    }

    @Override
    public void settled() throws IOException {
      progress.accept(pass);
      if (System.nanoTime() - savedNanos >= saveEvery.toNanos()) {
        save();
      }
    }

    /** The files may be written next, and only a saved state shows that they are this list's. */
    void finish() throws IOException {
      if (Files.exists(stateFile())) {
        save();
      } else {
        // So short a pass is cheaper to repeat than to sync.
        ExportFolder.this.save(before);
      }
    }

    private void save() throws IOException {
      ExportFolder.this.save(
          new State(
              before.list(),
              before.events(),
              before.gaps(),
              pass.progress(),
              spool.sync(),
              before.streams()));
      savedNanos = System.nanoTime();
    }
  }
}
