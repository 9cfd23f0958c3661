package io.shredlog.imports.admin;

import io.shredlog.env.Refusal;
import io.shredlog.imports.Credentials;
import io.shredlog.imports.Import;
import io.shredlog.imports.source.Source;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The imports for which a command's address is that of a clone of their source, and not a new one.
 * A cluster whose disks were copied has the same ids, so only asking both can tell. An old address
 * that is silent counts as replaced.
 */
record Clones(Set<String> streams) {
  /** It blocks. */
  static Clones of(Credentials credentials, Source given, Collection<Import> imports) {
    Set<String> streams = new HashSet<>();
    Import.byLink(imports)
        .forEach(
            (link, rows) -> {
              if (!link.servers().equals(given.servers())
                  && differ(credentials, link, given, Import.topicsOf(rows))) {
                rows.forEach(row -> streams.add(row.stream()));
              }
            });
    return new Clones(streams);
  }

  private static boolean differ(
      Credentials credentials, Import.Link link, Source given, Map<String, Integer> topics) {
    try (var known = credentials.connect(link)) {
      var before = known.pulse(topics);
      return !given.pulse(topics).mayLieBetween(before, known.pulse(topics))
          && known.catalog().clusterId().equals(given.catalog().clusterId());
    } catch (Refusal _) {
      return false;
    }
  }

  boolean include(Import row) {
    return streams.contains(row.stream());
  }

  void requireNone(Import row) {
    if (include(row)) {
      throw Refusal.conflict(
          "Stream '%s' began as a copy of another topic, in the cluster that still runs at %s. Import this one into a new stream or, if it replaces that, stop that first."
              .formatted(row.stream(), row.source().servers()));
    }
  }
}
