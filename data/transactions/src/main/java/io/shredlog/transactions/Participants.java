package io.shredlog.transactions;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupId;
import io.shredlog.transactions.TransactionCalls.Fate;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Passes coordinators' calls to this node's participants. Those also ask about every transaction
 * that stays open, so none hangs though its coordinator doesn't know that it is open there.
 */
public final class Participants {
  private static final Duration ASK_EVERY = Duration.ofSeconds(5);
  private static final Duration LONG = Duration.ofMinutes(2);
  private static final Duration LOSS_SHOWN_FOR = Duration.ofDays(1);
  private static final int MOST_WRITERS = 8192;

  private record Place(Participant participant, Opening opening) {}

  private record Writer(GroupId participant, long producerId) {}

  private final NodeContext node;

  /** The last transaction of each whose end this node has seen. Guarded by this. */
  private final LinkedHashMap<Writer, TransactionNumber> ended =
      new LinkedHashMap<>(16, 0.75f, true);

  private final List<Participant.Directory> directories = new CopyOnWriteArrayList<>();

  /** How many sweeps before the last have seen each transaction that it saw. */
  private Map<Place, Integer> ages = Map.of();

  /** Starts serving the calls. */
  public Participants(NodeContext node) {
    this.node = node;
    node.env()
        .rpc()
        .serve(
            TransactionCalls.OPEN,
            (_, call) ->
                isOver(call)
                    ? CompletableFuture.completedFuture(Nothing.NOTHING)
                    : open(find(call.participant()), call.opening()));
    node.env()
        .rpc()
        .serve(
            TransactionCalls.END,
            (_, call) -> {
              noteEnd(call.participant(), call.ending());
              return find(call.participant()).end(call.ending()).thenApply(_ -> Nothing.NOTHING);
            });
    node.env()
        .rpc()
        .serve(
            TransactionCalls.VOUCH,
            (_, call) ->
                find(call.participant())
                    .vouchesFor(call.producer(), Duration.ofMillis(call.ageMillis())));
    node.env()
        .rpc()
        .serve(
            TransactionCalls.RECENT,
            (_, shard) -> node.env().threads().bulk().submit(() -> recentIdsOf(shard)));
    node.env().threads().sharedLoop().every(ASK_EVERY, this::sweep);
  }

  public void add(Participant.Directory directory) {
    directories.add(directory);
  }

  private String[] recentIdsOf(int shard) {
    return directories.stream()
        .flatMap(Participant.Directory::recentIds)
        .filter(id -> TransactionShards.numberOf(id) == shard)
        .distinct()
        .toArray(String[]::new);
  }

  private Participant find(GroupId group) {
    return directories.stream()
        .flatMap(kind -> kind.find(group).stream())
        .findAny()
        .orElseThrow(() -> Refusal.notLeader(null));
  }

  /** A follower notes the ends that it applies, since a late opening may find it leading. */
  public synchronized void noteEnd(GroupId participant, Ending ending) {
    ended.merge(
        new Writer(participant, ending.producer().id()),
        ending.number(),
        (one, other) -> one.isBefore(other) ? other : one);
    if (ended.size() > MOST_WRITERS) {
      ended.pollFirstEntry();
    }
  }

  /** Opened again, a committed transaction would take the late batches of an aborted one. */
  private synchronized boolean isOver(TransactionCalls.Open call) {
    TransactionNumber last =
        ended.get(new Writer(call.participant(), call.opening().producer().id()));
    return last != null && !last.isBefore(call.opening().number());
  }

  /** An earlier transaction is in the way if its own call came late, after its end. */
  private CompletableFuture<Nothing> open(Participant participant, Opening wanted) {
    return participant
        .open(wanted)
        .thenCompose(
            open ->
                open.number().isBefore(wanted.number())
                    ? settle(participant, open).thenCompose(_ -> open(participant, wanted))
                    : CompletableFuture.completedFuture(Nothing.NOTHING));
  }

  private void sweep() {
    if (!TransactionShards.exist(node.metadata().image())) {
      return;
    }
    Map<Place, Integer> seen = new HashMap<>();
    for (Participant participant :
        directories.stream().flatMap(kind -> kind.led().stream()).toList()) {
      for (Participant.Held held : participant.held()) {
        var place = new Place(participant, held.opening());
        int age = ages.getOrDefault(place, -1) + 1;
        seen.put(place, age);
        if (age > 0) {
          settle(participant, held.opening());
        }
        if (held.written() && age >= LONG.dividedBy(ASK_EVERY)) {
          node.alarms()
              .raise(
                  alarm(
                      "transaction-long",
                      place,
                      "The transaction of '%s' has held up the readers of %s for over two minutes. See `shredlog transaction list`, and if its producer is stuck, `shredlog transaction abort`."),
                  ASK_EVERY.multipliedBy(2));
        }
      }
    }
    ages = seen;
  }

  /** Ends a transaction as its coordinator says, or fails. */
  private CompletableFuture<Void> settle(Participant participant, Opening open) {
    return node.leaders()
        .call(TransactionShards.of(open.id()), TransactionCalls.ASK, open)
        .thenCompose(
            fate -> {
              if (fate == Fate.UNDECIDED) {
                throw Refusal.unavailable("The producer's transaction is still open.");
              }
              if (fate == Fate.UNKNOWN
                  && participant.held().contains(new Participant.Held(open, true))) {
                // A deposed leader may only have missed the end, and can't commit another.
                return participant
                    .end(open.ending(false))
                    .thenRun(
                        () ->
                            node.alarms()
                                .remember(
                                    alarm(
                                        "transaction-lost",
                                        new Place(participant, open),
                                        "A transaction of '%s' was aborted on %s, since its coordinator has no record of it. If a recovery lost that, it may have been committed elsewhere. Check what that producer last wrote."),
                                    LOSS_SHOWN_FOR));
              }
              return participant.end(open.ending(fate == Fate.COMMITTED));
            });
  }

  private static Alarm alarm(String kind, Place place, String message) {
    String id = place.opening().id();
    String stream = place.participant().stream();
    Alarm alarm = Alarm.of(kind, message.formatted(id, place.participant().name())).about(id);
    return stream == null ? alarm : alarm.onStream(stream);
  }
}
