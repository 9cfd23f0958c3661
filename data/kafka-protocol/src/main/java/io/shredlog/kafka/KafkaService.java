package io.shredlog.kafka;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Timer;
import io.shredlog.envos.NodeTls;
import io.shredlog.grantlease.GrantLease;
import io.shredlog.kafka.events.EpochsApi;
import io.shredlog.kafka.events.FetchApi;
import io.shredlog.kafka.events.ProduceApi;
import io.shredlog.kafka.events.WaitingAppends;
import io.shredlog.kafka.groups.CommittedOffsets;
import io.shredlog.kafka.groups.CoordinatorThreads;
import io.shredlog.kafka.groups.EmbeddedCoordinator;
import io.shredlog.kafka.groups.GroupAdminApi;
import io.shredlog.kafka.groups.GroupGate;
import io.shredlog.kafka.groups.GroupReaders;
import io.shredlog.kafka.groups.MembershipApi;
import io.shredlog.kafka.groups.OffsetsApi;
import io.shredlog.kafka.logins.TrustedIssuers;
import io.shredlog.kafka.quotas.QuotaApi;
import io.shredlog.kafka.quotas.Throttling;
import io.shredlog.kafka.topics.ConfigsApi;
import io.shredlog.kafka.topics.LogDirsApi;
import io.shredlog.kafka.topics.MetadataApi;
import io.shredlog.kafka.topics.TopicAdminApi;
import io.shredlog.kafka.topics.TopicAlterApi;
import io.shredlog.kafka.transactions.TransactionApi;
import io.shredlog.kafka.transactions.TransactionViewsApi;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.KafkaServer;
import io.shredlog.kafka.wire.Limits;
import io.shredlog.kafka.wire.Reception;
import io.shredlog.kafka.wire.ReplyMemory;
import io.shredlog.partitions.Partitions;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A log node's Kafka listener, and its share of the consumer groups. */
public final class KafkaService implements AutoCloseable {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** More than one, since the replicas of a process that was paused seem stuck for a moment. */
  private static final int LOOKS_BEFORE_HANGING_UP = 3;

  /** What the service needs and {@code Env} lacks. The simulator has its own. */
  public interface Host {
    CoordinatorThreads coordinatorThreads();

    /** Hands clients' channels to the reception, and gives what closes them all and stops. */
    Runnable listen(NodeContext node, Guard guard, Reception reception);
  }

  /**
   * Where and how to listen on a real machine.
   *
   * @param tls gives the present certificate. With it, clients must log in and need grants; without
   *     it, the address must be on loopback.
   */
  public record Listener(InetSocketAddress address, @Nullable NodeTls tls) implements Host {
    @Override
    public CoordinatorThreads coordinatorThreads() {
      return CoordinatorThreads.REAL;
    }

    @Override
    public Runnable listen(NodeContext node, Guard guard, Reception reception) {
      if (node.settings().secure() && tls == null) {
        throw new IllegalArgumentException("a secure cluster's listener needs TLS");
      }
      KafkaServer.Security security =
          tls == null
              ? null
              : new KafkaServer.Security(tls.forClients(guard.issuers().trust()), guard);
      return new KafkaServer(address, security, reception)::close;
    }
  }

  /** What copies topics and their groups' positions from other clusters. */
  public interface Imports extends AutoCloseable {
    /** What vouches for groups' positions on imported streams. */
    GroupGate.Voucher voucher();

    FetchApi.Sources sources();

    @Override
    void close();
  }

  private final TrustedIssuers issuers;
  private final EmbeddedCoordinator coordinator;
  private final Imports imports;
  private final Reception reception;
  private final Runnable stopListening;
  private final Timer looks;
  private int looksWhileStuck;

  private KafkaService(
      NodeContext node,
      TrustedIssuers issuers,
      EmbeddedCoordinator coordinator,
      Imports imports,
      Reception reception,
      Runnable stopListening) {
    this.issuers = issuers;
    this.imports = imports;
    this.coordinator = coordinator;
    this.reception = reception;
    this.stopListening = stopListening;
    looks = node.env().threads().controlLoop().every(LOOK_EVERY, () -> hangUpIfStuck(node));
  }

  /**
   * Requests that wait for stuck replicas would never be answered, and their clients look for
   * another leader only once the connection ends. New ones are still told who leads.
   */
  private void hangUpIfStuck(NodeContext node) {
    looksWhileStuck = node.groups().isStuck() ? looksWhileStuck + 1 : 0;
    if (looksWhileStuck == LOOKS_BEFORE_HANGING_UP) {
      looksWhileStuck = 0;
      reception.hangUp();
    }
  }

  /** Returns once listening. A port that is in use is a refusal. */
  public static KafkaService start(
      NodeContext node,
      Partitions partitions,
      GrantLease grants,
      Host host,
      Function<CommittedOffsets, Imports> startImports) {
    var guard = new Guard(node, grants);
    guard.issuers().start();
    var coordinator =
        new EmbeddedCoordinator(node, guard, partitions::confirmAwake, host.coordinatorThreads());
    var offsets = new CommittedOffsets(node, coordinator);
    Imports imports = startImports.apply(offsets);
    var gate = new GroupGate(coordinator, guard, imports.voucher(), node.streams());
    List<Api<?>> shared = new ArrayList<>();
    shared.addAll(new MetadataApi(node, guard).apis());
    shared.addAll(new TopicAdminApi(node, guard).apis());
    shared.add(new ConfigsApi(node.metadata(), guard).api());
    shared.add(new EpochsApi(node.metadata(), guard).api());
    shared.addAll(new TopicAlterApi(node, guard).apis());
    shared.add(new LogDirsApi(node, guard, partitions).api());
    shared.add(new AclsApi(node, guard).api());
    shared.addAll(new QuotaApi(node, guard).apis());
    var throttling = new Throttling(node);
    var held = new WaitingAppends(node, partitions::appender);
    var readers = new GroupReaders(node, coordinator);
    shared.addAll(new GroupAdminApi(node, gate, offsets, readers).apis());
    shared.addAll(new MembershipApi(gate, readers).apis());
    shared.addAll(new CoordinatorsApi(node, guard, coordinator::shardOf).apis());
    shared.addAll(new TransactionViewsApi(node, guard, partitions).apis());
    partitions.transactions().participants().add(coordinator);
    var late = new LateChanges(node, guard, coordinator, offsets, partitions::confirmAwake);
    Function<ReplyMemory, List<Api<?>>> forOneConnection =
        replies -> {
          List<Api<?>> apis = new ArrayList<>(shared);
          apis.addAll(
              new FetchApi(
                      partitions,
                      node.metadata(),
                      guard,
                      replies,
                      imports.sources(),
                      node.env().threads().sharedLoop())
                  .apis());
          apis.addAll(new ProduceApi(partitions.appender(), node, guard, held).apis());
          apis.addAll(
              new OffsetsApi(node, gate, offsets, readers, imports.sources(), partitions.bounds())
                  .apis());
          apis.addAll(new TransactionApi(node, guard, partitions, coordinator::shardOf).apis());
          apis.replaceAll(late::guard);
          apis.replaceAll(throttling::limit);
          return apis;
        };
    var reception =
        new Reception(
            Limits.standard(node.memory()),
            count -> filesAllow(node, partitions, count),
            thorough -> Directions.isCutOff(node, thorough),
            new IdleAdministrators(node),
            forOneConnection);
    try {
      return new KafkaService(
          node,
          guard.issuers(),
          coordinator,
          imports,
          reception,
          host.listen(node, guard, reception));
    } catch (RuntimeException e) {
      imports.close();
      coordinator.close();
      throw e;
    }
  }

  private static boolean filesAllow(NodeContext node, Partitions partitions, int connections) {
    long files = node.env().disk().mostOpenFiles();
    if (connections <= Limits.connectionsWithin(files, partitions.hosted().size())) {
      return true;
    }
    String message =
        "%s turns Kafka clients away, since it may open only %d files. Raise that limit."
            .formatted(node.self().name(), files);
    node.alarms().raise(Alarm.of("open-files-low", message).about(node.self().name()));
    return false;
  }

  /** The admin port takes their tokens too. */
  public TrustedIssuers issuers() {
    return issuers;
  }

  @Override
  public void close() {
    looks.cancel();
    stopListening.run();
    imports.close();
    coordinator.close();
  }
}
