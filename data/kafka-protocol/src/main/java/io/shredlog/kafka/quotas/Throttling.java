package io.shredlog.kafka.quotas;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.access.Quota;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Reply;
import io.shredlog.kafka.wire.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.AbstractRequest;

/** Holds a node's producers and consumers to their quotas. They are delayed, and never refused. */
public final class Throttling {
  /** Repeats store nothing. If they were free, a client could still keep a node busy with them. */
  private static final int REPEATS_AT_ONE_PRICE = 16;

  private final Allowances produced;
  private final Allowances fetched;
  private final ChargedBatches batches = new ChargedBatches();

  public Throttling(NodeContext node) {
    Function<String, Quota> quotas = principal -> Quota.of(node.metadata().image(), principal);
    produced = new Allowances(node.env().clock(), who -> quotas.apply(who).produceBytesPerSecond());
    fetched = new Allowances(node.env().clock(), who -> quotas.apply(who).fetchBytesPerSecond());
    for (Allowances allowances : List.of(produced, fetched)) {
      node.env().threads().sharedLoop().every(Duration.ofSeconds(10), allowances::forgetIdle);
    }
  }

  /** The same API, under a quota if it has one. */
  public <Q extends AbstractRequest> Api<Q> limit(Api<Q> api) {
    return switch (api.key()) {
      case PRODUCE ->
          new Api<>(
              api.key(),
              api.minVersion(),
              api.maxVersion(),
              api.type(),
              request -> produce(api, request),
              produced::waitNanos);
      case FETCH ->
          new Api<>(
              api.key(),
              api.minVersion(),
              api.maxVersion(),
              api.type(),
              request -> fetch(api, request),
              fetched::waitNanos);
      default -> api;
    };
  }

  private <Q extends AbstractRequest> CompletableFuture<Reply> produce(
      Api<Q> api, Request<Q> request) {
    String who = request.consumer();
    if (produced.rateOf(who) == 0) {
      return api.handler().apply(request);
    }
    long repeated = batches.repeatedBytes(who, (ProduceRequestData) request.body().data());
    produced.charge(
        who, sizeOf(request.body().data(), request) - repeated + repeated / REPEATS_AT_ONE_PRICE);
    return api.handler()
        .apply(request)
        .thenApply(
            reply -> {
              if (reply instanceof Reply.Plain(ProduceResponseData response)) {
                response.setThrottleTimeMs(produced.waitMillis(who));
              }
              return reply;
            });
  }

  private <Q extends AbstractRequest> CompletableFuture<Reply> fetch(
      Api<Q> api, Request<Q> request) {
    long rate = fetched.rateOf(request.consumer());
    if (rate == 0) {
      return api.handler().apply(request);
    }
    // A larger answer would be followed by a long silence.
    var asked = (FetchRequestData) request.body().data();
    asked.setMaxBytes((int) Math.min(asked.maxBytes(), rate));
    return api.handler()
        .apply(request)
        .thenApply(
            reply ->
                reply instanceof Reply.Perishable(var message, var valid)
                    ? new Reply.Perishable(() -> charged(message.get(), request), valid)
                    : reply);
  }

  private ApiMessage charged(ApiMessage answer, Request<?> request) {
    fetched.charge(request.consumer(), sizeOf(answer, request));
    return ((FetchResponseData) answer).setThrottleTimeMs(fetched.waitMillis(request.consumer()));
  }

  private static int sizeOf(ApiMessage message, Request<?> request) {
    return message.size(new ObjectSerializationCache(), request.header().apiVersion());
  }
}
