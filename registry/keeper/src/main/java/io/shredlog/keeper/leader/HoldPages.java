package io.shredlog.keeper.leader;

import io.shredlog.keeper.ledger.HoldSummary;
import io.shredlog.keeper.ledger.Holds;
import io.shredlog.keeper.ledger.Holds.HeldId;
import io.shredlog.keeper.ledger.LedgerQueries.Edition;
import io.shredlog.keeper.ledger.LedgerQueries.HeldGroup;
import io.shredlog.keeper.ledger.LedgerQueries.HeldPage;
import io.shredlog.keeper.ledger.LedgerQueries.HoldsAfter;
import io.shredlog.keeper.ledger.LedgerQueries.SummaryPage;
import io.shredlog.keeper.ledger.Purposes;
import io.shredlog.sealing.ids.KeyId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives out the legal holds in pages, so that no reply is large however many there are. */
record HoldPages(Holds holds, Purposes purposes, long term) {
  private static final int HOLDS_PER_PAGE = 20_000;

  private record Page(List<HeldId> ids, @Nullable KeyId next) {}

  HeldPage held(HoldsAfter request) {
    var edition = new Edition(term, holds.changes() + purposes.all().size());
    if (edition.equals(request.known())) {
      return new HeldPage(edition, List.of(), null);
    }
    Page page = pageAfter(request.id());
    return new HeldPage(edition, HeldGroup.of(page.ids, purposes), page.next);
  }

  SummaryPage summary(HoldsAfter request) {
    Page page = pageAfter(request.id());
    return new SummaryPage(HoldSummary.of(page.ids), page.next);
  }

  private Page pageAfter(@Nullable KeyId id) {
    var ids = new ArrayList<HeldId>();
    int size = 0;
    for (HeldId entry : holds.after(id)) {
      if (size >= HOLDS_PER_PAGE) {
        return new Page(ids, ids.getLast().id());
      }
      ids.add(entry);
      size += entry.holds().size() + entry.requests().size() + purposes.all().size();
    }
    return new Page(ids, null);
  }
}
