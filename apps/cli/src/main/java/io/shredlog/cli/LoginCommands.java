package io.shredlog.cli;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.access.SignOn;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code login} and {@code logout} commands. */
public final class LoginCommands {
  private static final Route<Nothing, SignOn[]> ISSUERS =
      Route.query(SignOn.PATH, "List the issuers", Grant.ADMIN, Nothing.class, SignOn[].class);
  private static final Route<Nothing, Who> SESSION =
      Route.query("session", "Say who this is", Grant.ADMIN, Nothing.class, Who.class);

  record Who(String user) {}

  private LoginCommands() {}

  public static void addTo(CommandTree tree) {
    tree.add(List.of(Login.class, Logout.class));
  }

  @Command(
      name = "login",
      description =
          "Sign in through your identity provider. This profile's commands then act as you.")
  static final class Login extends ClusterCommand {
    @Option(names = "--issuer", paramLabel = "URL", description = "Which, if there are several.")
    @Nullable String url;

    @Override
    protected void run() {
      Profile profile = client().profile();
      SignOn issuer = choose(new AdminClient(profile.with("")).call(ISSUERS, Nothing.NOTHING));
      var login = SavedLogin.of(issuer, new IssuerClient(issuer).signIn(this::say), null);
      Who who =
          new AdminClient(profile.with(login.idToken())).callPatiently(SESSION, Nothing.NOTHING);
      login.save(SavedLogin.fileFor(Objects.requireNonNull(profileFile()), profile.clusterId()));
      print(who, () -> "Signed in as " + who.user());
    }

    private SignOn choose(SignOn[] all) {
      if (all.length == 0) {
        throw Refusal.conflict(
            "This cluster has no issuer to sign in with. See `shredlog auth add oidc --help`.");
      }
      List<SignOn> named =
          Stream.of(all).filter(one -> url == null || url.equals(one.issuer())).toList();
      if (named.stream().map(SignOn::issuer).distinct().count() != 1) {
        throw Refusal.invalid(
            "Give --issuer one of these: "
                + String.join(", ", Stream.of(all).map(SignOn::issuer).toList()));
      }
      return named.getFirst();
    }
  }

  @Command(
      name = "logout",
      description = "Forget your sign-in, and go back to the profile's token.")
  static final class Logout extends ClusterCommand {
    @Override
    protected void run() {
      Path saved = client().profile().login();
      if (saved != null) {
        SavedLogin.forget(saved);
      }
      print(Nothing.NOTHING, () -> saved == null ? "You were not signed in." : "Signed out.");
    }
  }
}
