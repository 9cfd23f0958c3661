package io.shredlog.migration.api;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.Route;
import io.shredlog.erasureapi.ErasureRoutes.OtherCase;
import io.shredlog.migration.api.ExportRoutes.Found;
import io.shredlog.migration.api.ExportRoutes.Search;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The admin operation that finds people's other ids. A person is their number in the list. */
public final class FindRoutes {
  /** It is asked as {@link ExportRoutes#EXPORT} is, and answers with traces in place of events. */
  public static final Route<Search, Found> FIND =
      Route.query(
          "person/find",
          "Find the ids that events link to some people.",
          Grant.EXPORT,
          Search.class,
          Found.class);

  /**
   * What one answer shows of the list. Reading an event twice adds nothing.
   *
   * @param againFrom for a place, the offset from which to look for what is committed later. Take
   *     the least of a partition's answers.
   * @param forms in the first answer, the ids' other forms that have keys
   * @param readmitted in the first answer
   * @param importing in the first answer, the streams whose source may have events that they lack
   */
  public record Traces(
      List<Link> links,
      List<Seen> seen,
      @Nullable Long againFrom,
      List<OtherCase> forms,
      List<Readmitted> readmitted,
      List<String> importing) {}

  /**
   * Events in which someone claims another id. Times are in milliseconds since 1970.
   *
   * @param person who claims it, if they are listed
   * @param by their id as the events spell it. It is absent for events that are quarantined or
   *     can't be attributed, which show only that someone does.
   * @param id is empty if it is not to be shown, or is too long
   * @param listedAs those in the list who have the other id, in any letter case
   * @param declared the policy's link, as in {@code declared_links}
   * @param from the start of the time in which the policy takes the id for theirs
   */
  public record Link(
      @Nullable Integer person,
      @Nullable String by,
      String id,
      List<Integer> listedAs,
      String declared,
      long from,
      long to) {
    @Override
    public String toString() {
      return "Link at " + declared;
    }
  }

  /** The least and the greatest timestamp of the events that name someone. */
  public record Seen(int person, long first, long last) {}

  /** Someone who has been erased and has come back, so many times. */
  public record Readmitted(int person, int times) {}

  private FindRoutes() {}

  /** The stream of one of {@code declared_links}. */
  public static String streamOf(String declared) {
    return declared.split(" ", 2)[0];
  }
}
