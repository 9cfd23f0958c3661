package io.shredlog.keeper.ledger;

import io.shredlog.keeper.keyring.PageId;

/**
 * All that is public about one root of the keyring.
 *
 * @param top the page that the root opens; it tells the candidates of one generation apart
 * @param threshold how many shares open it
 * @param puncturedThrough it reaches no slot of an erasure entry up to this position
 * @param cuts it reaches nothing in this many of the ledger's cuts
 */
public record Root(long generation, PageId top, int threshold, long puncturedThrough, int cuts) {}
