package io.shredlog.cli.schema;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.CommandTree;
import io.shredlog.cli.Text;
import io.shredlog.cli.stream.SourceSettings;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.node.Documents;
import io.shredlog.schemas.Definition;
import io.shredlog.schemas.SchemaRoutes;
import io.shredlog.schemas.SchemaRoutes.Listing;
import io.shredlog.schemas.SchemaRoutes.Loaded;
import io.shredlog.schemasync.FollowRoutes;
import io.shredlog.schemasync.RegistrySettings;
import io.shredlog.schemasync.SchemaSync;
import io.shredlog.sealing.schema.Schema;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that give the cluster its events' schemas. */
public final class SchemaCommands {
  private SchemaCommands() {}

  public static void addTo(CommandTree tree) {
    tree.add(
        "schema",
        "Hold the Avro, Protobuf and JSON schemas that events name.",
        List.of(Add.class, Sync.class, Unfollow.class, Table.class, Show.class));
  }

  @Command(name = "add", description = "Add a schema from a file. It can never be changed.")
  static final class Add extends ClusterCommand {
    @Option(names = "--id", paramLabel = "N", description = "Its id in the schema registry.")
    @Nullable Integer id;

    @Option(names = "--guid", description = "Its GUID, if events carry that in a header.")
    @Nullable String guid;

    @Option(names = "--type", required = true, description = "avro, protobuf or json.")
    Schema.Format type = Schema.Format.AVRO;

    @Option(
        names = "--reference",
        paramLabel = "NAME=ID",
        description = "A type or file that it uses, and that schema's id. It can be repeated.")
    Map<String, Integer> references = new LinkedHashMap<>();

    @Parameters(paramLabel = "FILE", description = "The schema.")
    Path file = Path.of("");

    @Override
    protected void run() {
      if (id == null && guid == null) {
        throw Refusal.invalid("Give --id, with the id that the schema registry has for it.");
      } else if (file.toFile().length() > Definition.MOST_BYTES * 2L) {
        throw Refusal.invalid("A schema may have up to 1 MiB of text.");
      }
      var schema = new Definition(id, guid, type, Documents.text(file), references, null, null);
      Loaded loaded = client().call(SchemaRoutes.ADD, schema);
      String outcome =
          loaded.added() > 0 ? "Added schema %s." : "The cluster has schema %s already.";
      print(loaded, () -> outcome.formatted(Objects.requireNonNullElse(id, guid)));
    }
  }

  @Command(name = "sync", description = "Add every schema that a schema registry has.")
  static final class Sync extends ClusterCommand {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "URL",
        description = "The registry, as in schema.registry.url.")
    String from = "";

    @Option(
        names = "--source-config",
        paramLabel = "FILE",
        description = "Properties with basic.auth.user.info, bearer.auth.token or ssl.* settings.")
    @Nullable Path sourceConfig;

    @Option(
        names = "--follow",
        description = "Have the cluster go on fetching new schemas, as soon as events name them.")
    boolean follow;

    @Override
    protected void run() {
      RegistrySettings.requireUrl(from);
      Map<String, String> settings =
          sourceConfig == null ? Map.of() : SourceSettings.readForRegistry(sourceConfig, this::say);
      if (!settings.isEmpty() && from.startsWith("http:")) {
        say("The URL is not https, so nothing that is sent to the registry is encrypted.");
      }
      Loaded loaded;
      try (var sync =
          new SchemaSync(from, settings, batch -> client().call(SchemaRoutes.LOAD, batch))) {
        loaded = sync.copyAll(this::progress);
      }
      if (follow) {
        client().call(FollowRoutes.FOLLOW, new FollowRoutes.Follow(from, settings));
      }
      loaded.refused().forEach(refused -> say(refused.reason()));
      print(
          loaded,
          () ->
              "Added %,d schemas. The cluster had %,d already.%s"
                  .formatted(
                      loaded.added(),
                      loaded.held(),
                      follow ? " It now follows the registry." : ""));
      if (!loaded.refused().isEmpty()) {
        throw Refusal.conflict(
            "%,d schemas were left out, for the reasons above. That matters only if events name them."
                .formatted(loaded.refused().size()));
      }
    }
  }

  @Command(name = "unfollow", description = "Stop following the registry, and destroy its login.")
  static final class Unfollow extends ClusterCommand {
    @Override
    protected void run() {
      FollowRoutes.Followed was = client().call(FollowRoutes.UNFOLLOW, Nothing.NOTHING);
      print(
          was,
          () ->
              was.from() == null
                  ? "The cluster follows no registry."
                  : "The cluster no longer follows " + was.from() + ". It keeps its schemas.");
    }
  }

  @Command(name = "list", description = "List the schemas.")
  static final class Table extends ClusterCommand {
    @Override
    protected void run() {
      Listing all = client().call(SchemaRoutes.LIST, Nothing.NOTHING);
      if (all.following() != null) {
        say("The cluster follows " + all.following() + ".");
      }
      print(
          all.schemas(),
          () ->
              Text.table(
                  List.of("ID", "TYPE", "NAME", "SUBJECT", "VERSION", "GUID"),
                  all.schemas(),
                  s ->
                      Arrays.asList(
                          s.id(), s.type(), s.name(), s.subject(), s.version(), s.guids())));
    }
  }

  @Command(name = "show", description = "Print a schema's text.")
  static final class Show extends ClusterCommand {
    @Parameters(paramLabel = "ID", description = "Its id or its GUID.")
    String name = "";

    @Override
    protected void run() {
      Definition schema = client().call(SchemaRoutes.SHOW, new SchemaRoutes.Named(name));
      print(schema, () -> schema.schema().replace("\r\n", "\n"));
    }
  }
}
