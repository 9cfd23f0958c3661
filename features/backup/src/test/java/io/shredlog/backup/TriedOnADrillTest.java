package io.shredlog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.PurposeNames;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamRule;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.access.Quota;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.RuleRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.ScheduledRun;
import io.shredlog.schemas.StoredSchema;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever is tried on a drill, its takeover ends as that of an untouched one does. */
class TriedOnADrillTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noChangingRouteLeavesATrace(boolean hasLaterPolicy) {
    assertThat(afterTakeover(hasLaterPolicy, Trials::tryEverything))
        .isEqualTo(afterTakeover(hasLaterPolicy, _ -> {}));
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("walk.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theOwnersChangesStandAndSoDoThoseBetweenTwoRunsOfTheTakeover(long seed) {
    var random = new Random(seed);
    var store = new MemoryStore();
    Site owner = Trials.withUsers(owner(seed, Site.POLICY));
    owner.backUp(store);
    Site heir = Trials.withUsers(owner.attached()).restore(store);
    Trials.trySome(heir, random);
    Trials.trySome(owner, random);
    List<String> streams =
        owner.rows().all(StreamInfo.TABLE).stream()
            .map(StreamInfo::name)
            .filter(name -> !name.equals("tried"))
            .toList();
    List<Object> before = lasting(owner, streams);
    owner.loseLogNodes();

    var repository = new Repository(store);
    heir.restoreJob(store).runForTakeover(List.of());
    new TakeoverJob(heir, heir).fence(repository, repository.newest(), null);
    assertThat(lasting(heir, streams)).isEqualTo(before);

    Trials.trySome(heir, random);
    List<Object> between = lasting(heir, streams);
    assertThat(lasting(heir.restoreAndTakeOver(store), streams)).isEqualTo(between);
  }

  private static List<Object> lasting(Site site, List<String> streams) {
    Rows rows = site.rows();
    List<StreamInfo> saved = streams.stream().map(name -> StreamInfo.require(rows, name)).toList();
    var people = new ErasureRoutes.Ids(List.of("ada", "ben"));
    return List.of(
        rows.all(StreamRule.TABLE),
        rows.all(Quota.TABLE),
        rows.all(PurposeNames.TABLE),
        rows.all(StoredSchema.TABLE).stream().map(StoredSchema::name).toList(),
        saved.stream().map(StreamInfo::policy).toList(),
        saved.stream()
            .flatMap(stream -> ConsumerInfo.of(rows, stream).stream())
            .map(consumer -> consumer.movedTo(0))
            .toList(),
        site.call(ErasureRoutes.SHOW, people).people().stream().map(one -> one.held()).toList());
  }

  private static Site owner(long seed, String policy) {
    Site owner = Site.owner(seed, policy).visit("ada", "ben");
    owner.call(
        StreamRoutes.CREATE,
        new Streams.NewStream("prices", 1, StreamInfo.Contents.PLAINTEXT, null, 0, 0));
    owner.call(RuleRoutes.ADD, new RuleRoutes.NewRule("cdc.*", null, null, true, null));
    owner.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration("reader", Site.STREAM, ConsumerInfo.Reads.OPEN, null, null));
    owner.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration(
            "archive", Site.STREAM, ConsumerInfo.Reads.SEALED, null, null));
    owner.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("ben"), "CASE-1"));
    return owner;
  }

  private static List<Object> afterTakeover(boolean hasLaterPolicy, Consumer<Site> onDrill) {
    var store = new MemoryStore();
    Site owner = owner(1, hasLaterPolicy ? null : Site.POLICY);
    owner.backUp(store);
    if (hasLaterPolicy) {
      owner.migrate(Site.POLICY, Step.READERS, Step.READERS);
    }
    Site heir = Trials.withUsers(owner.attached()).restore(store);
    onDrill.accept(heir);
    owner.loseLogNodes();

    Rows rows = heir.restoreAndTakeOver(store).rows();
    return List.of(
        rows.all(StreamInfo.TABLE),
        rows.all(StreamRule.TABLE),
        rows.all(ConsumerInfo.TABLE),
        rows.all(PurposeNames.TABLE),
        rows.all(Quota.TABLE),
        rows.all(User.TABLE).stream().map(User::name).toList(),
        rows.all(StoredSchema.TABLE),
        rows.all(ScheduledRun.TABLE),
        rows.all(Migration.TABLE).stream().map(one -> List.of(one.stage(), one.orders())).toList(),
        HoldStamp.isOverridden(rows, StreamInfo.require(rows, "prices").id()),
        Recipients.of(rows).contains("reader"),
        heir.call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(List.of("ada", "ben"))).people(),
        heir.names());
  }
}
