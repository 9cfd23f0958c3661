package io.shredlog.benchmark.operator;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One server process on this machine, known by its folder.
 *
 * @param sign something in the process's command line that tells it from a later owner of its pid
 */
public record Server(Path folder, String sign) {
  public Server(Path folder) {
    this(folder, folder.getParent() + "/");
  }

  /** The servers that have run with their folders in this one, however they were started. */
  public static List<Server> below(Path data) {
    return Folders.children(data).stream()
        .map(File::toPath)
        .filter(folder -> Files.exists(folder.resolve("pid")))
        .map(folder -> new Server(folder, "shredlog"))
        .toList();
  }

  /** The servers whose folders {@code local start} made in this one. */
  public static List<Server> in(Path clusterFolder) {
    String[] names = clusterFolder.toFile().list();
    return Stream.of(names == null ? new String[0] : names)
        .filter(name -> name.matches("(node|keeper)-\\d+"))
        .sorted()
        .map(name -> new Server(clusterFolder.resolve(name)))
        .toList();
  }

  public String name() {
    return folder.getFileName().toString();
  }

  /** A server's role is its name without the number. */
  public static String roleOf(String name) {
    return name.replaceAll("-?\\d+$", "");
  }

  public static boolean holdsLogs(String name) {
    return !roleOf(name).matches("keeper|key-shard|controller");
  }

  boolean holdsLogs() {
    return holdsLogs(name());
  }

  public boolean isKeeper() {
    return name().startsWith("keeper");
  }

  /** The running process. A pid that has since gone to another program doesn't count. */
  public Optional<ProcessHandle> process() {
    try {
      long pid = Long.parseLong(Files.readString(folder.resolve("pid")).strip());
      return ProcessHandle.of(pid).filter(this::isThisServer);
    } catch (IOException | NumberFormatException notRunning) {
      return Optional.empty();
    }
  }

  private boolean isThisServer(ProcessHandle process) {
    // The JDK gives up on a command line as long as a class path can be, so ask Linux first.
    String commandLine;
    try {
      commandLine = Files.readString(Path.of("/proc", Long.toString(process.pid()), "cmdline"));
    } catch (IOException notLinux) {
      commandLine = process.info().commandLine().orElse("");
    }
    return commandLine.contains(sign);
  }

  public long residentBytes() {
    return residentBytes(running());
  }

  /** A process's resident size, or 0 if Linux does not say. */
  static long residentBytes(ProcessHandle process) {
    return Cores.statusField(process.pid(), "VmRSS")
        .map(kilobytes -> 1024 * Long.parseLong(kilobytes.replace(" kB", "")))
        .orElse(0L);
  }

  /** Ends the process with no chance to tidy up, and waits until it is gone. */
  public void kill() {
    killTogether(List.of(this));
  }

  /** Kills all of them before waiting for any. */
  public static void killTogether(List<Server> servers) {
    var processes = servers.stream().map(Server::running).toList();
    kill(servers, processes);
  }

  /** Kills those that are running. */
  static void killAny(List<Server> servers) {
    kill(servers, servers.stream().flatMap(server -> server.process().stream()).toList());
  }

  private static void kill(List<Server> servers, List<ProcessHandle> processes) {
    processes.forEach(ProcessHandle::destroyForcibly);
    Time.within(
        Duration.ofSeconds(30),
        () -> servers.stream().allMatch(server -> server.process().isEmpty()));
    // A process loses its command line before it closes its sockets and file locks.
    Time.within(Duration.ofSeconds(30), () -> processes.stream().allMatch(Server::hasEnded));
  }

  /** One that nobody has reaped counts as alive, though all its threads have gone. */
  private static boolean hasEnded(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return !process.isAlive()
          || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    } catch (IOException gone) {
      return true;
    }
  }

  /** Stops the process where it stands. Its sockets stay open and answer nothing. */
  public void freeze() {
    signal("STOP");
  }

  public void thaw() {
    signal("CONT");
  }

  private void signal(String signal) {
    Shredlog.execute("sh", "-c", "kill -" + signal + " " + running().pid()).orThrow();
  }

  /**
   * The process. A server that ended by itself is a failure, and so is a fault that hits nothing.
   */
  public ProcessHandle running() {
    return process().orElseThrow(() -> new RunFailed(name() + " has stopped by itself."));
  }
}
