package io.shredlog.imports;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.imports.ImportJob.Order;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What several runs of {@code stream import} mean together for the topic {@code hr.pay}. */
class OrdersTest {
  private static Orders parse(String commands) {
    var orders = new Orders(List.of());
    for (String command : commands.split(" ; ", -1)) {
      List<String> match =
          Stream.of(command.split(" ", -1)).filter(word -> !word.startsWith("--")).toList();
      orders =
          orders.then(
              new Order(
                  match,
                  command.contains("--keep-all"),
                  command.contains("--policies"),
                  match.equals(List.of("hr.pay"))));
    }
    return orders;
  }

  private static String fate(Orders orders, String topic) {
    return orders
        .forTopic(topic)
        .map(wish -> (wish.sealed() ? "sealed" : "plain") + (wish.keepAll() ? " whole" : ""))
        .orElse("none");
  }

  @ParameterizedTest
  @CsvSource({
    "* --policies ; *, sealed",
    "hr.* --policies ; *, sealed",
    "* --policies ; hr.*, sealed",
    "* --policies ; hr.pay orders, sealed",
    "* --policies ; hr.pay, plain",
    "* --policies ; hr.pay ; * --policies, sealed",
    "hr.* --keep-all ; * --policies, sealed whole",
    "* ; * !hr.*, none",
    "* !hr.* ; *, none",
    "* ; * !hr.* ; *, none",
    "hr.* !hr.p* ; hr.*, none",
    "* !hr.* ; hr.*, plain",
    "* !hr.* ; hr.pay orders, plain",
    "* !hr.* ; hr.* ; * !hr.*, none",
    "* --policies ; * !hr.* ; hr.*, sealed",
    "shop.*, none"
  })
  void aLaterRunTakesBackOnlyWhatItNames(String commands, String expected) {
    assertThat(fate(parse(commands), "hr.pay")).isEqualTo(expected);

    Orders ofAnotherLogin = parse(commands).within(new NamePatterns(List.of("h*")));
    assertThat(fate(ofAnotherLogin, "hr.pay")).isEqualTo(expected);
    assertThat(fate(ofAnotherLogin, "orders")).isEqualTo("none");
  }

  @ParameterizedTest
  @CsvSource({
    "*, hr.* --policies, sealed",
    "*, hr.* --keep-all, plain whole",
    "*, hr.* !hr.pay, none",
    "hr.*, shop.* !hr.pay, none",
    "hr.pay, hr.* --policies, sealed",
    "* --policies, hr.*, sealed",
    "*, shop.* --policies, plain",
    "shop.*, * --policies, none",
    "* !hr.* ; *, hr.* --policies, none",
    "* !hr.* ; hr.p*, shop.* --policies, plain"
  })
  void anotherLoginsRunBindsAJobAndGivesItNoTopic(String own, String other, String expected) {
    Order given = parse(other).all().getFirst();
    Orders bound = parse(own).boundBy(given);

    assertThat(fate(bound, "hr.pay")).isEqualTo(expected);
    assertThat(fate(bound.boundBy(given), "hr.pay")).isEqualTo(expected);
  }
}
