package io.shredlog.envos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Codec;
import io.shredlog.env.DiskId;
import io.shredlog.env.FoundingId;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.OlderPeers;
import io.shredlog.env.Parcel;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.env.Rpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerNetworkTest {
  private static final Method<byte[], byte[]> ECHO =
      new Method<>("echo", Method.Lane.BULK, Codec.BYTES, Codec.BYTES);
  private static final NodeId SERVER = new NodeId(1);
  private static final SystemThreads THREADS = new SystemThreads(2, AssertionError::new);

  private final List<PeerNetwork> networks = new ArrayList<>();
  private final AtomicInteger handled = new AtomicInteger();
  private InetSocketAddress address;

  private PeerNetwork network(int id, String secret) {
    var identity = new PeerIdentity(new NodeId(id), secret, null);
    networks.add(
        new PeerNetwork(identity, _ -> address, THREADS, new SystemEntropy(), NodeMemory.usual()));
    return networks.getLast();
  }

  @BeforeEach
  void listen() throws IOException {
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) free.getLocalSocketAddress();
    }
    PeerNetwork server = network(1, "secret");
    server
        .rpc()
        .serve(
            ECHO,
            (_, bytes) -> {
              handled.incrementAndGet();
              if (bytes.length == 0) {
                throw Refusal.notLeader(new NodeId(9));
              }
              return CompletableFuture.completedFuture(bytes);
            });
    server.listen(address);
  }

  @AfterEach
  void close() {
    networks.forEach(PeerNetwork::close);
  }

  private static byte[] echo(PeerNetwork from, NodeId to, byte[] bytes) {
    return from.rpc().call(to, ECHO, bytes, Duration.ofSeconds(60)).join();
  }

  @Test
  void signalsAreReadOnTheRaftLoopInOrderAndOtherControlCallsAreNot() {
    var signal = new Method<>("signal", Method.Lane.SIGNALS, Codec.BYTES, Codec.BYTES);
    var control = new Method<>("control", Method.Lane.CONTROL, Codec.BYTES, Codec.BYTES);
    List<String> heard = new CopyOnWriteArrayList<>();
    for (var method : List.of(signal, control)) {
      networks
          .getFirst()
          .rpc()
          .serve(
              method,
              (_, bytes) -> {
                heard.add(Thread.currentThread().getName().substring(0, 4) + bytes[0]);
                return CompletableFuture.completedFuture(bytes);
              });
    }
    var client = network(2, "secret").rpc();
    client.send(SERVER, signal, new byte[] {1});
    client.send(SERVER, signal, new byte[] {2});
    client.call(SERVER, signal, new byte[] {3}, Duration.ofSeconds(60)).join();
    client.call(SERVER, control, new byte[] {4}, Duration.ofSeconds(60)).join();

    assertThat(heard).containsExactly("raft1", "raft2", "raft3", "peer4");
  }

  @Test
  void aNodeThatHangsUpAtEachGreetingIsReportedAndOneThatAnswersIsNot() {
    var reported = new CopyOnWriteArrayList<NodeId>();
    var listener =
        new OlderPeers() {
          @Override
          public void hangsUp(NodeId node) {
            reported.add(node);
          }
        };
    var next = new Release(Release.CURRENT.level() + 1, "next");
    for (Release oldest : List.of(Release.PREVIOUS, next)) {
      var gate = new ReleaseGate(_ -> oldest, Set.of(), listener);
      var identity = new PeerIdentity(new NodeId(2), "secret", null, gate);
      networks.add(
          new PeerNetwork(
              identity, _ -> address, THREADS, new SystemEntropy(), NodeMemory.usual()));
      assertThat(reported).isEmpty();
      for (int call = 0; call < 10; call++) {
        networks
            .getLast()
            .rpc()
            .call(SERVER, ECHO, new byte[1], Duration.ofSeconds(60))
            .handle((_, _) -> true)
            .join();
      }
    }

    assertThat(handled).hasValue(10);
    assertThat(reported).containsOnly(SERVER);
  }

  @Test
  void anotherFoundingOfTheClusterIsTurnedAwayOnAnOpenConnectionToo() {
    var one = new DiskId("one");
    var two = new DiskId("two");
    networks.getFirst().rpc().belongTo(new FoundingId("quayside", List.of(one, two)));
    PeerNetwork client = network(2, "secret");
    echo(client, SERVER, new byte[1]);
    client.rpc().belongTo(new FoundingId("quayside", List.of(DiskId.NONE, two)));
    echo(client, SERVER, new byte[1]);
    client.rpc().belongTo(new FoundingId("drill", List.of(two, one)));
    echo(client, SERVER, new byte[1]);

    client.rpc().belongTo(new FoundingId("quayside", List.of(two, one)));

    assertThatThrownBy(() -> echo(client, SERVER, new byte[1]))
        .hasMessageContaining("founded twice");
    assertThat(handled).hasValue(3);
  }

  @Test
  void onlyANodeOnTheSameHostSharesTheMachine() {
    var hosts = Map.of(1, "here", 2, "here", 3, "there");
    var network =
        new PeerNetwork(
            new PeerIdentity(SERVER, "secret", null),
            node ->
                hosts.containsKey(node.value())
                    ? InetSocketAddress.createUnresolved(hosts.get(node.value()), node.value())
                    : null,
            THREADS,
            new SystemEntropy(),
            NodeMemory.usual());
    networks.add(network);

    assertThat(List.of(2, 3, 4))
        .filteredOn(node -> network.rpc().sharesMachine(new NodeId(node)))
        .containsExactly(2);
  }

  @Test
  void smallAndLargeMessagesAndRefusalsCrossIntact() {
    PeerNetwork client = network(2, "secret");
    for (int size : new int[] {1, 5000, 20 << 20}) {
      byte[] bytes = new byte[size];
      new Random(size).nextBytes(bytes);
      assertThat(echo(client, SERVER, bytes)).isEqualTo(bytes);
    }
    assertThatThrownBy(() -> echo(client, SERVER, new byte[0]))
        .cause()
        .isInstanceOfSatisfying(
            Refusal.class, r -> assertThat(r.leader()).isEqualTo(new NodeId(9)));
  }

  @Test
  void parcelsCrossIntactWhileTheirMemoryIsReusedAndReadAsPlainBytesToo() {
    var parcels = new Method<>("parcel", Method.Lane.FILES, Codec.BYTES, Parcel.CODEC);
    Rpc server = networks.getFirst().rpc();
    server.serve(
        parcels,
        (_, bytes) -> {
          var parcel = Parcel.take(bytes.length);
          parcel.bytes().put(bytes);
          return CompletableFuture.completedFuture(parcel);
        });
    var random = new Random(1);
    List<byte[]> sent =
        IntStream.concat(
                IntStream.of(0, 1, Parcel.MOST_BYTES), random.ints(30, 0, Parcel.MOST_BYTES))
            .mapToObj(byte[]::new)
            .toList();
    sent.forEach(random::nextBytes);
    Duration limit = Duration.ofSeconds(60);
    for (Rpc caller : List.of(network(2, "secret").rpc(), server)) {
      var replies = sent.stream().map(bytes -> caller.call(SERVER, parcels, bytes, limit)).toList();
      for (int n = 0; n < sent.size(); n++) {
        try (Parcel reply = replies.get(n).join()) {
          assertThat(reply.bytes()).isEqualTo(ByteBuffer.wrap(sent.get(n)));
        }
      }
    }
    // Release 0.3.0 has arrays at both ends.
    Rpc client = networks.getLast().rpc();
    var asBytes = new Method<>("parcel", Method.Lane.FILES, Codec.BYTES, Codec.BYTES);
    var asParcel = new Method<>("echo", Method.Lane.FILES, Codec.BYTES, Parcel.CODEC);
    assertThat(client.call(SERVER, asBytes, sent.getLast(), limit).join())
        .isEqualTo(sent.getLast());
    assertThat(client.call(SERVER, asParcel, sent.getLast(), limit).join().bytes())
        .isEqualTo(ByteBuffer.wrap(sent.getLast()));
  }

  @Test
  void appendMessagesArriveInOrderOnTheRaftLoopFromTheFirst() {
    var count = new Method<>("count", Method.Lane.APPEND, Codec.BYTES, Codec.BYTES);
    List<Byte> heard = new CopyOnWriteArrayList<>();
    Thread raft = THREADS.raftLoop().submit(Thread::currentThread).join();
    networks
        .getFirst()
        .rpc()
        .serve(
            count,
            (_, bytes) -> {
              heard.add(Thread.currentThread().equals(raft) ? bytes[0] : -1);
              return CompletableFuture.completedFuture(bytes);
            });
    PeerNetwork client = network(2, "secret");
    for (byte number = 0; number < 100; number++) {
      byte[] message = new byte[1 + 1000 * number];
      message[0] = number;
      client.rpc().send(SERVER, count, message);
    }
    client.rpc().call(SERVER, count, new byte[] {100}, Duration.ofSeconds(60)).join();

    assertThat(heard).hasSize(101).isSorted().doesNotHaveDuplicates().doesNotContain((byte) -1);
  }

  @Test
  void aWrongSecretOrAWrongAddresseeReachesNoHandler() {
    assertThatThrownBy(() -> echo(network(2, "guess"), SERVER, new byte[1]))
        .hasCauseInstanceOf(Refusal.class);
    assertThatThrownBy(() -> echo(network(2, "secret"), new NodeId(3), new byte[1]))
        .hasCauseInstanceOf(Refusal.class);
    assertThat(handled).hasValue(0);
  }

  @Test
  void aStrangerWhoAnnouncesAHugeFrameIsCutOffAlone() throws IOException {
    try (var stranger = new Socket(address.getAddress(), address.getPort())) {
      stranger.setSoTimeout(8000);
      stranger.getOutputStream().write(ByteBuffer.allocate(14).putInt(10, 100 << 20).array());
      assertThat(stranger.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(echo(network(2, "secret"), SERVER, new byte[1])).hasSize(1);
  }

  @Test
  void aTakenPortIsNamed() {
    assertThatThrownBy(() -> network(2, "secret").listen(address))
        .hasMessageContaining("Port " + address.getPort() + " is in use");
  }
}
