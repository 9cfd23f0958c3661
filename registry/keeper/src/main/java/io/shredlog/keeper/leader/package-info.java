/** The ledger's leader, which takes each erasure entry to {@code key-destroyed}. */
package io.shredlog.keeper.leader;
