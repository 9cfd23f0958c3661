package io.shredlog.policytools.check;

import io.shredlog.policytools.check.CheckReport.EntityReport;
import io.shredlog.policytools.survey.Survey;
import io.shredlog.policytools.survey.Survey.FindingCount;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.policy.CompiledPolicy;
import io.shredlog.sealing.policy.Entity;
import java.util.ArrayList;
import java.util.List;

/** Lays a policy over a survey that was made with it, and says what becomes of each field. */
public final class PolicyChecker {
  private PolicyChecker() {}

  public static CheckReport check(Policy policy, Survey survey) {
    return check(policy, survey, List.of());
  }

  /** An erasure spans the cluster, so it matters too what other streams call the same people. */
  public static CheckReport check(Policy policy, Survey survey, List<StreamPeople> others) {
    return check("", policy, survey, others, new ArrayList<>());
  }

  public static StreamPeople peopleOf(String stream, Policy policy, Survey survey) {
    var roles = new ArrayList<Role>();
    check(stream, policy, survey, List.of(), roles);
    return new StreamPeople(roles);
  }

  private static CheckReport check(
      String stream, Policy policy, Survey survey, List<StreamPeople> others, List<Role> roles) {
    var origin = new Role.Origin(stream, policy.ignoresCase(), policy.links());
    CompiledPolicy compiled = policy.compiled();
    var misread = new ArrayList<CheckReport.MisreadKeys>();
    var entities = new ArrayList<EntityReport>();
    survey
        .types()
        .forEach(
            (type, sample) -> {
              Entity entity =
                  type.equals(Policy.NO_VALUE) ? compiled.noValue() : compiled.byName().get(type);
              if (entity == null) {
                entities.add(EntityReport.bare(type, false, sample.events()));
                return;
              }
              KeyCheck.of(entity, compiled, sample.key()).ifPresent(misread::add);
              var check = new EntityCheck(origin, entity, compiled, sample);
              entities.add(check.report(survey.drifted().getOrDefault(type, 0L)));
              roles.addAll(check.roles());
            });
    compiled.declared().stream()
        .filter(entity -> !survey.types().containsKey(entity.name()))
        .forEach(entity -> entities.add(EntityReport.bare(entity.name(), true, 0)));
    long events = survey.events();
    long unattributed = survey.findings().values().stream().mapToLong(FindingCount::events).sum();
    long drifted = survey.drifted().values().stream().mapToLong(Long::longValue).sum();
    double coverage =
        events == 0 ? 1 : (double) Math.max(0, events - unattributed - drifted) / events;
    return new CheckReport(
        events,
        unattributed,
        drifted,
        coverage,
        policy.quarantines(),
        policy.quarantinesLive(),
        policy.unsure(),
        entities,
        List.copyOf(survey.findings().values()),
        List.copyOf(survey.unknownSchemas()),
        misread,
        IdCheck.of(roles, others));
  }
}
