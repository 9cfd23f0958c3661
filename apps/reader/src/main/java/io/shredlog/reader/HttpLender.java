package io.shredlog.reader;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.shredlog.sealing.lending.Lending;
import io.shredlog.sealing.lending.Lending.Blank;
import io.shredlog.sealing.lending.Lending.KeyReply;
import io.shredlog.sealing.lending.Lending.KeyRequest;
import io.shredlog.sealing.lending.Lending.Renewal;
import io.shredlog.sealing.lending.Lending.Renewed;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Calls one node's admin API, and moves on to the next node after a failure. Thread-safe. */
final class HttpLender implements Lender {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .changeDefaultPropertyInclusion(
              usual -> usual.withValueInclusion(JsonInclude.Include.NON_NULL))
          .build();

  /** Short enough that a frozen node does not cost the lease. */
  private static final Duration RENEWAL_TIMEOUT = Duration.ofMillis(1500);

  private static final Duration KEYS_TIMEOUT = Duration.ofSeconds(6);

  private final ReaderSettings settings;
  private final HttpClient http;
  private final AtomicInteger node;

  HttpLender(ReaderSettings settings) {
    this.settings = settings;
    this.node = new AtomicInteger(ThreadLocalRandom.current().nextInt(settings.admin().size()));
    var builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    settings.tls().ifPresent(builder::sslContext);
    this.http = builder.build();
  }

  @Override
  public Renewed renew(Renewal renewal) {
    return post(Lending.RENEW_PATH, renewal, Renewed.class, RENEWAL_TIMEOUT);
  }

  @Override
  public KeyReply keys(KeyRequest request) {
    return post(
        Lending.KEYS_PATH,
        request,
        KeyReply.class,
        request.ids().length == 0 ? RENEWAL_TIMEOUT : KEYS_TIMEOUT);
  }

  @Override
  public Blank blank(Blank stored) {
    return post(Lending.BLANK_PATH, stored, Blank.class, KEYS_TIMEOUT);
  }

  @Override
  public Lending.SourceReply source(String stream) {
    return post(
        Lending.SOURCE_PATH, new Lending.Source(stream), Lending.SourceReply.class, KEYS_TIMEOUT);
  }

  private <R> R post(String path, Object body, Class<R> reply, Duration timeout) {
    int asked = node.get();
    String url = settings.admin().get(asked);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/v1/" + path))
            .header("Authorization", "Bearer " + settings.token())
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(body)))
            .build();
    ReaderException failure;
    // A request's own timeout ends with the answer's headers.
    var exchange = http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    try {
      HttpResponse<byte[]> response = exchange.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      if (response.statusCode() == 200) {
        R result = JSON.readValue(response.body(), reply);
        Arrays.fill(response.body(), (byte) 0);
        return result;
      }
      String message = JSON.readTree(response.body()).path("message").asString("no reason given");
      failure =
          new ReaderException(url + " refused: " + message, response.statusCode() >= 500, null);
    } catch (ExecutionException | TimeoutException e) {
      failure = new ReaderException(url + " does not answer.", true, e);
    } catch (JacksonException e) {
      // The exception may quote the reply, which may hold keys.
      failure = new ReaderException(url + " gave an answer that cannot be read.", true, null);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ReaderException("Interrupted.", false, e);
    } finally {
      exchange.cancel(true);
    }
    node.compareAndSet(asked, (asked + 1) % settings.admin().size());
    throw failure;
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
