package io.shredlog.benchmark.traffic;

import java.util.Locale;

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
  private static final EntityType[] ALL = values();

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
    int left = belowTotalWeight;
    int type = 0;
    while (left >= ALL[type].weight) {
      left -= ALL[type++].weight;
    }
    return ALL[type];
  }
}
