package io.shredlog.cli.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.CommandTree;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.Durations;
import io.shredlog.cli.LoginCommands;
import io.shredlog.cli.Text;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.access.UserRoutes;
import io.shredlog.cluster.access.UserRoutes.Change;
import io.shredlog.cluster.access.UserRoutes.Issued;
import io.shredlog.cluster.access.UserRoutes.Named;
import io.shredlog.cluster.access.UserRoutes.Shown;
import io.shredlog.cluster.access.UserRoutes.Wanted;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for users and grants. */
public final class AccessCommands {
  private AccessCommands() {}

  public static void addTo(CommandTree tree) {
    tree.add(
        "user",
        "Manage who can log in to a secure cluster.",
        List.of(Add.class, ListAll.class, Reset.class, Remove.class));
    tree.add(List.of(Give.class, Take.class));
    QuotaCommands.addTo(tree);
    AuthCommands.addTo(tree);
    LoginCommands.addTo(tree);
  }

  private static String describe(Shown... users) {
    return Text.table(
        List.of("USER", "GRANTS", "OTHER GROUPS", "EXPIRES"),
        List.of(users),
        user ->
            List.of(
                user.user(),
                user.rights().stream().map(r -> Text.word(r.grant()) + ":" + r.stream()).toList(),
                user.groups(),
                Objects.requireNonNullElse(user.expires(), "never")));
  }

  /** A command about one user. */
  abstract static class AboutUser extends ClusterCommand {
    @Parameters(
        index = "0",
        paramLabel = "USER",
        description = "The user, or group:NAME for operators who sign in.")
    String user = "";
  }

  /** A command that gives a user new secrets. */
  abstract static class Issuing extends AboutUser {
    @Option(
        names = "--password-stdin",
        description = "Read the password from standard input, in place of drawing one.")
    boolean passwordGiven;

    @Option(
        names = "--expires",
        paramLabel = "TIME",
        description =
            "How long the password and token work, such as 90d, or never. By default a new user's never expire, and a reset gives as long as the last one did.")
    @Nullable String expires;

    private static long lifeMillis(String text) {
      if (text.equals("never")) {
        return 0;
      }
      Duration life = Durations.parse(text);
      if (life.isZero()) {
        throw Refusal.invalid("Give --expires a time that is more than nothing, or never.");
      }
      return life.toMillis();
    }

    private static String readPassword() throws IOException {
      try {
        return UTF_8
            .newDecoder()
            .decode(ByteBuffer.wrap(System.in.readNBytes(1 << 16)))
            .toString()
            .replaceAll("\\A\\uFEFF|\\r?\\n\\z", "");
      } catch (CharacterCodingException _) {
        throw Refusal.invalid("The password is not UTF-8 text.");
      }
    }

    void issue(Route<Wanted, Issued> route, @Nullable Duration overlap) throws IOException {
      Issued issued =
          client()
              .call(
                  route,
                  new Wanted(
                      user,
                      passwordGiven ? readPassword() : null,
                      overlap == null ? null : overlap.toMillis(),
                      expires == null ? null : lifeMillis(expires)));
      print(
          issued,
          () ->
              """
              Kafka password (SCRAM-SHA-256 or -512): %s
              Admin API token:                        %s
              Keep them now: they can't be shown again.%s"""
                  .formatted(
                      passwordGiven ? "as given" : issued.password(),
                      issued.token(),
                      issued.expires() == null ? "" : " They expire at " + issued.expires() + "."));
      if (!issued.enforced()) {
        throw Refusal.timedOut(
            "The keepers are out of reach, so a node that is cut off may still take the old secrets. Start the keepers, and reset the user again.");
      }
    }
  }

  @Command(name = "add", description = "Add a user with no grants, and show its secrets once.")
  static final class Add extends Issuing {
    @Override
    protected void run() throws IOException {
      issue(UserRoutes.ADD, null);
    }
  }

  @Command(name = "reset", description = "Replace a user's password and token.")
  static final class Reset extends Issuing {
    @Mixin Confirmation confirmation = new Confirmation();

    @Option(
        names = "--overlap",
        paramLabel = "TIME",
        description = "Let the present secrets work for this long, such as 24h.")
    @Nullable Duration overlap;

    @Override
    protected void run() throws IOException {
      confirmation.require(
          "The present secrets of '%s' will stop working%s, on open connections too."
              .formatted(user, overlap == null ? "" : " in " + Durations.show(overlap)));
      issue(UserRoutes.RESET, overlap);
    }
  }

  @Command(name = "remove", description = "Remove a user and its grants.")
  static final class Remove extends AboutUser {
    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      confirmation.require("User '" + user + "' will be removed, and lose all access at once.");
      print(client().call(UserRoutes.REMOVE, new Named(user)), () -> "Removed " + user + ".");
    }
  }

  @Command(name = "list", description = "List the users and their grants.")
  static final class ListAll extends ClusterCommand {
    @Override
    protected void run() {
      Shown[] users = client().call(UserRoutes.LIST, Nothing.NOTHING);
      print(users, () -> describe(users));
    }
  }

  /** A command that names some rights. */
  abstract static class AboutRights extends AboutUser {
    @Parameters(
        index = "1..*",
        split = ",",
        paramLabel = "GRANT",
        description =
            "On streams: write, read, open, quarantine, monitor, describe, manage. On the cluster: export, erase, admin.")
    List<Grant> grants = new ArrayList<>();

    @Option(
        names = "--stream",
        paramLabel = "NAME",
        description = "The stream, or a prefix and then *.")
    @Nullable String stream;

    @Option(
        names = "--group",
        paramLabel = "NAME",
        description =
            "A consumer group besides the one named after the user, or a prefix and then *. Beside describe, and without read, it is only seen.")
    @Nullable String group;

    @Option(
        names = "--transactional-id",
        paramLabel = "ID",
        description = "A transactional id besides the user's name, or a prefix and then *.")
    @Nullable String transactionalId;

    void change(Route<Change, Shown> route) {
      Shown shown = client().call(route, new Change(user, grants, stream, group, transactionalId));
      print(shown, () -> describe(shown));
    }
  }

  @Command(name = "grant", description = "Give a user rights. None implies another.")
  static final class Give extends AboutRights {
    @Override
    protected void run() {
      change(UserRoutes.GRANT);
    }
  }

  @Command(name = "revoke", description = "Take rights from a user, on open connections too.")
  static final class Take extends AboutRights {
    @Override
    protected void run() {
      change(UserRoutes.REVOKE);
    }
  }
}
