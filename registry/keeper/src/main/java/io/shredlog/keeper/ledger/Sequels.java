package io.shredlog.keeper.ledger;

import io.shredlog.cluster.marks.KeyMove;
import io.shredlog.keeper.ledger.Erasures.Sequel;
import io.shredlog.keeper.ledger.Keeps.Keep;
import io.shredlog.sealing.ids.KeyId;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads what has outlived people's erasure entries. Every answer, about one person, a request or a
 * wait, comes from {@link #at}, or from a keep's own count where it is about all of that keep's
 * people.
 */
public record Sequels(Erasures erasures) {
  /**
   * A keep, as it stands for some of its people.
   *
   * @param last the last position among their ids for its purpose, or {@link #NOT_YET}
   * @param byDate whether its date ended it for any of them
   */
  record Share(Keep keep, long last, boolean byDate) {
    static final long NOT_YET = Long.MAX_VALUE;

    static Share allOf(Keep keep) {
      return new Share(keep, keep.left() > 0 ? NOT_YET : keep.last(), keep.ended() > keep.after());
    }

    Share and(Share other) {
      return new Share(keep, Math.max(last, other.last), byDate || other.byDate);
    }
  }

  /** What was kept of the own id at a position, whether or not it has gone since. */
  Stream<Share> at(long position) {
    ErasureTable entries = erasures.erasureEntries();
    return erasures.keeps().at(position).stream()
        .mapMulti(
            (keep, shares) -> {
              long last =
                  entries.positionOf(
                      erasures.purposes().named(keep.what().purpose()).idOf(entries.at(position)));
              if (last == 0) {
                shares.accept(new Share(keep, Share.NOT_YET, false));
              } else if (PurposeStates.outlives(last, position)) {
                shares.accept(
                    new Share(
                        keep,
                        last,
                        erasures.runAt(last).termsInForce().kind() == Terms.Kind.END_OF_KEEP));
              }
            });
  }

  /** Those that are not erased yet. */
  Stream<Keeps.Kept> stillKeptAt(long position) {
    return at(position).filter(this::isLeft).map(share -> share.keep.what());
  }

  private boolean isLeft(Share share) {
    return share.last > erasures.erasedThrough();
  }

  /** Those of the people of the run that ends at a position. */
  List<Sequel> ofRun(long through) {
    Collection<Keep> own = erasures.keeps().at(through);
    long[] shared = erasures.keeps().reachOf(through).shared();
    LongStream person =
        erasures.runAt(through).people() == 1
            ? LongStream.concat(
                LongStream.of(shared), LongStream.rangeClosed(firstHeededBy(through), through))
            : LongStream.empty();
    return sequels(
        Stream.concat(own.stream().map(Share::allOf), sharesOf(shared)), person.toArray());
  }

  List<Sequel> of(long[] positions) {
    boolean isOnePerson =
        idsAt(LongStream.of(positions)).filter(id -> !id.caseBlind()).limit(2).count() == 1;
    return sequels(sharesOf(positions), isOnePerson ? positions : new long[0]);
  }

  private Stream<KeyId> idsAt(LongStream positions) {
    return positions.mapToObj(erasures.erasureEntries()::at);
  }

  private Stream<Share> sharesOf(long[] positions) {
    return LongStream.of(positions).boxed().flatMap(this::at);
  }

  /** The person is given by their positions, if the shares are only one's. */
  private List<Sequel> sequels(Stream<Share> shares, long[] person) {
    return shares
        .collect(Collectors.toMap(Share::keep, share -> share, Share::and, LinkedHashMap::new))
        .values()
        .stream()
        .map(share -> sequelOf(share, person))
        .toList();
  }

  private @Nullable String whereOf(Share share, long[] person) {
    LongStream dated =
        LongStream.of(person)
            .filter(
                position ->
                    at(position)
                        .anyMatch(
                            one -> one.keep.equals(share.keep) && isLeft(one) == isLeft(share)));
    return KeptWhere.of(idsAt(LongStream.of(person)).toList(), idsAt(dated).toList());
  }

  private Sequel sequelOf(Share share, long[] person) {
    Erasures.Run run = erasures.runAt(share.keep.through());
    return new Sequel(
        share.keep.what(),
        erasures.erasedMark(share.keep.through(), share.last),
        share.byDate && run.context().notice() == null ? run.after() : null,
        person.length == 0 ? null : whereOf(share, person),
        new Erasures.Span(share.keep.after(), share.keep.through()));
  }

  /** Whether anything is kept of the people of a request that was told to wait for a position. */
  public boolean anyAwaitedAt(long position) {
    Keeps.Reach reach = erasures.keeps().reachOf(position);
    boolean inSpans =
        (reach.first() < position || endsSpan(position))
            ? erasures
                .keeps()
                .within(reach.first(), position)
                .map(Share::allOf)
                .anyMatch(this::isLeft)
            : LongStream.rangeClosed(firstHeededBy(position), position).anyMatch(this::keepsAny);
    return inSpans || reach.allNamed().anyMatch(this::keepsAny);
  }

  /**
   * Whether the id at a position still has the key that a move leaves, and never kept the other.
   */
  public boolean isStranded(long position, KeyMove move) {
    return at(position)
            .anyMatch(
                share ->
                    share.last == Share.NOT_YET && share.keep.what().purpose().equals(move.from()))
        && at(position).noneMatch(share -> share.keep.what().purpose().equals(move.to()));
  }

  private boolean keepsAny(long position) {
    return stillKeptAt(position).findAny().isPresent();
  }

  private boolean endsSpan(long position) {
    return erasures.keeps().at(position).stream().anyMatch(keep -> keep.through() == position);
  }

  /** A run's last position stands for all its people, and any other for one person. */
  private long firstHeededBy(long position) {
    long after =
        erasures.keeps().at(position).stream()
            .mapToLong(Keep::after)
            .findAny()
            .orElse(position - 1);
    if (endsSpan(position)) {
      return after + 1;
    }
    long first = position;
    while (first - 1 > after && erasures.erasureEntries().at(first - 1).caseBlind()) {
      first--;
    }
    return first;
  }

  /** The positions of the people that a position stands for. */
  LongStream heededBy(long position) {
    return LongStream.concat(
        LongStream.rangeClosed(firstHeededBy(position), position),
        erasures.keeps().reachOf(position).allNamed());
  }

  /** Those of some positions of which something is still kept. */
  long[] stillKeeping(long[] positions) {
    return LongStream.of(positions).filter(this::keepsAny).toArray();
  }

  /**
   * Whether a wait for one position goes by what is kept of these, which rise, and of no others.
   */
  boolean awaitsJust(long position, long[] keeping) {
    Keeps.Reach reach = erasures.keeps().reachOf(position);
    if (keeping.length == 0 || reach.first() < position) {
      return keeping.length == 0 && !anyAwaitedAt(position);
    }
    return Arrays.equals(
        keeping,
        heededBy(position)
            .filter(this::keepsAny)
            .distinct()
            .limit(keeping.length + 1L)
            .sorted()
            .toArray());
  }
}
