package io.shredlog.benchmark.crew;

import io.shredlog.benchmark.check.Truth;
import io.shredlog.benchmark.check.Violations;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.job.Clients;
import io.shredlog.benchmark.job.Clients.Step;
import io.shredlog.benchmark.job.Tally;
import io.shredlog.benchmark.job.Workload;
import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.Site;
import io.shredlog.benchmark.operator.Time;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Clients on several machines. Each takes some partitions: it writes them, and holds a member of
 * every consumer for them. So an event is timed and checked on the clock that made it due, and no
 * two clocks are ever compared.
 *
 * <p>A checker hears of a request before the cluster does, and of its outcome after the director
 * does. It can therefore never raise a false alarm, and is blind only while that news travels.
 */
final class RemoteClients implements Clients {
  private static final Duration HEARTBEAT = Duration.ofSeconds(5);

  private final Site site;
  private final Connection connection;
  private final Workload workload;
  private final Truth truth;
  private final Team team;
  private final Set<String> reported = ConcurrentHashMap.newKeySet();
  private final Queue<Background> newsUnderWay = new ConcurrentLinkedQueue<>();
  private @Nullable Background heartbeat;

  RemoteClients(
      Site site,
      List<InetSocketAddress> workers,
      Connection connection,
      Workload workload,
      Truth truth) {
    this.site = site;
    this.connection = connection;
    this.workload = workload;
    this.truth = truth;
    this.team = new Team(workers, site.profile().token(), Workers.PATIENCE, this::report);
    team.tell(new Order.End());
  }

  private void report(String worker, Violations.Case found) {
    String description = found.description() + " (seen at " + worker + ")";
    if (reported.add(description)) {
      truth.violations().add(found.rule(), description);
    }
  }

  @Override
  public long take(Step step) {
    if (step == Step.LOAD_HISTORY) {
      begin();
    } else if (step == Step.START_LIVE_LOAD) {
      // Ahead of every worker's, so that no event is sent before it is due here.
      truth.timetable().start();
    } else if (step == Step.FINISH) {
      newsUnderWay.forEach(Background::await);
    }
    return team.ask(new Order.Take(step, site.logins().passwords()), Long.class).stream()
        .mapToLong(count -> count)
        .sum();
  }

  // Sharing out by leader keeps the connections to what whole consumers would have made.
  private void begin() {
    List<Integer> partitions = connection.partitionsByLeader();
    int shares = team.members().size();
    team.ask(
        i ->
            new Order.Begin(
                truth.traffic().seed(),
                workload,
                partitions.subList(
                    i * partitions.size() / shares, (i + 1) * partitions.size() / shares)),
        Boolean.class);
    heartbeat = Background.start("heartbeat", this::beat);
  }

  private void beat() {
    while (!Thread.currentThread().isInterrupted()) {
      Time.sleep(HEARTBEAT);
      team.tell(new Order.Hello());
    }
  }

  @Override
  public Tally tally() {
    return team.ask(new Order.SendTally(), Tally.class).stream().reduce(Tally::plus).orElseThrow();
  }

  @Override
  public void erasureRequested(int[] people) {
    team.tell(new Order.ErasureRequested(IntStream.of(people).boxed().toList()));
  }

  @Override
  public void keyDestroyed(int person) {
    team.tell(new Order.KeyDestroyed(person));
  }

  @Override
  public void cutoverRequested(String consumer) {
    team.tell(new Order.Cutover(consumer, false));
  }

  @Override
  public void cutoverConfirmed(String consumer) {
    newsUnderWay.add(Background.start("news", () -> team.tell(new Order.Cutover(consumer, true))));
  }

  @Override
  public void close() {
    if (heartbeat != null) {
      heartbeat.close();
    }
    team.tell(new Order.End());
  }
}
