package io.shredlog.benchmark.traffic;

import java.util.Collections;
import java.util.Locale;
import java.util.stream.Stream;

/** The kinds of event in Quayside's log. */
public enum EntityType {
  PAGE_VIEW(38_000),
  ORDER(30_000),
  PRICE_INDEX(17_995),
  AUCTION(5_000),
  DELIVERY(4_000),
  PROFILE(3_000),
  REVIEW(2_000),
  FRAUD_CASE(5);

  static final int TOTAL_WEIGHT = 100_000;
  // Every weight is a multiple of this.
  private static final int FINEST_WEIGHT = 5;
  // A table, because filtered consumers ask for the type of every event that they skip.
  private static final EntityType[] BY_DRAW =
      Stream.of(values())
          .flatMap(type -> Collections.nCopies(type.weight / FINEST_WEIGHT, type).stream())
          .toArray(EntityType[]::new);

  private final int weight;
  private final String label = name().toLowerCase(Locale.ROOT);

  EntityType(int weight) {
    this.weight = weight;
  }

  /** The type's name in events and in the policy. */
  public String label() {
    return label;
  }

  /** Its share of all events. */
  public double share() {
    return (double) weight / TOTAL_WEIGHT;
  }

  static EntityType drawn(int belowTotalWeight) {
    return BY_DRAW[belowTotalWeight / FINEST_WEIGHT];
  }
}
