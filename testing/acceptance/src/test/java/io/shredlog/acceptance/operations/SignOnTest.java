package io.shredlog.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;

/** Operators sign in through a real issuer, with the command and in a browser. */
class SignOnTest {
  private static final String ADA = "ada@shop.example · group:dpo · group:ops";

  @TempDir Path home;

  @Test
  void peopleActByTheirGroupsGrantsAndTheTrailNamesThem() throws Exception {
    try (var cluster = Clusters.start("--secure");
        var browser = new Browser(home)) {
      browser.driver.manage().timeouts().implicitlyWait(Duration.ofSeconds(60));
      String console = cluster.profile().adminUrls().getFirst() + "/";
      Process issuer = startIssuer(console);
      try {
        Shredlog admin = cluster.shredlog();
        Path profile = withoutSecrets(cluster);
        Shredlog ada =
            new Shredlog(Clusters.LAUNCHER, profile).behind(List.of("env", "HOME=" + home));
        assertThat(ada.attempt("user", "list").err()).contains("shredlog login");
        assertThat(ada.attempt("login").err()).contains("no issuer");

        String url = issuer.inputReader().readLine();
        assertThat(trust(admin, url).err()).contains("can't get the keys");
        String name =
            trust(admin, url, "--ca", home + "/issuer.crt").orThrow().json().get("name").asString();
        admin.run("grant", "group:ops", "admin");
        admin.run("grant", "group:dpo", "erase");

        assertThat(logIn(profile, browser, "ada+ops+dpo+chess")).contains("Signed in as " + ADA);
        ada.run("erase", "ben", "--ref", "T-1", "--yes");
        assertThat(ada.run("audit", "list", "--user", "ada@shop.example").out())
            .containsPattern(ADA + " +erase +done");

        signIn(browser, console, "admin+chess");
        browser.awaitText("sign-in-problem", "No group of admin@shop.example has a grant");
        signIn(browser, console, "cat+dpo");
        browser.awaitText("user", "cat@shop.example · group:dpo");
        browser.awaitText("erasures", "T-1");
        browser.awaitText("grants", "The erase grant shows erasures");
        assertThat(browser.driver.getCurrentUrl()).isEqualTo(console);

        admin.run("revoke", "group:dpo", "erase");
        assertThat(ada.attempt("erasure", "list").err()).contains("lacks the erase grant");
        admin.run("auth", "remove", name, "--yes");
        assertThat(ada.attempt("user", "list").err()).contains("Sign in again");
        browser.awaitText("sign-in-problem", "Sign in again");
        assertThat(ada.run("logout").out()).contains("Signed out");
      } finally {
        issuer.destroyForcibly();
      }
    }
  }

  private Process startIssuer(String console) throws IOException {
    String script =
        """
        cd "$0"
        openssl req -x509 -newkey rsa:2048 -nodes -keyout issuer.key -out issuer.crt \\
          -subj /CN=issuer -addext subjectAltName=IP:127.0.0.1
        cat issuer.key issuer.crt >issuer.pem
        exec node "$1" issuer.pem "$2"
        """;
    Path program = Clusters.LAUNCHER.resolveSibling("testing/acceptance/clients/sign_on.js");
    return new ProcessBuilder("sh", "-ec", script, home.toString(), program.toString(), console)
        .redirectError(home.resolve("issuer.log").toFile())
        .start();
  }

  private Path withoutSecrets(LocalCluster cluster) throws IOException {
    String whole = Files.readString(cluster.profile().file());
    return Files.writeString(
        home.resolve("profile.yaml"), whole.replaceAll("(?m)^(token|user|password):.*\n", ""));
  }

  private static Shredlog.Result trust(Shredlog admin, String url, String... more) {
    String words =
        "auth add oidc --json --admin-api --audience shredlog --user-claim email --groups-claim groups --user * --user group:ops --issuer ";
    return admin.attempt(
        Stream.concat(Stream.of((words + url).split(" ")), Stream.of(more)).toArray());
  }

  /** Gives what the command printed after its link. */
  private String logIn(Path profile, Browser browser, String login) throws IOException {
    Process command =
        new ProcessBuilder(
                "env",
                "HOME=" + home,
                Clusters.LAUNCHER.toString(),
                "login",
                "--profile=" + profile)
            .redirectErrorStream(true)
            .start();
    try {
      String link = command.inputReader().readLine();
      assertThat(link).startsWith("Open https://127.0.0.1:");
      browser.driver.get(link.split(" ", -1)[1]);
      browser
          .driver
          .findElement(By.cssSelector("button[form='op.deviceConfirmForm'][autofocus]"))
          .click();
      answerIssuer(browser, login);
      return String.join("\n", command.inputReader().lines().toList());
    } finally {
      command.destroyForcibly();
    }
  }

  private static void signIn(Browser browser, String console, String login) {
    browser.driver.executeCdpCommand("Network.clearBrowserCookies", Map.of());
    browser.driver.get(console);
    browser.driver.findElement(By.cssSelector("#providers button")).click();
    answerIssuer(browser, login);
  }

  private static void answerIssuer(Browser browser, String login) {
    browser.driver.findElement(By.name("login")).sendKeys(login);
    browser.driver.findElement(By.name("password")).sendKeys("any\n");
    browser.driver.findElement(By.cssSelector("[value=consent] + button")).click();
  }
}
