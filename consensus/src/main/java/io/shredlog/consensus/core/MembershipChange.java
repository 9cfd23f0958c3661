package io.shredlog.consensus.core;

import io.shredlog.consensus.Entry;
import io.shredlog.consensus.Membership;
import io.shredlog.runtime.Codec;

/** A membership entry, which is in force wherever the log holds that index with that term. */
public record MembershipChange(long index, long term, Membership membership) {
  public static final Codec<Membership> PAYLOAD = Codec.cbor(Membership.class);

  static MembershipChange of(Entry entry) {
    return new MembershipChange(entry.index(), entry.term(), PAYLOAD.decode(entry.payload()));
  }
}
