package io.shredlog.cluster.metadata;

import org.jspecify.annotations.Nullable;

/**
 * Names one image. A version alone doesn't: a controller that was restored, or recovered from a
 * deposed leader, uses versions again.
 *
 * @param leader the id of the leadership that made it; none before the switch to 0.3.0
 */
record Stamp(long version, @Nullable String leader) {}
