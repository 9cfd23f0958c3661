package io.shredlog.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Chromium, for the console's tests. Screenshots are left in {@code target/}. */
final class Browser implements AutoCloseable {
  final ChromeDriver driver;

  Browser(Path downloads) {
    driver = start(downloads);
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static ChromeDriver start(Path downloads) {
    var options =
        new ChromeOptions()
            .setBinary(onPath("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-sync",
                "--disable-background-networking",
                "--disable-component-update",
                "--window-size=1400,1540");
    // A test's cluster has an authority of its own.
    options.setAcceptInsecureCerts(true);
    options.setExperimentalOption(
        "prefs", Map.of("download.default_directory", downloads.toString()));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder().usingDriverExecutable(onPath("chromedriver")).build(),
        options);
  }

  private static File onPath(String program) {
    return new File(Shredlog.execute("sh", "-c", "command -v " + program).orThrow().out().strip());
  }

  void signIn(String token) {
    driver.findElement(By.id("token")).sendKeys(token + "\n");
  }

  void type(String id, String text) {
    driver.findElement(By.id(id)).sendKeys(Keys.chord(Keys.CONTROL, "a"), text);
  }

  void choose(String stream) {
    awaitText("stream", stream);
    driver.findElement(By.cssSelector("#stream [value=" + stream + "]")).click();
  }

  String text(String id) {
    return driver.findElement(By.id(id)).getDomProperty("textContent");
  }

  void awaitText(String id, String wanted) {
    Time.within(Duration.ofSeconds(90), () -> text(id).contains(wanted));
    assertThat(text(id)).contains(wanted);
  }

  void screenshot(String name) throws IOException {
    Files.write(Path.of("target", name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }
}
