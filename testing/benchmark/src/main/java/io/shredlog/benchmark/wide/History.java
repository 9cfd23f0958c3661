package io.shredlog.benchmark.wide;

import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The events of one stream, each a function of the seed and its number. They are dealt to the
 * partitions in turn, so an event's place gives its number. Half of the text is personal.
 */
record History(Shape shape, long events, long firstPerson, long seed) {
  private static final String POLICY =
      """
      type: $.type
      entities:
        common: &event
          clear: [key, $.type, $.note, "$.people[*].id"]
          people:
            - id: "$.people[*].id"
              owns: ["$.people[*].says"]
        rare: *event
      """;
  static final String RARE = "rare";

  private static final int RARE_ONE_IN = 101;
  private static final int ERASED_ONE_IN = 10;
  private static final int TEXT_STARTS = 1 << 22;
  private static final String TEXT = words(TEXT_STARTS + Shape.HUGE.eventBytes);

  /** A policy reads a registry's framing only from version 2 on. */
  static String policyFor(Shape shape) {
    return (shape.encoding == Encoding.JSON ? "version: 1\n" : "version: 2\n") + POLICY;
  }

  boolean isRare(long number) {
    return number % RARE_ONE_IN == 0;
  }

  /** The people who get erased: one in ten, and as many more, never seen, as make up the count. */
  LongStream erasable(long count) {
    return LongStream.range(0, Math.max(count, Math.ceilDiv(population(), ERASED_ONE_IN)))
        .map(rank -> firstPerson + rank * ERASED_ONE_IN);
  }

  long eventsNaming(long person) {
    return LongStream.range(0, events)
        .parallel()
        .filter(
            number ->
                IntStream.range(0, shape.peoplePerEvent)
                    .anyMatch(place -> person(number, place) == person))
        .count();
  }

  long person(long number, int place) {
    long mention = number * shape.peoplePerEvent + place;
    var dice = new SplittableRandom(seed + mention);
    if (shape == Shape.STRANGERS) {
      return firstPerson + mention;
    } else if (shape == Shape.FIVE_PEOPLE && dice.nextInt(10) > 0) {
      return firstPerson + dice.nextInt(5);
    }
    double even = dice.nextDouble();
    return firstPerson + (long) (even * even * population());
  }

  private long population() {
    long mentions = events * shape.peoplePerEvent;
    return shape == Shape.STRANGERS ? mentions : Math.ceilDiv(mentions, 10);
  }

  /** What an open consumer must get, before or after the erasable people are erased. */
  byte[] value(long number, boolean erased) {
    var dice = new SplittableRandom(~seed - number);
    int half = (shape.eventBytes - 40 - 28 * shape.peoplePerEvent) / 2;
    String note = text(dice, half);
    var people = new ArrayList<Encoding.Mention>(shape.peoplePerEvent);
    for (int place = 0; place < shape.peoplePerEvent; place++) {
      long person = person(number, place);
      String says = text(dice, half / shape.peoplePerEvent);
      boolean gone = erased && (person - firstPerson) % ERASED_ONE_IN == 0;
      people.add(new Encoding.Mention(person, gone ? null : says));
    }
    return shape.encoding.write(isRare(number) ? RARE : "common", note, people, shape.eventBytes);
  }

  private static String text(SplittableRandom dice, int length) {
    int from = dice.nextInt(TEXT_STARTS);
    return TEXT.substring(from, from + length);
  }

  private static String words(int length) {
    var dice = new SplittableRandom(0);
    var text = new StringBuilder();
    while (text.length() < length) {
      text.append(Long.toString(new SplittableRandom(dice.nextInt(4096)).nextLong(1L << 30), 36));
      text.append(' ');
    }
    return text.toString();
  }
}
