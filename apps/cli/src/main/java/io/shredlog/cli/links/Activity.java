package io.shredlog.cli.links;

import io.shredlog.cli.links.Family.Row;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Whom a sweep spares: those who have been seen since its date, and anyone who would surely lose an
 * id of theirs. A doubtful id spares only itself, or one placeholder would spare the whole list.
 */
final class Activity {
  static final String DOUBT = "active";

  private final Set<String> people = new HashSet<>();
  private final Set<String> ids = new HashSet<>();

  /** With no date, nobody is active. */
  Activity(List<Family> all, @Nullable Long sinceMillis) {
    var due = new ArrayDeque<Family>();
    all.stream()
        .filter(one -> sinceMillis != null && one.isSeenSince(sinceMillis))
        .forEach(due::add);
    Map<String, List<Family>> owners = due.isEmpty() ? Map.of() : sureOwners(all);
    while (!due.isEmpty()) {
      Family family = due.remove();
      if (people.add(family.person())) {
        family.ids().stream()
            .map(Namesakes::nameOf)
            .filter(ids::add)
            .forEach(id -> due.addAll(owners.getOrDefault(id, List.of())));
      }
    }
  }

  private static Map<String, List<Family>> sureOwners(List<Family> all) {
    var owners = new HashMap<String, List<Family>>();
    for (Family family : all) {
      for (Row row : family.rows()) {
        if (row.isOwn() || row.doubts().isEmpty()) {
          Namesakes.reachedBy(row.id())
              .forEach(name -> owners.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(family));
        }
      }
    }
    return owners;
  }

  boolean spares(Family family) {
    return people.contains(family.person());
  }

  /** Whether erasing this id would take one that may be an active person's. */
  boolean covers(String id) {
    return !ids.isEmpty() && Namesakes.reachedBy(id).anyMatch(ids::contains);
  }
}
