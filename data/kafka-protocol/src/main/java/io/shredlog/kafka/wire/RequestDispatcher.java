package io.shredlog.kafka.wire;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.shredlog.cluster.admin.RequestScopes;
import io.shredlog.records.BatchHeader;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/**
 * What one connection's frames mean: it agrees versions, logs the client in, and lets no other
 * request reach a handler before that.
 */
final class RequestDispatcher {
  /**
   * A decoded request that has not started. Its reply is encoded for this header.
   *
   * @param partitions how many it appends to or fetches
   */
  record Call(
      RequestHeader header,
      int partitions,
      int largestBatchBytes,
      Function<RequestScopes.Sender, CompletableFuture<Reply>> start) {
    Call(RequestHeader header, Function<RequestScopes.Sender, CompletableFuture<Reply>> start) {
      this(header, 0, 0, start);
    }
  }

  private static final short API_VERSIONS_MAX = 3;

  /** What kafkajs opens with, and no library that names itself or guesses a release by probing. */
  private static final short API_VERSIONS_OF_KAFKAJS = 2;

  private static final short HANDSHAKE_MAX = 1;
  private static final short AUTHENTICATE_MAX = 2;

  private static final Set<ApiKeys> OF_PRODUCERS_AND_CONSUMERS =
      EnumSet.of(
          ApiKeys.PRODUCE,
          ApiKeys.INIT_PRODUCER_ID,
          ApiKeys.FETCH,
          ApiKeys.JOIN_GROUP,
          ApiKeys.HEARTBEAT,
          ApiKeys.CONSUMER_GROUP_HEARTBEAT,
          ApiKeys.OFFSET_COMMIT);

  private final Map<ApiKeys, Api<?>> apis = new EnumMap<>(ApiKeys.class);
  private final InetAddress address;
  private final Reception.CutOff cutOff;
  private final IdleRule closedWhenIdle;
  private final @Nullable LoginState login;
  private @Nullable String clientId;
  private String library = "";
  private boolean producesOrConsumes;
  private @Nullable Boolean idempotent;
  private volatile @Nullable Integer namedController;

  RequestDispatcher(
      List<Api<?>> served,
      InetAddress address,
      @Nullable LoginState login,
      Reception.CutOff cutOff,
      IdleRule closedWhenIdle) {
    this.cutOff = cutOff;
    this.closedWhenIdle = closedWhenIdle;
    served.forEach(api -> apis.put(api.key(), api));
    this.address = address;
    this.login = login;
  }

  boolean loggedIn() {
    return login == null || login.proven() != null;
  }

  /**
   * Whose share of the node this connection uses: its principal, as {@link Request#consumer} names
   * it, or its address until that is known.
   */
  Object owner() {
    if (login == null) {
      return Objects.requireNonNullElse(clientId, address);
    }
    Peer.Login proven = login.proven();
    return proven == null ? address : proven.user();
  }

  /** How long a call must wait for its principal's quota. */
  long waitNanos(ApiKeys key) {
    Api<?> api = apis.get(key);
    return api != null && owner() instanceof String principal
        ? api.waitNanos().applyAsLong(principal)
        : 0;
  }

  /** Whether the connection must end before it has long been silent. */
  boolean mayNotIdle() {
    return !producesOrConsumes && loggedIn() && closedWhenIdle.closes(peer(), namedController);
  }

  /**
   * Whether it must end before its next request. A producer might then store events twice, unless
   * it is idempotent.
   */
  boolean mayNotGoOn() {
    Integer named = namedController;
    return named != null
        && named > 0
        && !Boolean.FALSE.equals(idempotent)
        && loggedIn()
        && closedWhenIdle.closesBusy(peer(), named);
  }

  private static boolean isIdempotent(ProduceRequest produce) {
    return produce.data().topicData().stream()
        .flatMap(topic -> topic.partitionData().stream())
        .allMatch(
            one ->
                one.records() instanceof MemoryRecords records
                    && records.sizeInBytes() >= BatchHeader.SIZE
                    && BatchHeader.producerId(records.buffer()) >= 0);
  }

  private Peer peer() {
    return new Peer(address, login == null ? null : login.proven(), library);
  }

  /** Throws if the frame is malformed, or is not a request that this client may send now. */
  Call decode(ByteBuffer frame) {
    LoginState state = login;
    if (state != null && state.expectsBareToken()) {
      return new Call(
          new RequestHeader(ApiKeys.SASL_AUTHENTICATE, (short) 0, "", 0),
          _ -> state.authenticate(frame.array()));
    }
    RequestHeader header = Messages.decodeHeader(frame);
    return OldOffsetCommit.is(header)
        ? decode(OldOffsetCommit.asVersion2(header), OldOffsetCommit.asVersion2(frame))
        : decode(header, frame);
  }

  private Call decode(RequestHeader header, ByteBuffer frame) {
    clientId = Objects.requireNonNullElse(header.clientId(), "");
    ApiKeys key = header.apiKey();
    short version = header.apiVersion();
    if (key == ApiKeys.API_VERSIONS) {
      if (version == API_VERSIONS_MAX) {
        library =
            ((ApiVersionsRequestData) Messages.decode(header, frame).data()).clientSoftwareName();
      }
      return versions(header);
    }
    if ((key == ApiKeys.SASL_HANDSHAKE && version <= HANDSHAKE_MAX)
        || (key == ApiKeys.SASL_AUTHENTICATE && version <= AUTHENTICATE_MAX)) {
      ApiMessage step = Messages.decode(header, frame).data();
      return new Call(header, _ -> logIn(step, version));
    }
    Api<?> api = apis.get(key);
    if (api == null || !api.serves(version)) {
      throw new BadRequestException(key + " v" + version + " is not offered");
    }
    if (login != null && !loggedIn()) {
      login.wasSkipped();
      throw new BadRequestException(key + " came before login");
    }
    producesOrConsumes |= OF_PRODUCERS_AND_CONSUMERS.contains(key);
    Peer peer = peer();
    var body = Messages.decode(header, frame);
    if (idempotent == null && body instanceof ProduceRequest produce) {
      idempotent = isIdempotent(produce);
    }
    return new Call(
        header,
        partitionsOf(body.data()),
        largestBatchIn(body.data()),
        sender -> {
          var reply = api.handle(new Request<>(header, body, peer, sender));
          return key == ApiKeys.METADATA ? reply.thenApply(this::noteController) : reply;
        });
  }

  private static int partitionsOf(ApiMessage request) {
    int partitions = 0;
    if (request instanceof ProduceRequestData produce) {
      for (var topic : produce.topicData()) {
        partitions += Math.max(1, topic.partitionData().size());
      }
    } else if (request instanceof FetchRequestData fetch) {
      for (var topic : fetch.topics()) {
        partitions += Math.max(1, topic.partitions().size());
      }
    }
    return partitions;
  }

  private static int largestBatchIn(ApiMessage request) {
    int largest = 0;
    if (request instanceof ProduceRequestData produce) {
      for (var topic : produce.topicData()) {
        for (var part : topic.partitionData()) {
          largest = Math.max(largest, part.records() == null ? 0 : part.records().sizeInBytes());
        }
      }
    }
    return largest;
  }

  private Reply noteController(Reply reply) {
    if (reply instanceof Reply.Plain(MetadataResponseData metadata)) {
      namedController = metadata.controllerId();
    }
    return reply;
  }

  private CompletableFuture<Reply> logIn(ApiMessage step, short version) {
    if (login != null) {
      return step instanceof SaslHandshakeRequestData handshake
          ? completedFuture(login.handshake(handshake, version))
          : login.authenticate((SaslAuthenticateRequestData) step);
    }
    return completedFuture(
        step instanceof SaslHandshakeRequestData
            ? new Reply.Last(
                new SaslHandshakeResponseData()
                    .setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code()))
            : new Reply.HangUp());
  }

  /** A client that opens with too new a version is told ours, in the layout that all can read. */
  private Call versions(RequestHeader header) {
    var response = new ApiVersionsResponseData();
    response.apiKeys().add(range(ApiKeys.API_VERSIONS, 0, API_VERSIONS_MAX));
    Function<RequestScopes.Sender, CompletableFuture<Reply>> reply =
        _ -> completedFuture(Reply.of(response));
    if (header.apiVersion() < 0 || header.apiVersion() > API_VERSIONS_MAX) {
      response.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
      return new Call(
          new RequestHeader(ApiKeys.API_VERSIONS, (short) 0, "", header.correlationId()), reply);
    }
    response.apiKeys().add(range(ApiKeys.SASL_HANDSHAKE, 0, HANDSHAKE_MAX));
    response.apiKeys().add(range(ApiKeys.SASL_AUTHENTICATE, 0, AUTHENTICATE_MAX));
    for (Api<?> api : apis.values()) {
      response.apiKeys().add(range(api.key(), api.minVersion(), api.maxVersion()));
    }
    // kafkajs goes on to its next address only if this first exchange breaks. The others ask any
    // node that has greeted them, so two that are cut off together would keep them between them.
    return switch (header.apiVersion()) {
      case API_VERSIONS_OF_KAFKAJS -> unlessCutOff(header, response, true, new Reply.Reset());
      case API_VERSIONS_MAX -> unlessCutOff(header, response, false, new Reply.HangUp());
      default -> new Call(header, reply);
    };
  }

  private Call unlessCutOff(
      RequestHeader header, ApiMessage response, boolean thorough, Reply otherwise) {
    return new Call(
        header,
        _ -> cutOff.check(thorough).thenApply(lost -> lost ? otherwise : Reply.of(response)));
  }

  private static ApiVersion range(ApiKeys key, int min, int max) {
    return new ApiVersion().setApiKey(key.id).setMinVersion((short) min).setMaxVersion((short) max);
  }
}
