package io.shredlog.scenarios.system;

import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Customers with several ids each, whose true owners are known, and their events. Some share a
 * device, have an address that a stranger had, give a placeholder, or have merged accounts.
 */
final class Town {
  static final PartitionId PARTITION = new PartitionId("visits", 0);
  static final String POLICY =
      """
      version: 2
      type: $.type
      entities:
        order:
          clear: [key]
          people:
            - id: $.user
              owns: [$.email, $.devices, $.old_user, $.secret]
              also_known_as:
                - {id: $.email}
                - {id: $.devices, kind: device}
                - {id: $.old_user, within: forever}
        signup: {clear: [key], people: [{id: $.email, owns: [$.secret]}]}
        click: {clear: [key, $.device], people: [{id: $.device, kind: device, owns: [$.secret]}]}
      """;

  private static final String PLACEHOLDER = "none@example.org";
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final int FETCH_BYTES = 256 << 10;

  /** One customer. */
  static final class Customer {
    final String user;

    /** Their ids that nothing casts doubt on. */
    final Set<String> sure = new LinkedHashSet<>();

    /** Those, and the doubtful ones that are theirs alone. */
    final Set<String> own = new LinkedHashSet<>();

    boolean isActive;

    Customer(String user) {
      this.user = user;
      add(user);
    }

    String device() {
      return "device:d" + user;
    }

    private void add(String id) {
      sure.add(id);
      own.add(id);
    }

    private void share(String id) {
      sure.remove(id);
      own.remove(id);
    }
  }

  final List<Customer> customers = new ArrayList<>();

  /** Events are older than this, but for those of customers who are active. */
  final long quietSince;

  private final Site site;
  private final OneProducer producer;
  private final List<Event> due = new ArrayList<>();

  /** By offset, the id whose key seals the event's secret. */
  private final List<String> owners = new ArrayList<>();

  Town(Site site) {
    this.site = site;
    producer = new OneProducer(site, PARTITION);
    quietSince = LivesClients.wallClocks(site).getMin() - 10 * DAY;
    for (int number = 100; number < 140; number++) {
      settle(new Customer("" + number));
    }
  }

  private RandomGenerator random() {
    return site.world().random();
  }

  private void settle(Customer customer) {
    String email = "e" + customer.user + "@example.org";
    long time = quietSince - random().nextLong(1, 20) * DAY;
    write(email, time - DAY, "signup", "\"email\":\"%s\"".formatted(email));
    click(customer, time - DAY);
    order(
        customer.user,
        time,
        "\"email\":\"%s\",\"devices\":[\"d%s\"]".formatted(email, customer.user));
    customer.add(email);
    customer.add(customer.device());

    String old = "9" + customer.user;
    switch (random().nextInt(10)) {
      case 0 -> claimDeviceOf(customer, time);
      case 1 -> {
        write(email, time - 400 * DAY, "signup", "\"email\":\"%s\"".formatted(email));
        customer.share(email);
      }
      case 2 -> {
        order("7" + customer.user, time, "\"email\":\"%s\"".formatted(email.replace("e1", "E1")));
        customer.share(email);
      }
      case 3 -> {
        order(customer.user, time, "\"email\":\"%s\"".formatted(PLACEHOLDER));
        order("6" + customer.user, time, "\"email\":\"%s\"".formatted(PLACEHOLDER));
      }
      case 4, 5 -> {
        boolean isCycle = random().nextBoolean();
        order(old, time - 900 * DAY, "\"old_user\":" + (isCycle ? customer.user : null));
        order(customer.user, time, "\"old_user\":" + old);
        customer.add(old);
        if (isCycle) {
          customer.sure.remove(old);
        }
      }
      default -> {}
    }
    customers.add(customer);
  }

  /** Someone else in the household logs in there. */
  void claimDeviceOf(Customer customer, long time) {
    order("8" + customer.user, time, "\"devices\":[\"d%s\"]".formatted(customer.user));
    customer.share(customer.device());
  }

  /** They come back without logging in. */
  void wake(Customer customer) {
    click(customer, quietSince + DAY);
    customer.isActive = true;
  }

  private void click(Customer customer, long time) {
    write(customer.device(), time, "click", "\"device\":\"d%s\"".formatted(customer.user));
  }

  private void order(String user, long time, String members) {
    write(user, time, "order", "\"user\":%s,%s".formatted(user, members));
  }

  private void write(String owner, long time, String type, String members) {
    int offset = owners.size();
    owners.add(owner);
    String json = "{\"type\":\"%s\",%s,\"secret\":\"kept\"}".formatted(type, members);
    Event event = Event.of(offset, "k", json);
    due.add(new Event(offset, time, event.key(), event.value(), List.of()));
  }

  /** Sends what is written from now on, and a stranger's orders between. */
  void start() {
    site.repeat(
        600,
        () ->
            producer.send(
                () -> {
                  order(
                      "5" + owners.size(),
                      quietSince,
                      "\"email\":\"s%d@x\"".formatted(owners.size()));
                  producer.written.addAll(due);
                  due.clear();
                }));
  }

  void demandAppended() {
    int written = owners.size();
    site.demand(
        "appends succeed", () -> producer.acknowledged() >= written, site::describeReplicas);
  }

  /** By each id, whether a read of the whole stream shows every secret of theirs, or none. */
  Map<String, Boolean> read() {
    var shown = new HashMap<String, Boolean>();
    int end = producer.acknowledged();
    long[] position = {0};
    site.demand(
        "the stream is read",
        () -> {
          var want = new Fetch.Want(PARTITION, position[0], FETCH_BYTES);
          Fetch.Part part =
              site.world().await(new Chores(site).fetch("till", want).exceptionally(_ -> null));
          if (part != null && part.outcome() == Outcome.OK) {
            part.batches().forEach(batch -> position[0] = take(batch, position[0], shown));
          }
          return position[0] >= end;
        },
        site::describeReplicas);
    return shown;
  }

  private long take(ByteBuffer batch, long from, Map<String, Boolean> shown) {
    long next = from;
    for (Event event : new EventBatch().read(batch.duplicate()).events()) {
      String owner = owners.get((int) event.offset());
      boolean has = Objects.requireNonNull(event.valueText()).contains("kept");
      Boolean before = shown.put(owner, has);
      site.violations().require(before == null || before == has, () -> "P2: half of " + owner);
      next = Math.max(next, event.offset() + 1);
    }
    return next;
  }
}
