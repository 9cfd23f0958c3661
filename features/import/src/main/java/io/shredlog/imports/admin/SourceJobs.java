package io.shredlog.imports.admin;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportJob;
import io.shredlog.imports.Orders;
import io.shredlog.imports.Sighting;
import io.shredlog.imports.source.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that a command's source has already. A cluster id doesn't tell sources apart, since all
 * that are made from one image have the same. Topics' ids do.
 *
 * @param own the one that the command's address and login can serve whole, if any
 * @param others those that keep their own
 */
record SourceJobs(@Nullable ImportJob own, List<ImportJob> others) {
  /** What an address and login show of an import's topic. */
  private enum Shown {
    READABLE,
    UNREADABLE,
    HIDDEN,
    ABSENT
  }

  /** It blocks. {@code hasThisLink} says whether a job has just the command's address and login. */
  static SourceJobs find(
      Rows rows, List<ImportJob> namesakes, Source source, Predicate<ImportJob> hasThisLink) {
    ImportJob own = namesakes.stream().filter(hasThisLink).findFirst().orElse(null);
    var others = new ArrayList<ImportJob>();
    for (ImportJob job : namesakes) {
      if (job.equals(own)) {
        continue;
      }
      Map<Import, Shown> shown = look(source, job.imports(rows).toList());
      List<Import> there =
          shown.keySet().stream()
              .filter(row -> shown.get(row) == Shown.READABLE || shown.get(row) == Shown.UNREADABLE)
              .toList();
      // Only then does a topic's absence mean that it was deleted.
      boolean sameCluster =
          job.servers().equals(source.servers())
              || there.stream().anyMatch(row -> Sighting.of(rows, row).isPresent())
              || (shown.isEmpty() && source.catalog().topics().keySet().containsAll(job.due(rows)));
      Set<Shown> harmless =
          sameCluster ? Set.of(Shown.READABLE, Shown.ABSENT) : Set.of(Shown.READABLE);
      if (sameCluster || !there.isEmpty()) {
        if (own == null && harmless.containsAll(shown.values())) {
          own = job;
        } else {
          others.add(job);
        }
      }
    }
    return new SourceJobs(own, others);
  }

  private static Map<Import, Shown> look(Source source, List<Import> imports) {
    var topics = source.describeWithRights(Import.topicsOf(imports).keySet());
    return imports.stream()
        .collect(
            Collectors.toMap(row -> row, row -> judge(source, row, topics.apply(row.topic()))));
  }

  private static Shown judge(Source source, Import row, KafkaFuture<TopicDescription> answer) {
    if (source.isDenied(answer)) {
      return Shown.HIDDEN;
    }
    if (source.failsWith(answer, UnknownTopicOrPartitionException.class)
        || !row.isOf(source.await(answer))) {
      return Shown.ABSENT;
    }
    Set<AclOperation> rights = source.await(answer).authorizedOperations();
    return rights == null || rights.contains(AclOperation.READ) ? Shown.READABLE : Shown.UNREADABLE;
  }

  /** Its own first. */
  Stream<ImportJob> all() {
    return Stream.concat(Stream.ofNullable(own), others.stream());
  }

  /**
   * What earlier commands have asked for, as far as it concerns the job of one with these patterns.
   */
  Orders wishes(NamePatterns patterns) {
    return Stream.concat(
            others.stream().map(job -> job.wishes().within(patterns)),
            Stream.ofNullable(own).map(ImportJob::wishes))
        .reduce(new Orders(List.of()), Orders::then);
  }
}
