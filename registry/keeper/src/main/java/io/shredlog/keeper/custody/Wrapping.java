package io.shredlog.keeper.custody;

import java.util.List;

/** The wrappers of which any one opens a keeper's share file, and when they wrapped its key. */
public record Wrapping(List<String> wrappers, long wrappedAtMillis) {}
