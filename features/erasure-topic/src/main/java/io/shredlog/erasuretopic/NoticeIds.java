package io.shredlog.erasuretopic;

import io.shredlog.erasureapi.LaterLives;
import io.shredlog.erasureapi.People;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Life;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The texts that some notices have, by every key id that an entry of their people may have. */
final class NoticeIds {
  private final Map<KeyId, String> texts = new HashMap<>();
  private final PersonHasher hasher;
  private final LaterLives lives;

  private NoticeIds(PersonHasher hasher, LaterLives lives) {
    this.hasher = hasher;
    this.lives = lives;
  }

  /** With {@code ofPurposes}, some of the entries are for one purpose. */
  static CompletableFuture<NoticeIds> of(
      List<List<String>> lists, boolean ofPurposes, People people, Executor workers) {
    List<String> all = lists.stream().flatMap(List::stream).toList();
    return people
        .hasher()
        .thenCombineAsync(
            people.anyLives(),
            (hasher, any) ->
                people
                    .laterLives(
                        any
                            ? all.stream()
                                .flatMap(text -> firstIdsOf(hasher, text).stream())
                                .toList()
                            : List.of(),
                        any)
                    .thenApplyAsync(
                        lives -> {
                          var ids = new NoticeIds(hasher, lives);
                          all.forEach(text -> ids.add(text, ofPurposes));
                          return ids;
                        },
                        workers),
            workers)
        .thenCompose(ids -> ids);
  }

  /** The exact one is last. */
  private static List<KeyId> firstIdsOf(PersonHasher hasher, String text) {
    var ids = new ArrayList<KeyId>();
    People.addKeyIds(hasher, new PersonId(text), ids);
    return ids;
  }

  private void add(String text, boolean ofPurposes) {
    hasher.earlierIdsOfNamesake(new PersonId(text)).forEach(id -> texts.put(id, text));
    List<KeyId> firsts = firstIdsOf(hasher, text);
    List<KeyId> all = inAllLives(firsts);
    all.forEach(id -> texts.put(id, text));
    if (ofPurposes || all.size() > firsts.size()) {
      for (KeyId exact : inAllLives(List.of(firsts.getLast()))) {
        all.stream()
            .filter(KeyId::caseBlind)
            .forEach(blind -> texts.put(Life.standIn(exact, blind), text));
      }
    }
  }

  private List<KeyId> inAllLives(List<KeyId> firsts) {
    return firsts.stream()
        .flatMap(first -> Stream.concat(Stream.of(first), lives.after(first).stream()))
        .toList();
  }

  /** Null once it has expired. */
  @Nullable String textOf(KeyId id) {
    return texts.get(id);
  }

  /** An id and, until its text expires, those of its other lives and its shared ones. */
  List<KeyId> personOf(KeyId id) {
    String text = texts.get(id);
    return text == null || id.caseBlind()
        ? List.of(id)
        : Stream.concat(Stream.of(id), inAllLives(firstIdsOf(hasher, text)).stream())
            .distinct()
            .toList();
  }
}
