package io.shredlog.keeper.erasure;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.IgnoredCase;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.LedgerQueries.Found;
import io.shredlog.runtime.Refusal;
import io.shredlog.sealing.KeyId;
import io.shredlog.sealing.PersonHasher;
import io.shredlog.sealing.PersonId;
import io.shredlog.sealing.Policy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the ids that operators type into the key ids that the registry knows. */
public final class People {
  private static final Pattern WHOLE_NUMBER = Pattern.compile("((?:[^:]*:)?-?\\d+)\\.0+");

  private final NodeContext node;
  private final LedgerClient ledger;
  private volatile @Nullable PersonHasher hasher;

  public People(NodeContext node, LedgerClient ledger) {
    this.node = node;
    this.ledger = ledger;
  }

  /**
   * Some people's key ids. A person has two where a stream ignores letter case and their id isn't
   * in lower case; and where it is like {@code 17.0}, which as a JSON number is person 17.
   *
   * @param forms the text of each key id
   * @param starts where each person's forms start, and then where the last one's end
   * @param ids packed as {@code hi, lo, hi, lo...}
   * @param unfolded as in a request's context
   */
  record Named(List<String> forms, int[] starts, long[] ids, long[] unfolded) {
    int count() {
      return starts.length - 1;
    }

    int count(IntPredicate test) {
      return (int) IntStream.range(0, count()).filter(test).count();
    }

    IntStream formsOf(int person) {
      return IntStream.range(starts[person], starts[person + 1]);
    }

    boolean held(int person, Found found) {
      return formsOf(person).anyMatch(form -> found.positions()[form] < 0);
    }

    ErasureState state(int person, Found found) {
      return formsOf(person)
          .mapToObj(form -> found.progress().stateOf(found.positions()[form]))
          .min(ErasureState::compareTo)
          .orElseThrow();
    }
  }

  /** The hasher, whose key never changes. */
  public CompletableFuture<PersonHasher> hasher() {
    PersonHasher known = hasher;
    return known != null
        ? CompletableFuture.completedFuture(known)
        : ledger.identity().thenApply(identity -> hasher = new PersonHasher(identity.hashKey()));
  }

  /** Refuses the whole list if any id is wrong. */
  CompletableFuture<Named> name(List<String> ids) {
    if (ids.isEmpty() || ids.size() > ErasureRoutes.MOST_IDS) {
      throw Refusal.invalid(
          "Give between 1 and " + ErasureRoutes.MOST_IDS + " ids in one request.");
    }
    return hasher()
        .thenApplyAsync(
            h -> name(h, ids, anyIgnoresCase(node.metadata().image())),
            node.env().threads().live());
  }

  CompletableFuture<Found> find(Named people) {
    return ledger.call(LedgerQueries.FIND, new LedgerQueries.Ids(people.ids));
  }

  static Named name(PersonHasher hasher, List<String> ids, boolean lowerCaseToo) {
    var forms = new ArrayList<String>(ids.size());
    LongStream.Builder unfolded = LongStream.builder();
    int[] starts = new int[ids.size() + 1];
    for (int person = 0; person < ids.size(); person++) {
      String text = ids.get(person);
      PersonId id = PersonId.parse(text == null ? "" : text);
      forms.add(id.text());
      PersonId lower = id.lowerCase();
      if (!lower.equals(id) && lowerCaseToo) {
        forms.add(lower.text());
      } else if (!lower.equals(id)) {
        Stream.of(id, lower).map(hasher::hash).forEach(key -> unfolded.add(key.hi()).add(key.lo()));
      }
      Matcher whole = WHOLE_NUMBER.matcher(id.text());
      if (id.text().endsWith("0") && whole.matches()) {
        forms.add(whole.group(1));
      }
      starts[person + 1] = forms.size();
    }
    long[] packed = new long[2 * forms.size()];
    for (int form = 0; form < forms.size(); form++) {
      KeyId id = hasher.hash(new PersonId(forms.get(form)));
      packed[2 * form] = id.hi();
      packed[2 * form + 1] = id.lo();
    }
    return new Named(forms, starts, packed, unfolded.build().toArray());
  }

  static boolean anyIgnoresCase(Rows rows) {
    return !rows.all(IgnoredCase.TABLE).isEmpty()
        || rows.all(StreamInfo.TABLE).stream()
            .flatMap(stream -> Stream.ofNullable(stream.policy()))
            .filter(policy -> policy.contains("ignore-case"))
            .anyMatch(policy -> Policy.parse(policy).ignoresCase());
  }
}
