package io.shredlog.cli.access;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.CommandTree;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.Text;
import io.shredlog.cluster.access.IssuerRoutes;
import io.shredlog.env.Nothing;
import io.shredlog.node.Documents;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code auth} commands. */
final class AuthCommands {
  private AuthCommands() {}

  static void addTo(CommandTree tree) {
    tree.add(
        "auth",
        "Let Kafka clients log in with certificates or tokens, and operators sign in.",
        List.of(Add.class, ListAll.class, Remove.class));
  }

  private static String describe(IssuerRoutes.Shown... issuers) {
    return Text.table(
        List.of("NAME", "WHAT", "USERS"),
        List.of(issuers),
        one -> List.of(one.name(), one.description(), one.users()));
  }

  private static @Nullable String textOf(@Nullable Path file) {
    return file == null ? null : Documents.text(file);
  }

  @Command(
      name = "add",
      description = "Trust an authority or an issuer, or change one.",
      subcommands = {Mtls.class, Oidc.class})
  static final class Add {}

  /** A command that adds either kind. */
  abstract static class Adding extends ClusterCommand {
    @Option(
        names = "--user",
        paramLabel = "PATTERN",
        description =
            "Users that it may log in; by default all but administrators, who must be named in full.")
    @Nullable List<String> users;

    void show(IssuerRoutes.Shown added) {
      print(added, () -> describe(added));
    }
  }

  @Command(
      name = "mtls",
      description = "Log a client in as the user that its certificate's CN names.")
  static final class Mtls extends Adding {
    @Option(
        names = "--ca",
        required = true,
        paramLabel = "FILE",
        description = "The authority's certificates, in PEM.")
    Path ca = Path.of("");

    @Option(
        names = "--crl",
        paramLabel = "FILE",
        description = "Its lists of revoked certificates, in PEM.")
    @Nullable Path crl;

    @Override
    protected void run() {
      show(
          client()
              .call(
                  IssuerRoutes.ADD_MTLS,
                  new IssuerRoutes.Mtls(Documents.text(ca), textOf(crl), users)));
    }
  }

  @Command(
      name = "oidc",
      description =
          "Log a client in as the user that its OAUTHBEARER token names, or sign operators in.")
  static final class Oidc extends Adding {
    @Option(
        names = "--issuer",
        required = true,
        paramLabel = "URL",
        description = "As in its tokens' iss claim.")
    String issuer = "";

    @Option(
        names = "--audience",
        paramLabel = "A",
        description = "What a token's aud claim must have.")
    @Nullable String audience;

    @Option(
        names = "--client-id",
        paramLabel = "ID",
        description =
            "In place of --audience: take tokens with this client_id and no aud, whichever service they were meant for.")
    @Nullable String clientId;

    @Option(
        names = "--user-claim",
        paramLabel = "CLAIM",
        description = "The claim that names the user; by default sub.")
    @Nullable String userClaim;

    @Option(
        names = "--ca",
        paramLabel = "FILE",
        description = "The authority of the issuer's HTTPS certificate, if it is a private one.")
    @Nullable Path ca;

    @Option(
        names = "--keys-url",
        paramLabel = "URL",
        description = "Where its keys are published, if it has no discovery document for everyone.")
    @Nullable String keysUrl;

    @Option(
        names = "--keys-file",
        paramLabel = "FILE",
        description =
            "Its keys, as a JWK set, if the nodes can't fetch them. Add it again when they change.")
    @Nullable Path keysFile;

    @Option(
        names = "--admin-api",
        description =
            "Take its tokens on the admin API, in place of Kafka. --audience is then the id of the client that operators sign in with.")
    boolean adminApi;

    @Option(
        names = "--groups-claim",
        paramLabel = "CLAIM",
        description =
            "With --admin-api: give each person the grants of the groups that this claim lists.")
    @Nullable String groupsClaim;

    @Option(
        names = "--scope",
        paramLabel = "SCOPE",
        split = "[, ]",
        splitSynopsisLabel = ",",
        description =
            "With --admin-api: what a sign-in asks for besides openid; by default those of profile, email, groups and offline_access that the issuer offers.")
    @Nullable List<String> scopes;

    @Override
    protected void run() {
      show(
          client()
              .call(
                  IssuerRoutes.ADD_OIDC,
                  new IssuerRoutes.Oidc(
                      issuer,
                      audience,
                      userClaim,
                      textOf(ca),
                      users,
                      keysUrl,
                      textOf(keysFile),
                      clientId,
                      adminApi ? true : null,
                      groupsClaim,
                      scopes)));
    }
  }

  @Command(name = "list", description = "List the authorities and issuers.")
  static final class ListAll extends ClusterCommand {
    @Override
    protected void run() {
      IssuerRoutes.Shown[] all = client().call(IssuerRoutes.LIST, Nothing.NOTHING);
      print(all, () -> describe(all));
    }
  }

  @Command(name = "remove", description = "Stop trusting one, on open connections too.")
  static final class Remove extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "As `auth list` names it.")
    String name = "";

    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      confirmation.require(
          "Every client that logs in through " + name + " will lose access at once.");
      print(
          client().call(IssuerRoutes.REMOVE, new IssuerRoutes.Named(name)),
          () -> "Removed " + name + ".");
    }
  }
}
