package io.shredlog.partitions.pages;

import io.shredlog.env.Refusal;
import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.keyshards.Keys;
import io.shredlog.schemas.MissingSchemas;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.schema.SchemaId;
import io.shredlog.sealing.schema.Schemas;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The right to serve a page in which some events' people and types are unknown, for want of their
 * schemas. It ends with the first erasure, or when a schema arrives and the page can be made
 * better.
 *
 * @param known the ticket for the people who could be seen
 */
public record UnknownSchemaTicket(
    ErasureGuard known, Keys keys, Schemas schemas, List<SchemaId> missing)
    implements ErasureGuard {
  /**
   * What to make of the ticket for a page that was just scanned.
   *
   * @throws Refusal unavailable, if it lacks a schema and so may show an erased person
   */
  static UnaryOperator<ErasureGuard> guarding(SealPlan plan, Keys keys) {
    if (plan.unknownSchemas().isEmpty()) {
      return UnaryOperator.identity();
    }
    if (keys.ledgerPosition() > 0) {
      MissingSchemas.requireNone(plan);
    }
    Schemas schemas = plan.rules().schemas();
    List<SchemaId> missing = List.copyOf(plan.unknownSchemas());
    return known -> new UnknownSchemaTicket(known, keys, schemas, missing);
  }

  @Override
  public State check() {
    return keys.ledgerPosition() > 0 || missing.stream().anyMatch(id -> schemas.find(id) != null)
        ? State.STALE
        : known.check();
  }

  @Override
  public long position() {
    return 0;
  }
}
