package io.shredlog.reader;

import io.shredlog.env.Clock;
import io.shredlog.reader.ForwardedSeals.Opened;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.KeyBatch.Outcome;
import io.shredlog.sealing.LifeStamp;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.SealChecksums;
import io.shredlog.sealing.SealChecksums.Verdict;
import io.shredlog.sealing.SealFit;
import io.shredlog.sealing.UnopenableException;
import io.shredlog.sealing.blanks.EmptiedHeaders;
import io.shredlog.sealing.blanks.RowMarks;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.lending.Lending;
import io.shredlog.sealing.lending.Lending.KeyReply;
import io.shredlog.sealing.lending.Lending.KeyRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Opens records that a {@code sealed} consumer got, now or years later, to what an {@code open}
 * consumer would get today. A record that is not sealed is returned as it is.
 *
 * <p>It borrows keys under a lease. No call that starts after a person's erasure is key-destroyed
 * returns their values: each call asks a node, unless it {@link ReaderSettings#trustingTheClock
 * trusts the clock}, and then stops opening within five seconds of being cut off. Thread-safe;
 * calls run one at a time.
 */
public final class SealedReader implements AutoCloseable {
  private static final Duration RETRY_AFTER = Duration.ofMillis(10);

  private enum Borrowing {
    WHAT_IS_MISSING,
    ALL,
    ALL_AND_WHICH_ARE_FIRST
  }

  private final Lender lender;
  private final Clock clock;
  private final Duration patience;
  private final boolean trustsClock;
  private final LeasedKeys keys;
  private final Renewer renewer;
  private final Blanks blanks;
  private final Opening opening = new Opening();
  private final KeyBatch people = new KeyBatch();
  private final ForwardedSeals seals = new ForwardedSeals(this::openGiven);

  SealedReader(Lender lender, Clock clock, Duration patience, int cachedKeys, boolean trustsClock) {
    this.trustsClock = trustsClock;
    this.lender = lender;
    this.blanks = new Blanks(lender);
    this.clock = clock;
    this.patience = patience;
    this.keys = new LeasedKeys(clock, cachedKeys);
    this.renewer = new Renewer(lender, keys, clock);
  }

  /** Starts a reader, which then keeps its lease in the background until it is closed. */
  public static SealedReader connect(ReaderSettings settings) {
    var reader =
        new SealedReader(
            new HttpLender(settings),
            new LeaseClock(),
            settings.patience(),
            settings.cachedKeys(),
            settings.trustsClock());
    reader.renewer.start();
    return reader;
  }

  Renewer renewer() {
    return renewer;
  }

  /**
   * Opens records with one look-up for all their keys, and gives them back in order.
   *
   * @throws ReaderException if the cluster stays out of reach, or a record is damaged
   */
  public List<ConsumerRecord<byte[], byte[]>> open(
      Iterable<ConsumerRecord<byte[], byte[]>> records) {
    var originals = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    records.forEach(originals::add);
    List<Event> opened =
        openFetched(
            originals.stream().map(ConsumerRecord::topic).toList(),
            originals.stream().map(KafkaRecords::given).toList());
    return IntStream.range(0, opened.size())
        .mapToObj(i -> KafkaRecords.withContent(originals.get(i), opened.get(i)))
        .toList();
  }

  /**
   * As {@link #open(Iterable)}, for records that were kept somewhere else.
   *
   * @param stream the one that they were read from, which may have been deleted since
   */
  public List<Event> openEvents(String stream, List<Event> events) {
    return openFetched(
        Collections.nCopies(events.size(), stream), events.stream().map(GivenEvent::of).toList());
  }

  private List<Event> openFetched(List<String> streams, List<GivenEvent> given) {
    Map<String, Boolean> lacksPolicy = new HashMap<>();
    return seals.open(
        given,
        n ->
            lacksPolicy.computeIfAbsent(
                streams.get(n), stream -> patiently(() -> lender.source(stream)).unsealed()));
  }

  private synchronized List<Opened> openGiven(List<GivenEvent> givenEvents) {
    List<Event> events = givenEvents.stream().map(GivenEvent::event).toList();
    var all = new EventBatch();
    givenEvents.forEach(event -> event.addAsServed(all));
    int[] positions =
        IntStream.range(0, all.count()).filter(event -> Opening.isSealed(all, event)).toArray();
    var result =
        new ArrayList<>(events.stream().map(event -> new Opened(event, true, true)).toList());
    if (positions.length == 0) {
      return result;
    }
    var sealed = new EventBatch();
    IntStream.of(positions).forEach(event -> sealed.add(all, event));
    try {
      opening.collect(sealed, people);
      EventBatch opened = EmptiedHeaders.mend(openPatiently());
      for (int i = 0; i < positions.length; i++) {
        List<Event.Header> given = events.get(positions[i]).headers();
        Event event = opened.event(i);
        var headers = new ArrayList<>(event.headers());
        headers.addAll(given.subList(sealed.headerCount(i), given.size()));
        boolean row = headers.removeIf(header -> header.name().equals(RowMarks.ROW));
        byte[] key = row && lacksPartOfKey(opened, i) ? null : event.key();
        result.set(
            positions[i],
            judged(
                sealed,
                i,
                events.get(positions[i]),
                new Event(event.offset(), event.timestamp(), key, event.value(), headers)));
      }
      return result;
    } catch (UnopenableException e) {
      throw new ReaderException(String.valueOf(e.getMessage()), false, e);
    } finally {
      keys.endCall();
      people.clear();
    }
  }

  private Opened judged(EventBatch sealed, int event, Event given, Event opened) {
    Verdict verdict =
        opening.isAuthenticated(event) ? Verdict.ITS_OWN : SealChecksums.of(sealed, event);
    if (verdict == Verdict.OTHERS) {
      throw new UnopenableException(given.offset(), "it was altered");
    }
    return new Opened(
        opened,
        verdict == Verdict.ITS_OWN || RowMarks.marksItsValue(given),
        !RowMarks.marksAnotherKey(given) && SealFit.fitsKey(opening, event));
  }

  /** In a table, the rest of such a key could be another row's. */
  private boolean lacksPartOfKey(EventBatch opened, int event) {
    return RowMarks.isKeyBroken(opened, event)
        || (RowMarks.isWithheld(opened, event) && opening.sealsKey(event));
  }

  private EventBatch openPatiently() {
    return patiently(() -> blanks.mend(openOnce(), opening::type));
  }

  private <T> T patiently(Supplier<T> attempt) {
    long began = clock.nanos();
    while (true) {
      try {
        return attempt.get();
      } catch (ReaderException e) {
        if (!e.retriable()
            || Duration.ofNanos(clock.nanos() - began).compareTo(patience) >= 0
            || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        LockSupport.parkNanos(RETRY_AFTER.toNanos());
      }
    }
  }

  /** Only keys that have just been borrowed can show that a value is lost, or a record damaged. */
  private EventBatch openOnce() {
    EventBatch opened;
    try {
      opened = openWithKeys(Borrowing.WHAT_IS_MISSING);
    } catch (UnopenableException _) {
      opened = openWithKeys(Borrowing.ALL);
    }
    return opening.metLostKey() ? openWithKeys(Borrowing.ALL_AND_WHICH_ARE_FIRST) : opened;
  }

  private EventBatch openWithKeys(Borrowing borrowing) {
    if (renewer.isClosed()) {
      throw new ReaderException("The reader is closed.", false, null);
    }
    if (!keys.leased()) {
      throw renewer.failure();
    }
    keys.beginCall(people, borrowing != Borrowing.WHAT_IS_MISSING);
    List<Integer> missing = missing();
    boolean unconfirmed = !trustsClock && missing.size() < people.size();
    for (; unconfirmed || !missing.isEmpty(); missing = missing()) {
      var ids = ByteBuffer.allocate(missing.size() * KeyId.SIZE);
      missing.forEach(entry -> people.id(entry).write(ids));
      var request =
          new KeyRequest(ids.array(), borrowing == Borrowing.ALL_AND_WHICH_ARE_FIRST ? true : null);
      KeyReply reply = lender.keys(request);
      if (!missing.isEmpty() && !keys.accept(reply, missing, people)) {
        throw overtaken();
      }
      // The lease may only seem to hold. The node's does, so it knows of every destroyed key.
      if (unconfirmed && reply.position() > keys.position()) {
        return openWithKeys(Borrowing.ALL);
      }
      unconfirmed = false;
    }
    var opened = new EventBatch();
    opening.open(true, opened);
    if (!keys.stillHolds(people)) {
      throw keys.leased() ? overtaken() : renewer.failure();
    }
    var unstamped = new EventBatch();
    return LifeStamp.dropFrom(opened, unstamped) ? unstamped : opened;
  }

  private List<Integer> missing() {
    return IntStream.range(0, people.size())
        .filter(entry -> people.outcome(entry) == Outcome.PENDING)
        .limit(Lending.MOST_IDS)
        .boxed()
        .toList();
  }

  private static ReaderException overtaken() {
    return new ReaderException("Erasures keep overtaking the keys. Try again.", true, null);
  }

  /** Drops every key. An erasure may wait for the last lease to run out, six seconds at most. */
  @Override
  public void close() {
    renewer.close();
    lender.close();
  }
}
