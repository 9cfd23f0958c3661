package io.shredlog.benchmark.crew;

import io.shredlog.benchmark.check.Truth;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.job.Audiences;
import io.shredlog.benchmark.job.ClientHosts;
import io.shredlog.benchmark.job.Clients;
import io.shredlog.benchmark.job.Machines;
import io.shredlog.benchmark.job.Workload;
import io.shredlog.benchmark.operator.RunFailed;
import io.shredlog.benchmark.operator.Site;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A crew of {@code bench worker} processes on other machines. */
public final class Workers implements ClientHosts {
  /** Long enough for a worker to be restarted with its machine. */
  static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Site site;
  private final List<InetSocketAddress> forClients = new ArrayList<>();
  private final Map<InetSocketAddress, Integer> onServers = new LinkedHashMap<>();
  private int serverCores;
  private int clientCores;

  /** Asks each worker what it is for, and leaves out those that are silent. */
  public Workers(Site site, List<InetSocketAddress> addresses) {
    this.site = site;
    team(addresses)
        .poll(_ -> true, new Order.Hello(), Reply.Role.class)
        .forEach(
            (address, role) -> {
              if (role.watches()) {
                onServers.put(address, role.servers());
                serverCores += role.cores();
              } else {
                forClients.add(address);
                clientCores += role.cores();
              }
            });
    if (forClients.isEmpty()) {
      throw new RunFailed(
          "No worker runs clients. Start at least one with this profile, and without --watch.");
    }
  }

  /** Reads {@code HOST:PORT}. */
  public static InetSocketAddress address(String text) {
    int colon = text.lastIndexOf(':');
    try {
      var address =
          new InetSocketAddress(
              text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
      if (address.isUnresolved()) {
        throw new RunFailed("The host of " + text + " is unknown.");
      }
      return address;
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new RunFailed("`" + text + "` isn't HOST:PORT.");
    }
  }

  public int serverCores() {
    return serverCores;
  }

  @Override
  public Clients clients(
      Connection connection, Workload workload, Truth truth, Audiences audiences) {
    if (workload.partitions() < forClients.size()) {
      throw new RunFailed("There are more workers for clients than partitions.");
    }
    return new RemoteClients(site, forClients, connection, workload, truth);
  }

  @Override
  public Machines machines() {
    return new RemoteMachines(team(List.copyOf(onServers.keySet())), onServers);
  }

  private Team team(List<InetSocketAddress> members) {
    return new Team(members, site.profile().token(), PATIENCE, (_, _) -> {});
  }

  @Override
  public String toString() {
    return "%d servers on %d machines with %d cores, and clients on %d machines with %d cores"
        .formatted(
            machines().servers(), onServers.size(), serverCores, forClients.size(), clientCores);
  }
}
