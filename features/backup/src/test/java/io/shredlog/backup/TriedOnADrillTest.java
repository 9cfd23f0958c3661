package io.shredlog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.PurposeNames;
import io.shredlog.cluster.Recipients;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamRule;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.admin.ApiMappers;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.RuleRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.ScheduledRun;
import io.shredlog.schemas.StoredSchema;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever is tried on a drill, its takeover ends as that of an untouched one does. */
class TriedOnADrillTest {
  private static final String VISITS = "{'stream':'visits'}";
  private static final String ALL = "{'match':['*']}";
  private static final String WITH_POLICY = "{'stream':'prices','policy':POLICY}";

  /** A request for each changing route, in the order in which they are tried. */
  private static final List<Map.Entry<String, String>> TRIALS =
      List.of(
          Map.entry("stream/rule/add", "{'pattern':'cdc.public.*','contents':'no-personal-data'}"),
          Map.entry("stream/rule/remove", "{'pattern':'cdc.*'}"),
          Map.entry(
              "stream/create", "{'name':'tried','partitions':1,'contents':'no-personal-data'}"),
          Map.entry("stream/alter", "{'name':'prices','override_holds':true}"),
          Map.entry("stream/alter", "{'name':'prices','partitions':3,'retention_millis':1}"),
          Map.entry("stream/classify", "{'name':'prices','contents':'no-personal-data'}"),
          Map.entry("stream/compact", VISITS),
          Map.entry("stream/trim", "{'stream':'visits','partition':0,'offset':1}"),
          Map.entry("consumer/set", "{'name':'archive','stream':'visits','reads':'open'}"),
          Map.entry(
              "consumer/apply",
              "{'consumers':[{'name':'tried','stream':'visits','reads':'open'}]}"),
          Map.entry("consumer/remove", "{'name':'reader','stream':'visits'}"),
          Map.entry("consumer/purged", "{'name':'reader'}"),
          Map.entry("migrate/readers", WITH_POLICY),
          Map.entry("restore/mask", WITH_POLICY),
          Map.entry("policy/apply", "{'stream':'visits','policy':POLICY}"),
          Map.entry("migrate/writers", VISITS),
          Map.entry("migrate/backfill", VISITS),
          Map.entry("migrate/cutover", "{'stream':'visits','all':true}"),
          Map.entry("migrate/retire", VISITS),
          Map.entry("migrate/rollback", VISITS),
          Map.entry("migrate/run-matching", "{'match':['prices'],'policies':{'prices':POLICY}}"),
          Map.entry("migrate/resume", VISITS),
          Map.entry("migrate/resume-matching", ALL),
          Map.entry("migrate/pause", VISITS),
          Map.entry("migrate/pause-matching", ALL),
          Map.entry(
              "quarantine/assign", "{'stream':'visits','partition':0,'offset':0,'ids':['ben']}"),
          Map.entry("schema/add", "{'id':1,'type':'json','schema':'{}'}"),
          Map.entry(
              "schema/load", "{'from':'tried','schemas':[{'id':2,'type':'json','schema':'{}'}]}"),
          Map.entry("purpose/set", "{'name':'tax','keep_for':'10d','basis':'law'}"),
          Map.entry("hold/add", "{'ids':['ada'],'ref':'TRIED'}"),
          Map.entry("hold/release", "{'ids':['ben'],'ref':'CASE-1'}"),
          Map.entry("erase", "{'ids':['ada']}"),
          Map.entry("stream/delete", "{'name':'prices','override_holds':true}"));

  /**
   * These are about machines or backups, or are the restore's own. DrillTest has the offsets, and a
   * drill has no transactions.
   */
  private static final Pattern NOT_TRIED =
      Pattern.compile(
          "(backup|cluster|copy|keeper|key-shard|node|offsets|partition|restore|transaction)/.*");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noChangingRouteLeavesATrace(boolean hasLaterPolicy) {
    assertThat(afterTakeover(hasLaterPolicy, TriedOnADrillTest::tryEverything))
        .isEqualTo(afterTakeover(hasLaterPolicy, _ -> {}));
  }

  private static void tryEverything(Site drill) {
    AdminApi admin = drill.node().admin();
    assertThat(
            admin.routes().stream()
                .filter(Route::changes)
                .map(Route::path)
                .filter(NOT_TRIED.asMatchPredicate().negate()))
        .as("each changing route has a trial")
        .isSubsetOf(TRIALS.stream().map(Map.Entry::getKey).toList());
    TRIALS.forEach(trial -> attempt(drill, admin.find(trial.getKey()), trial.getValue()));
  }

  private static <Q> void attempt(Site drill, Route<Q, ?> route, String json) {
    String policy =
        ApiMappers.JSON.writeValueAsString(Site.POLICY + "  ping: {clear: [key, $.type]}\n");
    Q request =
        ApiMappers.JSON.readValue(
            json.replace('\'', '"').replace("POLICY", policy), route.request());
    try {
      drill.call(route, request);
    } catch (Refusal _) {
      // A refusal is one way to leave no trace.
    }
  }

  private static List<Object> afterTakeover(boolean hasLaterPolicy, Consumer<Site> onDrill) {
    var store = new MemoryStore();
    Site owner = Site.owner(1, hasLaterPolicy ? null : Site.POLICY).visit("ada", "ben");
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
    owner.backUp(store);
    if (hasLaterPolicy) {
      owner.migrate(Site.POLICY, Step.READERS, Step.READERS);
    }
    Site heir = owner.attached().restore(store);
    onDrill.accept(heir);
    owner.loseLogNodes();

    Rows rows = heir.restoreAndTakeOver(store).rows();
    return List.of(
        rows.all(StreamInfo.TABLE),
        rows.all(StreamRule.TABLE),
        rows.all(ConsumerInfo.TABLE),
        rows.all(PurposeNames.TABLE),
        rows.all(StoredSchema.TABLE),
        rows.all(ScheduledRun.TABLE),
        rows.all(Migration.TABLE).stream().map(one -> List.of(one.stage(), one.orders())).toList(),
        HoldStamp.isOverridden(rows, StreamInfo.require(rows, "prices").id()),
        Recipients.of(rows).contains("reader"),
        heir.call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(List.of("ada", "ben"))).people(),
        heir.names());
  }
}
