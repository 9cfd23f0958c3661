package io.shredlog.acceptance.clients;

import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A PostgreSQL server of one test's own, on loopback. */
final class Postgres implements AutoCloseable {
  final int port = LocalCluster.freePorts();

  private final Path programs;
  private final Path folder = Files.createTempDirectory("postgres");
  private final Program server;

  Postgres(Path scratch) throws IOException {
    try (Stream<Path> versions = Files.list(Path.of("/usr/lib/postgresql"))) {
      programs =
          versions
              .map(version -> version.resolve("bin"))
              .filter(bin -> Files.exists(bin.resolve("postgres")))
              .findAny()
              .orElseThrow();
    }
    if (isRoot()) {
      Files.setOwner(
          folder,
          folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("postgres"));
    }
    execute("initdb", "--no-sync", "--auth=trust", "--username=shop", "-D", folder.toString())
        .orThrow();
    server =
        new Program(
            scratch,
            command(
                "postgres",
                "-D",
                folder.toString(),
                "-h",
                "127.0.0.1",
                "-p",
                "" + port,
                "-k",
                "",
                "-c",
                "wal_level=logical"),
            Map.of(),
            List.of());
    Program.await(() -> psql("select 1").exitCode() == 0, server::errors);
  }

  /** Runs SQL, and gives a line for each row. */
  List<String> run(String sql) {
    Shredlog.Result result = psql(sql);
    result.orThrow();
    return result.out().lines().toList();
  }

  private Shredlog.Result psql(String sql) {
    return execute(
        "psql", "-XAtq", "-h", "127.0.0.1", "-p", "" + port, "-U", "shop", "-c", sql, "postgres");
  }

  private Shredlog.Result execute(String program, String... arguments) {
    return Shredlog.execute(command(program, arguments).toArray(String[]::new));
  }

  /** Under root it runs as the account that its package makes for it. */
  private List<String> command(String program, String... arguments) {
    var command =
        new ArrayList<String>(
            isRoot()
                ? List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups")
                : List.of());
    command.add(programs.resolve(program).toString());
    command.addAll(List.of(arguments));
    return command;
  }

  private static boolean isRoot() {
    return System.getProperty("user.name").equals("root");
  }

  @Override
  public void close() {
    server.signal("QUIT");
    server.awaitExit();
    Folders.delete(folder);
  }
}
