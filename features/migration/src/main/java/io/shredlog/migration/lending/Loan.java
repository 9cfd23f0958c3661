package io.shredlog.migration.lending;

import io.shredlog.env.NodeId;

/** A lender's promise of room for one range. */
public record Loan(NodeId lender, long number) {}
