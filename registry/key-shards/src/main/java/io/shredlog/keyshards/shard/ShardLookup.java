package io.shredlog.keyshards.shard;

import io.shredlog.env.Env;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.ShardKeyring;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.ledger.LedgerView;
import io.shredlog.keyshards.shard.LookupResults.Verdict;
import io.shredlog.keyshards.table.ReadAhead;
import io.shredlog.keyshards.table.RowTable;
import io.shredlog.sealing.ids.KeyIds;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The answering of one question by one replica. Keys never change, so any replica with a lease may
 * give one out that the keepers have {@linkplain RecordedSlots recorded}. Only a new key, or the
 * word that there is none, needs the leader.
 */
final class ShardLookup {
  /** Starts work on so many people, now or in its turn. */
  interface Admission {
    CompletableFuture<?> admit(int people, Supplier<CompletableFuture<?>> work);
  }

  private final Env env;
  private final LedgerView view;
  private final ShardMachine shard;
  private final LookupRequest question;
  private final @Nullable ReadAhead ahead;

  // What the first look found: those asked about whose keys were not open, and their slots.
  private final ShardTable firstTable;
  private final KeyIds unopened;
  private final long[] slots;

  ShardLookup(Env env, LedgerView view, ShardMachine shard, LookupRequest question) {
    this.env = env;
    this.view = view;
    this.shard = shard;
    this.question = question;
    this.ahead = question.size() < ReadAhead.FEWEST ? null : new ReadAhead();
    this.firstTable = shard.table();
    OpenKeys open = shard.keyring().openKeysOf(firstTable);
    this.unopened = open == null ? question.ids() : open.lacking(question.ids());
    this.slots = firstTable.slotsOf(unopened);
  }

  CompletableFuture<LookupResults> answer(
      Workers workers, Admission commits, Keys.Urgency urgency) {
    view.requireLease();
    if (question.kind() == LookupRequest.Kind.PEEK) {
      return CompletableFuture.completedFuture(read());
    }
    CompletableFuture<?> settled;
    if (question.kind() == LookupRequest.Kind.INSPECT) {
      settled = confirmWhole();
    } else {
      KeyIds strangers = strangers();
      if (urgency == Keys.Urgency.BULK) {
        shard.demand().missed(strangers.size());
      }
      if (strangers.size() == 0) {
        settled = shard.requireRecorded(slots);
        if (settled.state() == Future.State.SUCCESS) {
          return CompletableFuture.completedFuture(read());
        }
      } else if (question.kind() == LookupRequest.Kind.CREATE) {
        settled =
            commits
                .admit(strangers.size(), () -> create(strangers))
                .thenCompose(
                    _ -> shard.requireRecorded(shard.table().extent(), urgency, question.size()));
      } else {
        settled = confirmWhole().thenCompose(_ -> shard.requireRecorded(slots));
      }
    }
    return settled.thenApplyAsync(_ -> read(), workers);
  }

  /** The ids asked about that have neither a row nor an erasure entry. */
  private KeyIds strangers() {
    long[] ids = new long[2 * unopened.size()];
    int length = 0;
    for (int i = 0; i < unopened.size(); i++) {
      long hi = unopened.hi(i);
      long lo = unopened.lo(i);
      if (slots[i] == ShardTable.NO_ROW && !view.erased().contains(hi, lo)) {
        ids[length++] = hi;
        ids[length++] = lo;
      }
    }
    return new KeyIds(Arrays.copyOf(ids, length));
  }

  private CompletableFuture<?> confirmWhole() {
    return shard.requireWhole().thenCompose(_ -> shard.replica().confirmLeadership());
  }

  private CompletableFuture<?> create(KeyIds ids) {
    if (view.readOnly()) {
      throw Refusal.denied(
          "This cluster is a read-only drill, and makes no keys."
              + " Write to the cluster that owns the keepers.");
    }
    if (!view.hasRoomIn(shard.number())) {
      throw Refusal.unavailable("A node has no room for new people's keys. See `shredlog alarms`.");
    }
    return shard
        .requireWhole()
        .thenCompose(_ -> shard.propose(ShardFormat.create(view.identity(), ids, env.entropy())));
  }

  private LookupResults read() {
    view.requireLease();
    if (shard.foreign()) {
      throw shard.foreignRefusal();
    }
    ShardKeyring keyring = shard.keyring().get();
    if (keyring == null) {
      throw notReady();
    }
    ShardTable table = shard.table();
    if (!table.equals(firstTable)) {
      throw notReady();
    }
    OpenKeys open =
        question.kind() == LookupRequest.Kind.INSPECT ? null : shard.keyring().openKeysOf(table);
    var answers = LookupResults.blank(question);
    int[] entries = IntStream.range(0, question.size()).toArray();
    int closed = open == null ? entries.length : open.copy(question.ids(), entries, answers.keys());
    // No key stays open past its erasure entry, so there is none to look for.
    for (int n = closed; n < entries.length; n++) {
      answers.set(entries[n], Verdict.KEY);
    }
    boolean whole = true;
    for (int n = 0; n < closed && whole; n++) {
      readAhead(entries, n, closed, table);
      if (question.kind() == LookupRequest.Kind.INSPECT) {
        inspect(entries[n], table, keyring, answers);
      } else {
        whole = lookUp(entries[n], table, keyring, answers);
      }
    }
    // A wiped keyring makes every slot look punctured, so it must still be the one held.
    if (!whole || !keyring.equals(shard.keyring().get()) || !view.leased()) {
      answers.wipe();
      throw notReady();
    }
    answers.setMark(table.mark());
    return answers;
  }

  /**
   * False if the leaf is gone though no erasure entry is here yet: this replica is behind. A key
   * that is not yet recorded counts as none, since nobody has had it.
   */
  private boolean lookUp(int i, ShardTable table, ShardKeyring keyring, LookupResults answers) {
    int row = table.find(question.hi(i), question.lo(i));
    long erasedAt = row == RowTable.ABSENT ? 0 : table.erasedAt(row);
    if (erasedAt == 0) {
      erasedAt = view.erased().positionOf(question.hi(i), question.lo(i));
    }
    if (erasedAt != 0) {
      answers.setErased(i, erasedAt);
    } else if (row != RowTable.ABSENT && shard.recordedSlots().include(table.slot(row))) {
      answers.set(i, Verdict.KEY);
      return table.unwrap(row, keyring, answers.bytes(), answers.keyAt(i));
    }
    return true;
  }

  private void inspect(int i, ShardTable table, ShardKeyring keyring, LookupResults answers) {
    int row = table.find(question.hi(i), question.lo(i));
    long slot = row == RowTable.ABSENT ? Ledger.NO_SLOT : table.slot(row);
    if (slot != Ledger.NO_SLOT) {
      answers.set(i, keyring.reaches(slot) ? Verdict.KEY : Verdict.PUNCTURED);
    }
  }

  private void readAhead(int[] entries, int next, int end, ShardTable table) {
    if (ahead != null && next % ReadAhead.GROUP == 0) {
      for (int n = next; n < Math.min(end, next + ReadAhead.GROUP); n++) {
        table.readAhead(question.hi(entries[n]), question.lo(entries[n]), ahead);
      }
      ahead.run();
    }
  }

  private Refusal notReady() {
    return Refusal.unavailable(
        "Key shard %d is catching up with the keepers. Try again.".formatted(shard.number()));
  }
}
