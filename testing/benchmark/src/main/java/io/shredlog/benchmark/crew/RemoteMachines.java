package io.shredlog.benchmark.crew;

import io.shredlog.benchmark.job.Machines;
import io.shredlog.benchmark.operator.Usage;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The servers' machines, through the worker that watches each. One that is silent is left out, and
 * its servers are out of reach from then on, so the run goes on and misses the gates of the disks.
 */
final class RemoteMachines implements Machines {
  private final Team team;
  private final Map<InetSocketAddress, Integer> serversInReach;

  RemoteMachines(Team team, Map<InetSocketAddress, Integer> servers) {
    this.team = team;
    this.serversInReach = new ConcurrentHashMap<>(servers);
  }

  @Override
  public int servers() {
    return serversInReach.values().stream().mapToInt(count -> count).sum();
  }

  @Override
  public void startMeter() {
    ask(new Order.StartMeter(), Boolean.class);
  }

  @Override
  public Usage stopMeter() {
    return ask(new Order.StopMeter(), Usage.class).stream().reduce(Usage.NONE, Usage::plus);
  }

  @Override
  public long disksWithPlaintext(long seed) {
    return ask(new Order.CountDisksWithPlaintext(seed), Long.class).stream()
        .mapToLong(count -> count)
        .sum();
  }

  @Override
  public List<String> filesWithPlaintext(long seed) {
    return files(new Order.ScanForPlaintext(seed));
  }

  @Override
  public List<String> filesWithLivePlaintext(long seed, long firstLiveEvent) {
    return files(new Order.ScanForLivePlaintext(seed, firstLiveEvent));
  }

  private List<String> files(Order scan) {
    return ask(scan, String[].class).stream().flatMap(Arrays::stream).toList();
  }

  private <T> Collection<T> ask(Order order, Class<T> result) {
    Map<InetSocketAddress, T> answers = team.poll(serversInReach::containsKey, order, result);
    serversInReach.keySet().retainAll(answers.keySet());
    return answers.values();
  }
}
