package io.shredlog.migration;

import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.PurposeHandler;
import io.shredlog.records.Event;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Migrates between seeded policies, among holds and erasures. No value that is owed is lost, unless
 * a refusal named its event and its people were then erased.
 */
class PolicyPairsTest {
  private static final String OWN = "own";
  private static final String KEPT = "tax";
  private static final String ADS = "ads";
  private static final String CLEAR = "clear";
  private static final String UNDECLARED = "undeclared";
  private static final List<String> KEYS = List.of(OWN, KEPT, ADS);
  private static final List<String> ROLES = List.of("buyer", "seller");
  private static final Map<String, List<String>> FIELDS =
      Map.of("buyer", List.of("name", "vat", "likes"), "seller", List.of("shop", "iban", "tags"));
  private static final Pattern REFUSED = Pattern.compile("would destroy .* offset (\\d+)");

  /** A policy: each role's keys, and the key that each field is declared for. */
  private record Rules(Map<String, List<String>> keys, Map<String, String> fields) {
    String of(String field) {
      return fields.getOrDefault(field, UNDECLARED);
    }

    boolean declaresAllOf(String role) {
      return FIELDS.get(role).stream().noneMatch(field -> of(field).equals(UNDECLARED));
    }

    /** Only an entity with one person takes undeclared fields, so each role also has its own. */
    String text() {
      return "unattributed: quarantine\ntype: $.t\nentities:\n"
          + entity("order", ROLES)
          + ROLES.stream().map(role -> entity(role, List.of(role))).collect(joining());
    }

    private String entity(String type, List<String> roles) {
      var text =
          new StringBuilder("  " + type + ":\n")
              .append("    clear: [key, $.buyer, $.seller")
              .append(paths("buyer", CLEAR) + paths("seller", CLEAR) + "]\n    people:\n");
      for (String role : roles) {
        for (String key : keys.get(role)) {
          text.append(
              "      - {id: $.%s, %sowns: [$.%1$s_%s%s]}\n"
                  .formatted(
                      role,
                      key.equals(OWN) ? "" : "purpose: " + key + ", ",
                      key,
                      paths(role, key)));
        }
      }
      return text.toString();
    }

    private String paths(String role, String key) {
      return FIELDS.get(role).stream()
          .filter(field -> of(field).equals(key))
          .map(field -> ", $." + field)
          .collect(joining());
    }
  }

  /** An event whose people are in no other. */
  private record Order(int offset, String type, List<String> roles, boolean isDamaged) {
    String person(String role) {
      return role + offset;
    }

    Stream<Value> values() {
      return roles.stream()
          .flatMap(role -> FIELDS.get(role).stream().map(field -> new Value(this, role, field)));
    }

    Event event() {
      var members = new ArrayList<String>();
      roles.forEach(role -> members.add("\"%s\":\"%s\"".formatted(role, person(role))));
      values().map(Value::member).forEach(members::add);
      members.add("\"t\":\"%s\"".formatted(type));
      if (isDamaged) {
        members.add(members.getFirst());
      }
      return Event.of(offset, null, "{" + String.join(",", members) + "}");
    }
  }

  private record Value(Order order, String role, String field) {
    String member() {
      return "\"%s\":\"v%d\"".formatted(field, order.offset);
    }
  }

  private final Quayside quayside = new Quayside(1, 1);
  private final List<Order> orders = new ArrayList<>();
  private final Set<String> gone = new HashSet<>();
  private final Set<String> held = new HashSet<>();
  private SplittableRandom random;
  private String head = "";

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingThatIsOwedIsLost(int seed) {
    random = new SplittableRandom(seed);
    head = random.nextInt(4) == 0 ? "ids: ignore-case\n" : "";
    Rules before = anyRules(Map.of("buyer", anyKeys(), "seller", anyKeys()), Map.of());
    var keys = new TreeMap<>(before.keys);
    keys.replaceAll((_, had) -> random.nextBoolean() ? had : anyKeys());
    check(before, anyRules(keys, before.fields));
  }

  @Test
  void norWhenASecondPersonGainsTheFirstOnesPurpose() {
    checkKeys(List.of(OWN, ADS), List.of(OWN), List.of(OWN, ADS));
  }

  @Test
  void norWhenUndeclaredFieldsMoveFromThePersonToPurposes() {
    checkKeys(List.of(OWN), List.of(OWN), List.of(KEPT, ADS));
  }

  @Test
  void norWhenTheyMoveFromAKeptPurposeToThePerson() {
    checkKeys(List.of(KEPT), List.of(KEPT), List.of(KEPT, OWN));
  }

  private void checkKeys(List<String> buyers, List<String> sellers, List<String> sellersNext) {
    random = new SplittableRandom(1);
    check(
        new Rules(Map.of("buyer", buyers, "seller", sellers), Map.of()),
        new Rules(Map.of("buyer", buyers, "seller", sellersNext), Map.of()));
  }

  private void check(Rules before, Rules after) {
    begin(before, after);
    List<Value> owed = new ArrayList<>(readable());
    owed.removeIf(value -> mayGo(value, before, after));
    assertThat(owed).isNotEmpty();

    var givenUp = new HashSet<Order>();
    while (true) {
      try {
        quayside.readers(head + after.text() + "# next\n");
        break;
      } catch (Refusal refusal) {
        Matcher named = REFUSED.matcher(refusal.getMessage());
        assertThat(named.find()).as(refusal.getMessage()).isTrue();
        Order order = orders.get(Integer.parseInt(named.group(1)));
        assertThat(givenUp.add(order)).as("a way on from %s", refusal.getMessage()).isTrue();
        order.roles.forEach(role -> eraseWholly(order.person(role)));
        assertThat(owed.removeIf(value -> value.order.equals(order))).as("a need for it").isTrue();
      }
    }
    quayside.writers().backfill().cutover().retire();

    owed.removeAll(readable());
    assertThat(owed).as("from%n%sto%n%s", before.text(), after.text()).isEmpty();
  }

  private void begin(Rules rules, Rules next) {
    quayside.call(PurposeHandler.SET, new PurposeHandler.Row(ADS, null, null));
    quayside.call(PurposeHandler.SET, new PurposeHandler.Row(KEPT, "10y", null));
    for (int offset = 0; offset < 24; offset++) {
      boolean isDamaged = offset % 3 == 0;
      List<String> roles = isDamaged ? ROLES : List.of(any(ROLES));
      String role = roles.getFirst();
      boolean isOrder = isDamaged || (rules.declaresAllOf(role) && next.declaresAllOf(role));
      orders.add(new Order(offset, isOrder ? "order" : role, roles, isDamaged));
    }
    quayside.append(0, orders.stream().map(Order::event).toList());
    quayside.declare("app", Reads.OPEN);
    quayside.readers(head + rules.text()).writers().backfill().cutover().retire();
    orders.forEach(order -> order.roles.forEach(role -> eraseAndHoldSome(order.person(role))));
  }

  private void eraseAndHoldSome(String person) {
    int fate = random.nextInt(4);
    if (fate == 0) {
      erase(person);
      return;
    } else if (fate < 3) {
      withdraw(person, ADS);
    }
    if (random.nextBoolean()) {
      quayside.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of(person), "case"));
      held.add(person);
    }
  }

  /** It may if it is declared for a key that has gone, or is found to be an erased person's. */
  private boolean mayGo(Value value, Rules before, Rules after) {
    String person = value.order.person(value.role);
    return !value.order.isDamaged
        && !held.contains(person)
        && (gone.contains(person + after.of(value.field))
            || (gone.contains(person + OWN)
                && before.of(value.field).equals(CLEAR)
                && !after.of(value.field).equals(CLEAR)));
  }

  private List<Value> readable() {
    String all =
        quayside.read("app", 0, 0).stream()
            .map(event -> String.valueOf(event.valueText()))
            .collect(joining());
    return orders.stream()
        .flatMap(Order::values)
        .filter(one -> all.contains(one.member()))
        .toList();
  }

  private void eraseWholly(String person) {
    if (held.remove(person)) {
      quayside.call(
          ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of(person), null));
    }
    withdraw(person, KEPT);
    erase(person);
  }

  private void erase(String person) {
    quayside.erase(KEY_DESTROYED, person);
    gone.addAll(List.of(person + OWN, person + ADS));
  }

  private void withdraw(String person, String purpose) {
    quayside.call(
        ErasureRoutes.ERASE,
        new ErasureRoutes.Erase(
            List.of(person), null, KEY_DESTROYED, true, null, purpose, true, null));
    gone.add(person + purpose);
  }

  private Rules anyRules(Map<String, List<String>> keys, Map<String, String> earlier) {
    var fields = new TreeMap<String, String>();
    for (String role : ROLES) {
      var choices = new ArrayList<>(keys.get(role));
      choices.addAll(List.of(CLEAR, UNDECLARED));
      for (String field : FIELDS.get(role)) {
        String had = earlier.get(field);
        fields.put(field, choices.contains(had) && random.nextBoolean() ? had : any(choices));
      }
    }
    return new Rules(keys, fields);
  }

  private List<String> anyKeys() {
    List<String> keys = KEYS.stream().filter(_ -> random.nextBoolean()).toList();
    return keys.isEmpty() ? anyKeys() : keys;
  }

  private String any(List<String> all) {
    return all.get(random.nextInt(all.size()));
  }
}
