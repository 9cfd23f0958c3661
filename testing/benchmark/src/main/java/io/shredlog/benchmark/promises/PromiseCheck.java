package io.shredlog.benchmark.promises;

import io.shredlog.benchmark.check.Rule;
import io.shredlog.benchmark.job.Gates;
import io.shredlog.benchmark.job.Quayside;
import io.shredlog.benchmark.job.Report;
import io.shredlog.benchmark.operator.RunFailed;
import io.shredlog.benchmark.operator.Site;
import io.shredlog.benchmark.operator.Time;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Holds everything that clients get back during an ordeal against the promises. */
public final class PromiseCheck {
  /** A whole migration under load, with faults. */
  public interface Ordeal {
    void run();

    /** The rules that it didn't put to the test. */
    Set<Rule> untested();

    /** Adds its own figures. */
    void describe(Report report);
  }

  private PromiseCheck() {}

  public static Report run(Quayside quayside, Ordeal ordeal) {
    Site site = quayside.site();
    long started = Time.now();
    int sharedEvents = 0;
    int revocations = 0;
    int keptByHolds = 0;
    List<String> spelt = List.of();
    List<String> addressees = List.of();
    int trimsDone = 0;
    int rareEvents = 0;
    List<String> petitioners = List.of();
    int petitionsRefused = 0;
    var claims = new SentOnce.Counts(0, 0);
    var checked = EnumSet.allOf(Rule.class);
    try (var parcels = new Parcels(site, quayside.truth(), Parcel.POLICY);
        var trims = new Trims(site, quayside.truth(), "visitor");
        var rare = new RareType(site, quayside.truth(), List.of("recall"));
        var shared = new SharedPartition(site, quayside.truth());
        var spellings = new Spellings(site, quayside.truth(), "ignore-case");
        var sentOnce = new SentOnce(site, quayside.truth());
        var held = new HeldEvents(site, quayside.truth());
        var petitions = new Petitions(site, quayside.truth(), site.profile().adminUrls());
        var staff = new Turnover(site, quayside.truth())) {
      ordeal.run();
      petitions.stop();
      claims = sentOnce.finishAndCheck();
      keptByHolds = held.finishAndCheck();
      revocations = staff.finish();
      spelt = spellings.finishAndCheck();
      addressees = parcels.finishAndCheck();
      trimsDone = trims.finishAndCheck();
      rareEvents = rare.finish();
      sharedEvents = shared.finishAndCheck();
      quayside.finishAndCheck();
      petitioners = petitions.finishAndCheck();
      petitionsRefused = petitions.refusals();
      ErasureTopic.check(
          site, quayside, Stream.of(spelt, addressees, petitioners).flatMap(List::stream).toList());
      checked.removeAll(ordeal.untested());
      if (rareEvents == 0) {
        checked.remove(Rule.RARE_TYPE_DELIVERED);
      }
      if (revocations == 0) {
        checked.remove(Rule.REVOKED_GET_NOTHING);
      }
    } catch (RunFailed stuck) {
      quayside.violations().add(Rule.RECOVERS, String.valueOf(stuck.getMessage()));
      // A run that was cut short has shown no rule to hold.
      checked.clear();
    }
    var report =
        new Report(Gates.of(quayside.violations(), List.copyOf(checked)))
            .with("events", quayside.truth().traffic().historyEvents())
            .with("seconds", Time.secondsSince(started));
    ordeal.describe(report);
    return report
        .with("records_checked", quayside.recordsDelivered())
        .with("shared_partition_events", sharedEvents)
        .with("people_erased", quayside.truth().erasures().everyoneRequested().length)
        .with("reads_straight_after_erasure", quayside.eraser().probes())
        .with("spellings_erased", spelt.size())
        .with("addressees_erased", addressees.size())
        .with("trims", trimsDone)
        .with("events_of_a_rare_type", rareEvents)
        .with("sent_once_acknowledged", claims.acknowledged())
        .with("sent_once_refused", claims.refused())
        .with("petitions_erased", petitioners.size())
        .with("petitions_refused", petitionsRefused)
        .with("events_kept_by_holds", keptByHolds)
        .with("revocations", revocations)
        .with("tls", site.profile().secure())
        .with("seed", quayside.truth().traffic().seed());
  }
}
