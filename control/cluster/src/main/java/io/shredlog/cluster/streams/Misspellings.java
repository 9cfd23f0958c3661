package io.shredlog.cluster.streams;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Refusal;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Refuses to declare a new consumer whose name is probably another's, misspelt. The real one would
 * go on being served as before.
 */
final class Misspellings {
  private static final String WAY_ON =
      " Correct it or, if it is meant, add `--new-name`, or `new_name: true` in a file or request.";

  private Misspellings() {}

  static void refuse(Rows rows, Collection<String> names) {
    Set<String> known = new TreeSet<>();
    rows.all(ConsumerInfo.TABLE).forEach(consumer -> known.add(consumer.name()));
    rows.all(User.TABLE).forEach(user -> known.add(user.name()));
    Map<String, String> byLooks = new HashMap<>();
    known.forEach(name -> byLooks.putIfAbsent(NameRules.looksOf(name), name));
    for (String name : names) {
      if (known.add(name)) {
        String other = byLooks.putIfAbsent(NameRules.looksOf(name), name);
        if (other != null) {
          throw Refusal.invalid(
              "Consumer '%s' is new, and looks like '%s', which this would not declare.%s"
                  .formatted(NameRules.shown(name), NameRules.shown(other), WAY_ON));
        }
        if (NameRules.hasHiddenCharacter(name)) {
          throw Refusal.invalid(
              "The name of consumer '%s' has a character that can't be seen.%s"
                  .formatted(NameRules.shown(name), WAY_ON));
        }
      }
    }
  }
}
