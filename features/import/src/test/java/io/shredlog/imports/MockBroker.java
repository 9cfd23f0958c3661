package io.shredlog.imports;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** A Kafka broker on loopback that gives the answers which a test has set. */
public final class MockBroker implements AutoCloseable {
  /** The last version of each in which topics go by name and the cluster lists its rights. */
  public final Map<ApiKeys, Integer> newest =
      new ConcurrentHashMap<>(
          Map.of(ApiKeys.METADATA, 10, ApiKeys.FETCH, 12, ApiKeys.LIST_OFFSETS, 7));

  public final Map<ApiKeys, Function<AbstractRequest, ApiMessage>> answers =
      new ConcurrentHashMap<>();

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  public MockBroker() throws IOException {
    answers.put(ApiKeys.API_VERSIONS, _ -> versions());
    Thread.startVirtualThread(this::accept);
  }

  public int port() {
    return listener.getLocalPort();
  }

  private ApiMessage versions() {
    var data = new ApiVersionsResponseData();
    for (ApiKeys key : List.copyOf(answers.keySet())) {
      int last = newest.getOrDefault(key, (int) key.latestVersion());
      data.apiKeys().add(new ApiVersion().setApiKey(key.id).setMaxVersion((short) last));
    }
    return data;
  }

  private void accept() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> serve(client));
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }

  private void serve(Socket client) {
    try (client) {
      var in = new DataInputStream(client.getInputStream());
      var out = new DataOutputStream(client.getOutputStream());
      while (true) {
        ByteBuffer frame = ByteBuffer.wrap(in.readNBytes(in.readInt()));
        RequestHeader header = RequestHeader.parse(frame);
        var body = new ByteBufferAccessor(frame);
        var request = AbstractRequest.parseRequest(header.apiKey(), header.apiVersion(), body);
        var replyHeader = header.toResponseHeader();
        ByteBuffer reply =
            RequestUtils.serialize(
                replyHeader.data(),
                replyHeader.headerVersion(),
                answers.get(header.apiKey()).apply(request.request),
                header.apiVersion());
        out.writeInt(reply.remaining());
        out.write(reply.array(), reply.position(), reply.remaining());
      }
    } catch (IOException _) {
      // The client has gone.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
