package io.shredlog.imports;

import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.cluster.access.Right;
import io.shredlog.imports.ImportJob.Order;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a job's commands have asked for together. Operators repeat the command for other reasons, so
 * an option that a later one leaves out takes nothing back.
 *
 * @param all oldest first
 */
public record Orders(List<Order> all) {
  public Orders then(Order next) {
    var orders = new ArrayList<Order>();
    Order last = next;
    for (Order order : all) {
      if (!order.match().equals(next.match())) {
        orders.add(order);
      } else if (!next.afresh()) {
        last = last.keeping(order);
      }
    }
    orders.add(last);
    return new Orders(orders);
  }

  public Orders then(Orders later) {
    Orders orders = this;
    for (Order order : later.all) {
      orders = orders.then(order);
    }
    return orders;
  }

  /**
   * These, bound by what a command for another job of the source says to seal, keep or leave out.
   * They gain no topic by it: its options go first, where they lift no {@code !}.
   */
  Orders boundBy(Order given) {
    var bound = new Orders(List.of());
    if (given.sealed() || given.keepAll()) {
      var options = new Order(given.match(), given.keepAll(), given.sealed(), false);
      for (Order order : all) {
        bound = bound.then(new Orders(List.of(options)).within(order.patterns()));
      }
    }
    for (Order order : all) {
      boolean outdated = order.afresh() && given.patterns().matches(order.match().getFirst());
      bound = bound.then(outdated ? order.keeping(given) : order);
    }
    for (String out : given.patterns().excluded()) {
      bound = bound.then(new Order(List.of(out, "!" + out), false, false, false));
    }
    return bound;
  }

  /** Whether any command asked for a topic, though another may have left it out. */
  public boolean askedFor(String topic) {
    return all.stream().anyMatch(order -> order.patterns().matches(topic));
  }

  /**
   * How a topic is to be imported, if at all. Only a later pattern that is as narrow lifts a {@code
   * !}.
   */
  public Optional<Order> forTopic(String topic) {
    var plain = new Order(List.of(topic), false, false, false);
    Order wish = null;
    var leftOutBy = new ArrayList<String>();
    for (Order order : all) {
      NamePatterns patterns = order.patterns();
      patterns.excluded().stream().filter(out -> Right.matches(out, topic)).forEach(leftOutBy::add);
      if (patterns.matches(topic)) {
        wish = (wish == null || order.afresh() ? plain : wish).keeping(order);
        patterns.included().stream()
            .filter(pattern -> Right.matches(pattern, topic))
            .forEach(pattern -> leftOutBy.removeIf(out -> Right.matches(out, pattern)));
      }
    }
    return leftOutBy.isEmpty() ? Optional.ofNullable(wish) : Optional.empty();
  }

  /** What these say of the topics that match, and of no others. */
  public Orders within(NamePatterns patterns) {
    var orders = new ArrayList<Order>();
    for (Order order : all) {
      var match = new LinkedHashSet<String>();
      for (String one : order.patterns().included()) {
        for (String other : patterns.included()) {
          if (Right.matches(one, other) || Right.matches(other, one)) {
            match.add(Right.matches(one, other) ? other : one);
          }
        }
      }
      if (!match.isEmpty()) {
        Stream.concat(order.patterns().excluded().stream(), patterns.excluded().stream())
            .forEach(out -> match.add("!" + out));
        orders.add(new Order(List.copyOf(match), order.keepAll(), order.sealed(), order.afresh()));
      }
    }
    return new Orders(orders);
  }
}
