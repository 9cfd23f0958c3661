package io.shredlog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.access.QuotaRoutes;
import io.shredlog.cluster.access.UserAdmin;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.admin.ApiMappers;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;

/** Calls the admin routes that change something. */
final class Trials {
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
          Map.entry("migrate/accept-loss", VISITS),
          Map.entry("migrate/resume", VISITS),
          Map.entry("migrate/resume-matching", ALL),
          Map.entry("migrate/pause", VISITS),
          Map.entry("migrate/pause-matching", ALL),
          Map.entry(
              "quarantine/assign", "{'stream':'visits','partition':0,'offset':0,'ids':['ben']}"),
          Map.entry("schema/add", "{'id':1,'type':'json','schema':'{}'}"),
          Map.entry(
              "schema/load", "{'from':'tried','schemas':[{'id':2,'type':'json','schema':'{}'}]}"),
          Map.entry("user/add", "{'user':'billing'}"),
          Map.entry("grant", "{'user':'billing','grants':['admin']}"),
          Map.entry("quota/set", "{'user':'admin','produce_bytes_per_second':1000000}"),
          Map.entry("user/reset", "{'user':'billing'}"),
          Map.entry("revoke", "{'user':'billing','grants':['erase']}"),
          Map.entry("user/remove", "{'user':'nobody'}"),
          Map.entry("purpose/set", "{'name':'tax','keep_for':'10d','basis':'law'}"),
          Map.entry("hold/add", "{'ids':['ada'],'ref':'TRIED'}"),
          Map.entry("hold/release", "{'ids':['ben'],'ref':'CASE-1'}"),
          Map.entry("erase", "{'ids':['ada']}"),
          Map.entry("person/readmit", "{'ids':['ada'],'ref':'TRIED'}"),
          Map.entry("stream/delete", "{'name':'prices','override_holds':true}"));

  /**
   * These are about machines or backups, or are the restore's own. DrillTest has the offsets, and a
   * drill has no transactions.
   */
  private static final Pattern NOT_TRIED =
      Pattern.compile(
          "(backup|cluster|copy|keeper|key-shard|node|offsets|partition|restore|transaction)/.*");

  private Trials() {}

  /** Adds the routes that only a secure cluster has. */
  static Site withUsers(Site site) {
    NodeContext node = site.node();
    QuotaRoutes.serve(node.admin(), node.metadata(), true);
    UserAdmin.serve(node.admin(), node, _ -> Futures.done());
    return site;
  }

  /** Tries about half of them, in any order. */
  static void trySome(Site site, Random random) {
    var order = new ArrayList<>(TRIALS);
    Collections.shuffle(order, random);
    order
        .subList(0, order.size() / 2)
        .forEach(
            trial -> attempt(site, site.node().admin().find(trial.getKey()), trial.getValue()));
  }

  static void tryEverything(Site site) {
    AdminApi admin = site.node().admin();
    assertThat(
            admin.routes().stream()
                .filter(Route::changes)
                .map(Route::path)
                .filter(NOT_TRIED.asMatchPredicate().negate()))
        .as("each changing route has a trial")
        .isSubsetOf(TRIALS.stream().map(Map.Entry::getKey).toList());
    TRIALS.forEach(trial -> attempt(site, admin.find(trial.getKey()), trial.getValue()));
  }

  private static <Q> void attempt(Site site, Route<Q, ?> route, String json) {
    String policy =
        ApiMappers.JSON.writeValueAsString(Site.POLICY + "  ping: {clear: [key, $.type]}\n");
    Q request =
        ApiMappers.JSON.readValue(
            json.replace('\'', '"').replace("POLICY", policy), route.request());
    try {
      site.call(route, request);
    } catch (Refusal _) {
      // A refusal is one way to leave no trace.
    }
  }
}
