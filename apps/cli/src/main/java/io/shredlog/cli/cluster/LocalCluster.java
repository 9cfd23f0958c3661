package io.shredlog.cli.cluster;

import io.shredlog.cli.AdminClient;
import io.shredlog.cli.Profile;
import io.shredlog.cli.Waiting;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.health.StatusRoutes;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.envos.PeerNetwork;
import io.shredlog.envos.SystemEntropy;
import io.shredlog.node.LayoutRules;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's processes on this machine. Its folder has {@code config/} and {@code logs/}, the
 * profile, and one data folder for each process, which may be emptied without losing the rest.
 */
public final class LocalCluster {
  private static final Duration START_LIMIT = Duration.ofSeconds(120);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(10);

  /** Nodes that are added later take three ports each, from this far above the first port. */
  private static final int LATER_PORTS = 3 * ClusterSettings.MOST_LOCAL_PROCESSES;

  private final ClusterFolder files;

  public LocalCluster(Path folder) {
    this.files = new ClusterFolder(folder);
  }

  public Path profileFile() {
    return files.profileFile();
  }

  public Profile profile() {
    return Profile.read(profileFile()).withoutLogin();
  }

  public boolean exists() {
    return files.exists();
  }

  /** Writes the files of a new cluster. Nothing is written if its ports are taken. */
  public void create(int nodes, int stores, int keepers, int port, boolean secure)
      throws IOException {
    create(settings(nodes, stores, keepers, port, secure), null);
  }

  /** The same, for a cluster that uses the keepers of the one that a profile was made for. */
  public void createBorrowing(int nodes, int stores, int port, Path keepersOf) throws IOException {
    ClusterFolder lender = ClusterFolder.of(keepersOf);
    create(borrowing(nodes, stores, port, lender), lender);
  }

  static ClusterSettings borrowing(int nodes, int stores, int port, ClusterFolder lender)
      throws IOException {
    ClusterSettings theirs = lender.founding().settings();
    ClusterSettings ours =
        settings(nodes, stores, 0, port, theirs.secure())
            .borrowing(lender.keepers(), theirs.keyShards());
    // A local cluster's keepers have ids that no first node takes. An inventory's may have any.
    boolean apart =
        lender.keepers().stream()
            .allMatch(keeper -> keeper.id().value() >= ClusterSettings.FIRST_KEEPER);
    return apart ? ours : ours.numberedFrom(lender.firstBorrowerId());
  }

  private void create(ClusterSettings settings, @Nullable ClusterFolder lender) throws IOException {
    LayoutRules.checkNew(settings);
    settings.founders().forEach(LocalCluster::requireFreePorts);
    // The processes share the machine, but the busy ones are seldom all busy at once.
    int cores = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);
    files.found(
        settings,
        settings.founders().stream()
            .map(node -> new ClusterFolder.Machine(node, "../" + node.name(), 0, cores, 0))
            .toList(),
        lender);
  }

  private static ClusterSettings settings(
      int nodes, int stores, int keepers, int port, boolean secure) {
    if (nodes < 1
        || stores < 0
        || keepers < 0
        || (long) nodes + stores + keepers > ClusterSettings.MOST_LOCAL_PROCESSES) {
      throw Refusal.invalid("A local cluster has at least one node, and at most 20 processes.");
    }
    if (port < 1) {
      throw Refusal.invalid("The port must be 1 or more.");
    }
    return ClusterSettings.local(new SystemEntropy().hex(8), nodes + stores, keepers, port, secure)
        .endingInStores(stores);
  }

  /** The first of three ports for a node that joins these. */
  static int nextPort(List<NodeInfo> nodes) {
    var peers = nodes.stream().mapToInt(NodeInfo::peerPort).summaryStatistics();
    return Math.max(
        peers.getMin() - ClusterSettings.MOST_LOCAL_PROCESSES + LATER_PORTS, peers.getMax() + 2);
  }

  /** Starts the processes that are down, and names them once the cluster is ready. */
  public List<String> start(Consumer<String> progress) throws IOException {
    List<NodeInfo> nodes = files.nodes();
    List<NodeInfo> down =
        nodes.stream().filter(node -> LocalProcess.find(files, node).isEmpty()).toList();
    down.forEach(LocalCluster::requireFreePorts);
    var started = new ArrayList<LocalProcess>();
    for (NodeInfo node : down) {
      started.add(LocalProcess.spawn(files, node, nodes));
    }
    awaitReady(started, progress);
    return down.stream().map(NodeInfo::name).toList();
  }

  /** Stops the running processes, and names them. */
  public List<String> stop() throws IOException {
    var running = new LinkedHashMap<String, ProcessHandle>();
    for (NodeInfo node : files.nodes()) {
      LocalProcess.find(files, node).ifPresent(process -> running.put(node.name(), process));
    }
    running.values().forEach(ProcessHandle::destroy);
    long deadline = System.nanoTime() + STOP_LIMIT.toNanos();
    Waiting.poll(
        () -> running.values().stream().filter(LocalProcess::alive).toList(),
        left -> {
          if (System.nanoTime() - deadline > 0) {
            left.forEach(ProcessHandle::destroyForcibly);
          }
          return left.isEmpty();
        });
    return List.copyOf(running.keySet());
  }

  private void awaitReady(List<LocalProcess> started, Consumer<String> progress) {
    var client = new AdminClient(profile());
    long deadline = System.nanoTime() + START_LIMIT.toNanos();
    Waiting.poll(
        () -> awaited(client, started),
        awaited -> {
          started.removeIf(LocalProcess::wasRemoved);
          if (awaited.isPresent() && System.nanoTime() - deadline > 0) {
            throw Refusal.timedOut(
                "Still waiting for %s. See %s.%s"
                    .formatted(awaited.get(), files.logs(), adviceOnKeepers()));
          }
          awaited.ifPresent(what -> progress.accept("Waiting for " + what + "..."));
          return awaited.isEmpty();
        });
  }

  private String adviceOnKeepers() {
    return files.founding().settings().borrowedKeepers().isEmpty()
        ? ""
        : " Its keepers must be running. Upgrade them to release %s first, if they are older."
            .formatted(Release.CURRENT.version());
  }

  // Each process is asked first, since the status goes on calling a killed node up for a while.
  private static Optional<String> awaited(AdminClient client, List<LocalProcess> started) {
    for (LocalProcess process : started) {
      if (!process.isReady(client)) {
        return Optional.of(process.node().name() + " to start");
      }
    }
    var status = client.callPatiently(StatusRoutes.STATUS, Nothing.NOTHING);
    boolean up = status.nodes().stream().allMatch(n -> n.state() == StatusRoutes.NodeState.UP);
    return up && status.ready() ? Optional.empty() : Optional.of("leaders to be elected");
  }

  private static void requireFreePorts(NodeInfo node) {
    for (int port : new int[] {node.kafkaPort(), node.peerPort(), node.adminPort()}) {
      try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        // Closed at once: the node binds it.
      } catch (IOException _) {
        throw PeerNetwork.portTaken(port);
      }
    }
  }
}
