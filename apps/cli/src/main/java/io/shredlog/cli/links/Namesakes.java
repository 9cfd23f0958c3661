package io.shredlog.cli.links;

import io.shredlog.sealing.ids.CaseFolding;
import io.shredlog.sealing.ids.PersonId;
import java.util.stream.Stream;

/** Tells whether acting on one id touches another, as 17.0 does 17, and Ada may ada. */
final class Namesakes {
  private Namesakes() {}

  static String nameOf(String id) {
    return CaseFolding.fold(new PersonId(id).text());
  }

  /** The names of all the ids that this one's erasure may take. */
  static Stream<String> reachedBy(String id) {
    return new PersonId(id).forms().stream().map(form -> nameOf(form.text()));
  }
}
