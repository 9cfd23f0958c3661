package io.shredlog.scenarios.system;

import io.shredlog.records.Event;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** The simulated events. Everything about one follows from its number. */
final class Orders {
  static final String STREAM = "orders";
  static final String REFUND = "refund";

  /** The personal fields. A stream's first policy may get the last three wrong. */
  enum Field {
    BUYER,
    SELLER,
    /** The buyer's, in some orders. */
    CITY,
    /** The courier's, in some refunds. */
    PHONE,
    /** What a call says about someone. */
    NOTE
  }

  /** A personal value: whom it is about, and where. */
  record Secret(int person, int event, Field field) {
    String text() {
      return SECRET_START + person + "-" + event + "-" + field;
    }
  }

  static final String SECRET_START = "secret-";

  /** The text of a {@link Secret}. */
  static final Pattern SECRET =
      Pattern.compile(SECRET_START + "(\\d{1,9})-(\\d{1,9})-(BUYER|SELLER|CITY|PHONE|NOTE)");

  /** The header that holds a sealed record's envelopes. */
  static final String ENVELOPES = "shredlog-sealed";

  /** The people who are in the oldest events, and go on appearing. */
  static final int FIRST_PEOPLE = 30;

  /** Calls end, since every one that is quarantined holds erasures up afresh. */
  static final int CALLS_END = 1200;

  private Orders() {}

  /** How many people the events so far may name. Newcomers keep the key shards busy. */
  static int peopleBy(int number) {
    return FIRST_PEOPLE + number / 8;
  }

  static boolean isRefund(int number) {
    return number % 7 == 3;
  }

  static boolean isCall(int number) {
    return number % 41 == 19 && number < CALLS_END && !isRefund(number);
  }

  /** Those whom every policy finds in the event: the buyer, then any seller. */
  static List<Integer> peopleOf(int number) {
    if (isCall(number)) {
      return List.of();
    }
    int seller = number % 5 == 0 ? peopleBy(number) - 1 : number % FIRST_PEOPLE;
    return isRefund(number) ? List.of(buyerOf(number)) : List.of(buyerOf(number), seller);
  }

  /** In a call, the caller. */
  static int buyerOf(int number) {
    return Math.floorMod(number * 7919 + number / 3, peopleBy(number));
  }

  /** The event's personal values, in their order. */
  static List<Secret> secretsOf(int number) {
    int other = number / 7 % FIRST_PEOPLE;
    if (isCall(number)) {
      return List.of(new Secret(other, number, Field.NOTE));
    }
    List<Integer> people = peopleOf(number);
    var secrets = new ArrayList<>(List.of(new Secret(people.getFirst(), number, Field.BUYER)));
    if (!isRefund(number)) {
      if (number % 3 == 0) {
        secrets.add(new Secret(people.getFirst(), number, Field.CITY));
      }
      secrets.add(new Secret(people.getLast(), number, Field.SELLER));
    } else if (number % 3 > 0) {
      secrets.add(new Secret(other, number, Field.PHONE));
    }
    return secrets;
  }

  static Event event(int number, long offset) {
    Event event = Event.of(offset, "k" + number, value(number, List.of()));
    return new Event(
        offset,
        timestamp(number),
        event.key(),
        event.value(),
        hasForgedEnvelope(number)
            ? List.of(new Event.Header(ENVELOPES, forgedEnvelope(number)))
            : List.of());
  }

  /** Those events, for Kafka's library to encode. */
  static SimpleRecord[] forKafka(List<Integer> numbers) {
    return numbers.stream().map(number -> forKafka(event(number, 0))).toArray(SimpleRecord[]::new);
  }

  static SimpleRecord forKafka(Event event) {
    Header[] headers =
        event.headers().stream()
            .map(header -> new RecordHeader(header.name(), header.value()))
            .toArray(Header[]::new);
    return new SimpleRecord(event.timestamp(), event.key(), event.value(), headers);
  }

  static Event fromKafka(Record record) {
    return new Event(
        record.offset(),
        record.timestamp(),
        Utils.toNullableArray(record.key()),
        Utils.toNullableArray(record.value()),
        Stream.of(record.headers()).map(one -> new Event.Header(one.key(), one.value())).toList());
  }

  static boolean hasForgedEnvelope(int number) {
    return number % 23 == 5;
  }

  /** A well-formed header, of a sealed order with one envelope or with none. */
  static byte[] forgedEnvelope(int number) {
    var header = ByteBuffer.allocate(64).put(new byte[] {1, 10, 'o', 'r', 'd', 'e', 'r'});
    if (number % 2 == 0) {
      return Arrays.copyOf(header.array(), header.position() + 1);
    }
    // Counts and lengths are zigzag varints. After the key id come the nonce and a hole for the
    // key.
    header.put(new byte[] {2, 6, 2}).putLong(number).putLong(number).put(new byte[12]);
    header.put(new byte[] {2, 0, 0}).put(new byte[3 + 16]);
    return Arrays.copyOf(header.array(), header.position());
  }

  /** Who is behind each key id, of those that the events so far may name. */
  static Map<KeyId, Integer> keyIds(PersonHasher hasher, int events) {
    var people = new HashMap<KeyId, Integer>();
    for (int person = 0; person < peopleBy(events); person++) {
      people.put(hasher.hash(new PersonId(String.valueOf(person))), person);
    }
    return people;
  }

  static long timestamp(int number) {
    return 1_700_000_000_000L + number;
  }

  /** The event's value, with null for those of its secrets. */
  static String value(int number, List<Secret> hidden) {
    var json = new StringBuilder();
    for (Secret secret : secretsOf(number)) {
      int id = secret.person();
      String text = hidden.contains(secret) ? "null" : '"' + secret.text() + '"';
      json.append(
          switch (secret.field()) {
            case BUYER ->
                (isRefund(number) ? "{\"type\":\"refund\"," : "{\"type\":\"order\", ")
                    + party("buyer", id, text);
            case SELLER -> "," + party("seller", id, text);
            case CITY -> ",\"city\":" + text;
            case PHONE -> ",\"courier\":" + id + ",\"phone\":" + text;
            case NOTE ->
                "{\"type\":\"call\",\"from\":%d,\"about\":%d,\"note\":%s"
                    .formatted(buyerOf(number), id, text);
          });
    }
    return json.append('}').toString();
  }

  private static String party(String role, int id, String name) {
    return '"' + role + "\":{\"id\":" + id + ",\"name\":" + name + "}";
  }
}
