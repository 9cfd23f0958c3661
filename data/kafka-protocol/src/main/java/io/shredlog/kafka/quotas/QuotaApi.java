package io.shredlog.kafka.quotas;

import static org.apache.kafka.common.quota.ClientQuotaEntity.CLIENT_ID;
import static org.apache.kafka.common.quota.ClientQuotaEntity.USER;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.access.Quota;
import io.shredlog.cluster.access.QuotaRoutes;
import io.shredlog.cluster.audit.AuditedCall;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.kafka.Guard;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData.ComponentData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData.EntityData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData.EntryData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData.ValueData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterClientQuotasRequest;
import org.apache.kafka.common.requests.DescribeClientQuotasRequest;

/** Kafka's calls for quotas. On an open cluster, a client id stands for a user. */
public final class QuotaApi {
  private static final String PRODUCE = "producer_byte_rate";
  private static final String FETCH = "consumer_byte_rate";

  private final NodeContext node;
  private final Guard guard;

  public QuotaApi(NodeContext node, Guard guard) {
    this.node = node;
    this.guard = guard;
  }

  public List<Api<?>> apis() {
    return List.of(
        Api.immediate(
                ApiKeys.DESCRIBE_CLIENT_QUOTAS,
                0,
                1,
                DescribeClientQuotasRequest.class,
                this::describe)
            .whenRecent(node.metadata()),
        Api.of(ApiKeys.ALTER_CLIENT_QUOTAS, 0, 1, AlterClientQuotasRequest.class, this::alter));
  }

  private boolean namesPrincipals(String entityType) {
    return entityType.equals(USER) || (entityType.equals(CLIENT_ID) && !node.settings().secure());
  }

  private ApiMessage describe(Request<DescribeClientQuotasRequest> request) {
    if (!guard.allows(request, Grant.ADMIN, null)) {
      return request.refuse(guard.denial(Errors.CLUSTER_AUTHORIZATION_FAILED));
    }
    List<ComponentData> filter = request.body().data().components();
    String type = filter.isEmpty() ? USER : filter.getFirst().entityType();
    boolean namesNobody = filter.isEmpty() && request.body().data().strict();
    return new DescribeClientQuotasResponseData()
        .setEntries(
            node.metadata().image().all(Quota.TABLE).stream()
                .filter(
                    quota -> !namesNobody && filter.stream().allMatch(part -> matches(part, quota)))
                .map(quota -> entryOf(type, quota))
                .toList());
  }

  private boolean matches(ComponentData part, Quota quota) {
    return namesPrincipals(part.entityType())
        && switch (part.matchType()) {
          case DescribeClientQuotasRequest.MATCH_TYPE_EXACT -> quota.user().equals(part.match());
          case DescribeClientQuotasRequest.MATCH_TYPE_DEFAULT -> quota.user().equals(Quota.DEFAULT);
          default -> true;
        };
  }

  private static EntryData entryOf(String type, Quota quota) {
    String name = quota.user().equals(Quota.DEFAULT) ? null : quota.user();
    return new EntryData()
        .setEntity(List.of(new EntityData().setEntityType(type).setEntityName(name)))
        .setValues(
            Stream.of(
                    new ValueData()
                        .setKey(PRODUCE)
                        .setValue((double) quota.produceBytesPerSecond()),
                    new ValueData().setKey(FETCH).setValue((double) quota.fetchBytesPerSecond()))
                .filter(rate -> rate.value() > 0)
                .toList());
  }

  private CompletableFuture<ApiMessage> alter(Request<AlterClientQuotasRequest> request) {
    if (!guard.allows(request, Grant.ADMIN, null)) {
      return CompletableFuture.completedFuture(
          request.refuse(guard.denial(Errors.CLUSTER_AUTHORIZATION_FAILED)));
    }
    var response = new AlterClientQuotasResponseData();
    CompletableFuture<?> last = Futures.done();
    for (var entry : request.body().data().entries()) {
      var line = new AlterClientQuotasResponseData.EntryData();
      for (var part : entry.entity()) {
        line.entity()
            .add(
                new AlterClientQuotasResponseData.EntityData()
                    .setEntityType(part.entityType())
                    .setEntityName(part.entityName()));
      }
      response.entries().add(line);
      last =
          last.thenCompose(_ -> make(changeOf(entry), request))
              .exceptionally(
                  failure -> {
                    Refusal refusal = Refusal.of(failure);
                    Errors error =
                        refusal.retriable() ? Errors.REQUEST_TIMED_OUT : Errors.INVALID_REQUEST;
                    line.setErrorCode(error.code()).setErrorMessage(refusal.getMessage());
                    return null;
                  });
    }
    return last.thenApply(_ -> response);
  }

  private CompletableFuture<?> make(
      QuotaRoutes.Change change, Request<AlterClientQuotasRequest> request) {
    change.check();
    return request.body().data().validateOnly()
        ? Futures.done()
        : AuditedCall.call(node, request.consumer(), QuotaRoutes.SET, change);
  }

  private QuotaRoutes.Change changeOf(AlterClientQuotasRequestData.EntryData entry) {
    if (entry.entity().size() != 1 || !namesPrincipals(entry.entity().getFirst().entityType())) {
      throw Refusal.invalid("A quota is for one user, or for the default user.");
    }
    Map<String, Long> rates = new HashMap<>();
    for (var change : entry.ops()) {
      if (!List.of(PRODUCE, FETCH).contains(change.key())) {
        throw Refusal.invalid("The quotas are %s and %s.".formatted(PRODUCE, FETCH));
      }
      long rate = change.remove() ? 0 : (long) change.value();
      if (!change.remove() && rate < 1) {
        throw Refusal.invalid("A rate must be 1 or more.");
      }
      rates.put(change.key(), rate);
    }
    String user = Objects.requireNonNullElse(entry.entity().getFirst().entityName(), Quota.DEFAULT);
    return new QuotaRoutes.Change(user, rates.get(PRODUCE), rates.get(FETCH));
  }
}
