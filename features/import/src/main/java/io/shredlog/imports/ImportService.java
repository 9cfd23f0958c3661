package io.shredlog.imports;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.health.LogDuty;
import io.shredlog.env.Loop;
import io.shredlog.env.Timer;
import io.shredlog.imports.admin.ImportAdmin;
import io.shredlog.imports.admin.TopicTaker;
import io.shredlog.imports.restore.DrillDoubts;
import io.shredlog.imports.work.CopyPace;
import io.shredlog.imports.work.ImportWork;
import io.shredlog.kafka.KafkaService;
import io.shredlog.kafka.events.FetchApi;
import io.shredlog.kafka.groups.CommittedOffsets;
import io.shredlog.kafka.groups.GroupGate;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.SourceStarts;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs this node's part of every import, as the metadata says. */
public final class ImportService implements KafkaService.Imports {
  private static final Duration CLAIM_LIFE = Duration.ofMinutes(1);

  private final NodeContext node;
  private final Keys keys;
  private final Partitions partitions;
  private final CommittedOffsets book;
  private final Credentials credentials;
  private final Loop loop;
  private final Map<Import.Link, ImportWork> running = new ConcurrentHashMap<>();
  private final ConcurrentMap<String, CopyPace.Debt> debts = new ConcurrentHashMap<>();
  private final Positions positions;
  private final SourceEnds ends;
  private final Timer watch;
  private final Timer stranded;
  private List<Long> reconciledAt = List.of();
  private boolean closed;

  /** Starts serving {@link ImportRoutes}, and resumes the imports that are under way. */
  public ImportService(NodeContext node, Keys keys, Partitions partitions, CommittedOffsets book) {
    this.node = node;
    this.keys = keys;
    this.partitions = partitions;
    this.book = book;
    this.credentials = new Credentials(node);
    this.loop = node.env().threads().sharedLoop();
    this.positions = new Positions(node, partitions.bounds(), book, loop, this::workOn);
    this.ends =
        new SourceEnds(
            node.metadata(),
            partitions,
            loop,
            row -> Optional.ofNullable(workOn(row)).flatMap(ImportWork::source));
    node.streams().findMirrorsBy(Import::originOf);
    ImportAdmin.serve(node, positions);
    watch = node.metadata().watch(loop, _ -> reconcile());
    stranded = new StrandedGroups(node, partitions.bounds(), book, loop).start();
    LogDuty.start(node, loop, () -> loop.every(Duration.ofSeconds(1), this::oversee));
    LogDuty.start(node, loop, () -> TopicTaker.start(node));
  }

  @Override
  public GroupGate.Voucher voucher() {
    return positions;
  }

  @Override
  public FetchApi.Sources sources() {
    return ends;
  }

  private @Nullable ImportWork workOn(Import row) {
    // The watch may not have run yet for an import that has just begun.
    reconcile();
    return row.streamId() == null || row.stoppedForGood() ? null : running.get(row.link());
  }

  private synchronized void reconcile() {
    Image image = node.metadata().image();
    List<Long> versions = List.of(image.versionOf(Import.TABLE), image.versionOf(StreamInfo.TABLE));
    if (closed || versions.equals(reconciledAt)) {
      return;
    }
    reconciledAt = versions;
    Map<Import.Link, List<Import>> wanted =
        Import.byLink(Import.started(image).stream().filter(row -> !row.stoppedForGood()).toList());
    Map.copyOf(running)
        .forEach(
            (link, work) -> {
              if (!wanted.containsKey(link)) {
                running.remove(link);
                work.end();
              }
            });
    wanted.forEach(
        (link, rows) ->
            running
                .computeIfAbsent(
                    link, _ -> new ImportWork(node, keys, partitions, book, debts, rows))
                .follow(rows));
  }

  /** Keeps stopped imports' alarms up, and forgets the rows of finished ones. */
  private void oversee() {
    Image image = node.metadata().image();
    var byEnd =
        image.all(Import.TABLE).stream()
            .collect(Collectors.partitioningBy(row -> finished(image, row)));
    // Their advice can't be taken until the takeover has finished.
    List<Import> advised =
        node.streams().restoreGuard().isDrill(image)
            ? List.of()
            : byEnd.getOrDefault(false, List.of());
    Stream.concat(advised.stream().flatMap(row -> row.alarms().stream()), DrillDoubts.alarms(image))
        .forEach(alarm -> node.alarms().raise(alarm, Duration.ofSeconds(5)));
    List<Import> rows = byEnd.getOrDefault(true, List.of());
    List<ImportJob> jobs =
        image.all(ImportJob.TABLE).stream().filter(job -> job.isOver(image)).toList();
    if (!rows.isEmpty() || !jobs.isEmpty()) {
      Consumer<MetadataEdit> forget =
          tx -> {
            rows.forEach(row -> forget(tx, row));
            Sighting.forgetNeedless(tx);
            jobs.stream()
                .filter(
                    job -> job.equals(tx.get(ImportJob.TABLE, job.clusterId())) && job.isOver(tx))
                .forEach(job -> job.forget(tx));
          };
      node.alarms()
          .watch(
              "forget the finished imports",
              credentials.destroy(rows, jobs).thenCompose(_ -> node.metadata().update(forget)));
    }
  }

  private void forget(MetadataEdit tx, Import row) {
    if (row.equals(tx.get(Import.TABLE, row.stream())) && finished(tx, row)) {
      Import.remove(tx, row.stream());
      SourceStarts.remove(tx, String.valueOf(row.streamId()));
      MovedGroups.forget(tx, String.valueOf(row.streamId()));
      KeyLosses.forget(tx, row);

      tx.unchecked()
          .withPrefix(CheckProgress.TABLE, row.streamId() + "/")
          .forEach(checked -> CheckProgress.remove(tx, checked.key()));
    }
  }

  private boolean finished(Rows rows, Import row) {
    if (Import.of(rows, row.stream()) == null) {
      long ageMillis = node.time().bestGuess() - row.claimedAtMillis();
      return row.streamId() != null || ageMillis > CLAIM_LIFE.toMillis();
    }
    if (row.finalOffsets() == null) {
      return false;
    }
    PlaintextCopy source = rows.get(PlaintextCopy.TABLE, row.copyId());
    return source == null || source.writtenOff() != null;
  }

  @Override
  public synchronized void close() {
    closed = true;
    watch.cancel();
    stranded.cancel();
    running.values().forEach(ImportWork::end);
  }
}
