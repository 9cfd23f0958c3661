package io.shredlog.policytools;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.env.Words;
import io.shredlog.env.Workers;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.View;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.policytools.PolicyRoutes.SurveyPage;
import io.shredlog.policytools.PolicyRoutes.SurveyRequest;
import io.shredlog.policytools.survey.Surveyor;
import io.shredlog.schemas.HeldSchemas;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.policy.FieldPath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Surveys a page of a partition on a node that holds it, so that no value leaves that node. */
final class SurveyHandler {
  private static final Method<SurveyRequest, SurveyPage> SURVEY =
      Method.of("policies.survey", Method.Lane.BULK, SurveyRequest.class, SurveyPage.class);
  private static final long PAGE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int READ_BYTES = 256 << 10;

  private final NodeContext node;
  private final Keys keys;
  private final Partitions partitions;
  private final Workers workers;
  private final HeldSchemas schemas;

  SurveyHandler(NodeContext node, Keys keys, Partitions partitions) {
    this.node = node;
    this.keys = keys;
    this.schemas = new HeldSchemas(node.metadata());
    this.partitions = partitions;
    this.workers = node.env().threads().bulk();
  }

  void serve() {
    node.env()
        .rpc()
        .serve(
            SURVEY,
            (_, request) ->
                partitions
                    .confirmAwake()
                    .thenComposeAsync(_ -> new Reading(request).step(), workers));
    node.admin()
        .serve(
            PolicyRoutes.SURVEY,
            (principal, request) ->
                node.metadata()
                    .latest()
                    .thenCompose(image -> admit(image, principal, request))
                    .thenCompose(_ -> forward(request)));
  }

  /**
   * A survey shows the values that it takes for types. The caller may aim that at any field, so
   * unless they are the stream's own types it needs the right to open them, and is recorded.
   */
  private CompletableFuture<?> admit(Rows rows, String principal, SurveyRequest request) {
    StreamInfo stream = StreamInfo.require(rows, request.stream());
    var paths =
        new ArrayList<>(
            request.policy() == null
                ? request.typePaths()
                : Policy.parse(request.policy()).compiled().typePaths());
    paths.remove(FieldPath.SCHEMA);
    if (stream.policy() != null) {
      paths.removeAll(Policy.parse(stream.policy()).compiled().typePaths());
    }
    if (paths.isEmpty() || request.endOffset() <= request.offset()) {
      return Futures.done();
    }
    if (stream.policy() != null) {
      require(principal, Grant.OPEN, stream);
      if (Quarantines.listed(rows).stream().anyMatch(copy -> stream.id().equals(copy.streamId()))) {
        require(principal, Grant.QUARANTINE, stream);
      }
    }
    var details =
        new TreeMap<>(
            Map.of(
                "stream",
                stream.name(),
                "partition",
                Integer.toString(request.partition()),
                "offset",
                Long.toString(request.offset()),
                "type",
                paths.toString()));
    String at = Words.time(node.env().clock().epochMillis());
    return AuditTrail.record(
        node,
        new AuditTrail.Event(
            node.env().entropy().hex(8), at, principal, "policy survey", details, "asked"));
  }

  private void require(String principal, Grant grant, StreamInfo stream) {
    if (!node.access().allows(principal, grant, stream.name())) {
      throw Refusal.denied(
          "Taking types from another place than the stream's policy does shows its values, so it needs the stream's %s grant. See `shredlog grant`."
              .formatted(Words.of(grant)));
    }
  }

  private CompletableFuture<SurveyPage> forward(SurveyRequest request) {

    StreamInfo stream = StreamInfo.require(node.metadata().image(), request.stream());
    if (request.partition() < 0 || request.partition() >= stream.partitions()) {
      throw Refusal.notFound("The stream has partitions 0 to " + (stream.partitions() - 1) + ".");
    }
    return node.leaders()
        .call(
            stream.group(request.partition()),
            SURVEY,
            request,
            Duration.ofSeconds(12),
            Duration.ofSeconds(25));
  }

  private final class Reading {
    private final long startedAtNanos = node.env().clock().nanos();
    private final EventPage page = new EventPage();
    private final SurveyRequest request;
    private final Partition partition;
    private final PartitionState state;
    private final Surveyor surveyor;
    private final int partitionCount;
    private long next;

    Reading(SurveyRequest request) {
      this.request = request;
      this.partition =
          partitions
              .find(new PartitionId(request.stream(), request.partition()))
              .filter(Partition::speaksForLog)
              .orElseThrow(() -> Refusal.notLeader(null));
      this.state = partition.state();
      this.partitionCount =
          StreamInfo.require(node.metadata().image(), request.stream()).partitions();
      this.next = Math.max(request.offset(), state.startOffset());
      this.surveyor =
          new Surveyor(
              keys.hasher(),
              request.policy() == null ? null : Policy.parse(request.policy()),
              request.typePaths(),
              schemas,
              partition::assignedTo);
    }

    CompletableFuture<SurveyPage> step() {
      long end = Math.min(state.stableEnd(), request.endOffset());
      if (end <= next
          || (next > request.offset()
              && node.env().clock().nanos() - startedAtNanos > PAGE_NANOS)) {
        return CompletableFuture.completedFuture(
            new SurveyPage(
                surveyor.survey(),
                next,
                state.startOffset(),
                state.stableEnd(),
                partitionCount,
                true));
      }
      var view = new View(state.oldestGeneration(), true, true).masking(View.Masking.BUT_FINDINGS);
      return partition
          .readInto(page, view, next, end, READ_BYTES)
          .thenComposeAsync(_ -> take(), workers);
    }

    private CompletableFuture<SurveyPage> take() {
      Form form = state.policies().isEmpty() ? Form.PRODUCED : Form.MASKED;
      surveyor.read(page.events(), form, request.partition());
      next = page.endOffset();
      return step();
    }
  }
}
