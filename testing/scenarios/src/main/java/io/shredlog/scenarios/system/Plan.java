package io.shredlog.scenarios.system;

import io.shredlog.migration.api.Step;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a seed's first policy gets wrong, and how the operator puts that right.
 *
 * @param amendIn if phones are undeclared, and so go with the buyer: the step in which an amendment
 *     gives them to the courier
 * @param quarantines whether the policy finds nobody in a call, so that its note is quarantined. A
 *     second migration gives the note to the caller.
 * @param tightens whether cities are clear until a second migration
 */
record Plan(@Nullable Step amendIn, boolean quarantines, boolean tightens, int migrations) {
  static final Plan PLAIN = new Plan(null, false, false, 1);
  static final List<Step> AMENDABLE =
      List.of(Step.READERS, Step.WRITERS, Step.BACKFILL, Step.CUTOVER);

  static Plan draw(RandomGenerator random) {
    Step amendIn = random.nextInt(6) == 0 ? AMENDABLE.get(random.nextInt(AMENDABLE.size())) : null;
    boolean quarantines = random.nextInt(6) == 0;
    boolean twice = random.nextInt(quarantines || amendIn != null ? 2 : 10) == 0;
    return new Plan(amendIn, quarantines, twice && random.nextInt(4) > 0, twice ? 2 : 1);
  }

  boolean amends() {
    return amendIn != null;
  }

  /** Whether events may be sealed before the amendment. They hold erasures up. */
  boolean amendsLate() {
    return amends() && amendIn != Step.READERS;
  }

  /** Whether the first policy is right, and the only one. */
  boolean isPlain() {
    return !amends() && !quarantines && migrations == 1;
  }

  /** The policy with which that migration begins. */
  String policy(int generation) {
    return policy(generation, generation > 1 || !amends());
  }

  private String policy(int generation, boolean couriers) {
    boolean clearCity = tightens && generation == 1;
    String owner =
        "    people: [{id: " + (quarantines ? "$.from" : "$.about") + ", owns: [$.note]}]\n";
    return """
      %stype: $.type
      entities:
        order:
          clear: [key, "header:copied-shredlog-sealed", $.type, $.buyer.id, $.seller.id%s]
          people:
            - id: $.buyer.id
              owns: [$.buyer.name%s]
            - id: $.seller.id
              owns: [$.seller.name]
        refund:
          clear: [key, "header:copied-shredlog-sealed", $.type, $.buyer.id, $.courier.**]
          people:
            - id: $.buyer.id
              owns: [$.buyer.name]
      %s  call:
          clear: [key, "header:copied-shredlog-sealed", $.type, $.from, $.about]
      %s# %d
      """
        .formatted(
            quarantines ? "version: 2\nunattributed: quarantine\n" : "version: 1\n",
            clearCity ? ", $.city" : "",
            clearCity ? "" : ", $.city",
            couriers ? "      - {id: $.courier, owns: [$.phone]}\n" : "",
            quarantines && generation == 1 ? "" : owner,
            generation);
  }

  String amendment() {
    return policy(1, true);
  }
}
