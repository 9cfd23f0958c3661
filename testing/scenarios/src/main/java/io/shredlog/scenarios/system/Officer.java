package io.shredlog.scenarios.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cli.links.PeopleFolder;
import io.shredlog.cli.links.Selection;
import io.shredlog.cli.search.SearchPass;
import io.shredlog.cluster.admin.Route;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.migration.api.ExportRoutes.Search;
import io.shredlog.scenarios.system.Town.Customer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes one list of a {@link Town}'s customers from the search to the erasure, with the commands'
 * own code, and leaves out whatever is in doubt. A command may be killed at any call.
 */
final class Officer implements PeopleFolder.Files {
  static final String KILLED = "people: a command was killed";
  static final String SKIPPED = "people: a doubtful id was left out";
  static final String SPARED = "people: someone active was spared";
  static final String HELD = "people: someone was kept whole under a hold";
  static final String HALFWAY = "people: an erasure stopped halfway";

  private static final long FEW_EVENTS_A_CALL = 40;

  private interface Work<T> {
    T with(PeopleFolder folder, SearchPass.Cluster cluster) throws IOException;
  }

  final List<Customer> listed;

  /** The held ids, and those whose erasure may have been asked for. */
  final Set<String> held = new TreeSet<>();

  final Set<String> sent = new TreeSet<>();

  private final @Nullable Long unlessSeenSince;
  private final Map<String, String> files = new HashMap<>();

  Officer(List<Customer> listed, @Nullable Long unlessSeenSince) {
    this.listed = listed;
    this.unlessSeenSince = unlessSeenSince;
  }

  /** Each of these runs its command until it ends, or patience does. */
  void find(Terminal at) {
    List<String> users = listed.stream().map(customer -> customer.user).toList();
    run(at, (folder, _) -> folder.find(users, unlessSeenSince));
  }

  /** Returns the ids that were accepted. */
  List<String> erase(Terminal at) {
    return run(
        at,
        (folder, cluster) -> {
          Selection chosen =
              folder.lookAgain(PeopleFolder.Doubts.SKIP).chosen().withoutTheHeld(cluster);
          check(at.site(), chosen);
          List<String> ids = chosen.inOrderOfErasure(at.site().world().random());
          int half = at.site().world().random().nextInt(ids.size() + 1);
          for (List<String> part : List.of(ids.subList(0, half), ids.subList(half, ids.size()))) {
            if (!part.isEmpty()) {
              sent.addAll(part);
              checkLinksLast(at.site(), chosen);
              cluster.call(
                  ErasureRoutes.ERASE,
                  ErasureRoutes.Erase.exactly(part, "T", null).with(ErasureRoutes.Links.LISTED));
            }
          }
          return ids;
        });
  }

  private void check(Site site, Selection chosen) {
    for (Customer customer : listed) {
      List<String> ids =
          chosen.people().stream()
              .filter(person -> person.person().equals(customer.user))
              .flatMap(person -> person.ids().stream())
              .toList();
      boolean isSpared = customer.isActive && unlessSeenSince != null;
      boolean isHeld = customer.sure.stream().anyMatch(held::contains);
      if (isSpared || isHeld) {
        require(site, ids.isEmpty(), "P2: %s is active or held, and would lose %s", customer, ids);
        site.coverage().reached(isSpared ? SPARED : HELD);
      } else {
        require(
            site, customer.own.containsAll(ids), "P2: for %s, a bystander is in %s", customer, ids);
        require(site, ids.containsAll(customer.sure), "P3: %s has more ids than %s", customer, ids);
      }
    }
    if (chosen.skipped() > 0) {
      site.coverage().reached(SKIPPED);
    }
  }

  private void checkLinksLast(Site site, Selection chosen) {
    for (Selection.Person person : chosen.people()) {
      site.violations()
          .require(
              !sent.contains(person.person()) || sent.containsAll(person.ids()),
              () -> "P3: the links of " + person.person() + " go before their other ids");
    }
    if (!sent.containsAll(chosen.ids())) {
      site.coverage().reached(HALFWAY);
    }
  }

  private static void require(
      Site site, boolean holds, String text, Customer of, List<String> ids) {
    site.violations().require(holds, () -> text.formatted(of.user, ids));
  }

  private <T> T run(Terminal at, Work<T> work) {
    for (int calls = at.site().world().random().nextInt(1, 12); ; calls *= 2) {
      var cluster = new Mortal(at, calls);
      var folder =
          new PeopleFolder(
              this,
              (ids, rivals) -> SearchPass.ofTraces(cluster, ids, rivals, "T", null, Runnable::run),
              _ -> {},
              Duration.ZERO);
      try {
        return work.with(folder, cluster);
      } catch (Killed _) {
        at.site().coverage().reached(KILLED);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static final class Killed extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Makes so many calls, each for a few events, and loses the answer to the last. */
  private static final class Mortal implements SearchPass.Cluster {
    private final Terminal at;
    private int calls;

    Mortal(Terminal at, int calls) {
      this.at = at;
      this.calls = calls;
    }

    @Override
    public <Q, R> R call(Route<Q, R> route, Q request) {
      R answer = at.call(route, route.request().cast(shortened(request)));
      if (--calls <= 0) {
        throw new Killed();
      }
      return answer;
    }

    private static Object shortened(Object request) {
      return request instanceof Search s
          ? new Search(s.id(), s.ids(), s.ref(), s.pass(), s.from(), FEW_EVENTS_A_CALL, s.rivals())
          : request;
    }
  }

  @Override
  public byte @Nullable [] read(String name) {
    String text = files.get(name);
    return text == null ? null : text.getBytes(UTF_8);
  }

  @Override
  public void write(String name, String text) {
    files.put(name, text);
  }
}
