package io.shredlog.policytools.check;

import io.shredlog.env.Words;
import io.shredlog.policytools.check.CheckReport.EntityReport;
import io.shredlog.policytools.check.CheckReport.Fate;
import io.shredlog.policytools.check.CheckReport.FieldReport;
import io.shredlog.policytools.evidence.Field;
import io.shredlog.policytools.evidence.Field.Step;
import io.shredlog.policytools.evidence.Signs;
import io.shredlog.policytools.survey.FieldSummary;
import io.shredlog.policytools.survey.Survey.Sample;
import io.shredlog.policytools.survey.Trait;
import io.shredlog.sealing.policy.CompiledPolicy;
import io.shredlog.sealing.policy.Entity;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.policy.Place;
import io.shredlog.sealing.policy.Rule;
import java.util.ArrayList;
import java.util.List;

/**
 * Follows one entity's rules down the fields that its events have. Where the sealer's own plans did
 * something else with a field's values, that is what it reports.
 */
final class EntityCheck {
  /** A few of these in a field matter. Names are too easily imitated, so most must be. */
  private static final List<Trait> TELLING = List.of(Trait.EMAIL, Trait.PHONE, Trait.IP_ADDRESS);

  private final Entity entity;
  private final Sample sample;
  private final List<String> typePaths;
  private final List<Field> parts;
  private final OwnerCheck owners;
  private final List<FieldReport> fields = new ArrayList<>();
  private final List<String> unused = new ArrayList<>();

  EntityCheck(Role.Origin origin, Entity entity, CompiledPolicy policy, Sample sample) {
    this.entity = entity;
    this.sample = sample;
    this.typePaths = policy.typePaths().stream().map(FieldPath::toString).toList();
    this.parts = Field.partsOf(sample);
    this.owners = new OwnerCheck(origin, entity, parts, sample.rows());
  }

  EntityReport report(long drifted) {
    for (Field part : parts) {
      switch (part.step()) {
        case KEY -> visit(part, entity.key());
        case HEADER -> visit(part, entity.headers().place(part.name()));
        default -> visit(part, entity.value());
      }
    }
    return new EntityReport(
        entity.name(), true, sample.events(), drifted, fields, unused, owners.crowds());
  }

  /** Its people, with what they own once it has made its report. */
  List<Role> roles() {
    return owners.roles();
  }

  private void visit(Field field, Place place) {
    Rule rule = typePaths.contains(field.toString()) ? Rule.CLEAR : place.value();
    if (field.step() == Step.KEY && entity.keyIsJson() && field.shape().inside() != null) {
      scalars(field, rule);
      visit(field.children().getFirst(), place);
      return;
    }
    Place.Children children = place.keepsContainer() ? place.children() : null;
    Place inside = place.keepsString() ? place.inside() : null;
    if (children == null && inside == null) {
      boolean object = place.scalarsOnly() && field.shape().count(Trait.OBJECT) > 0;
      whole(field, object ? Rule.UNDECLARED : rule);
      return;
    }
    scalars(field, rule);
    for (Field child : field.children()) {
      if (child.step() == Step.INSIDE && inside != null) {
        visit(child, inside);
      } else if (child.step() == Step.INSIDE || children == null) {
        whole(child, child.step() == Step.INSIDE ? rule : place.below());
      } else if (child.step() == Step.NAMES) {
        whole(child, children.other().name());
      } else {
        visit(child, child.step() == Step.EACH ? children.other() : children.place(child.name()));
      }
    }
    if (children != null && field.shape().dataNames() == null) {
      children.named().names().stream()
          .filter(name -> field.member(name).isEmpty())
          .forEach(name -> unused.add(FieldPath.member(field.toString(), name)));
    }
  }

  private void scalars(Field field, Rule rule) {
    if (field.shape().scalars() > 0) {
      add(field, rule, field.shape().scalars(), List.of(field));
    }
  }

  private void whole(Field field, Rule rule) {
    FieldSummary shape = field.shape();
    long values = shape.count(Trait.SEEN) - shape.count(Trait.NULL);
    if (values > 0
        || (rule.isUndeclared() && field.parent() != null && shape.count(Trait.SEEN) > 0)) {
      add(field, rule, values, field.withDescendants().toList());
    }
    if (rule.isClear()) {
      field
          .withDescendants()
          .skip(1)
          .filter(inner -> !looksLike(inner).isEmpty())
          .forEach(inner -> add(inner, Rule.CLEAR, inner.shape().scalars(), List.of()));
    }
  }

  private void add(Field field, Rule rule, long values, List<Field> covered) {
    // A value that is undeclared and left out of its Protobuf message is no hole.
    Trait otherwise = rule.isClear() ? Trait.IN_A_HOLE : Trait.LEFT_CLEAR;
    List<Field> exceptions =
        rule.isUndeclared()
            ? List.of()
            : covered.stream().filter(each -> each.shape().count(otherwise) > 0).toList();
    long excepted = exceptions.contains(field) ? field.shape().count(otherwise) : 0;
    if (excepted == 0 || excepted < values) {
      report(field, rule, values - excepted, covered);
    }
    for (Field each : exceptions) {
      report(
          each,
          rule.isClear() ? Rule.UNDECLARED : Rule.CLEAR,
          each.shape().count(otherwise),
          List.of());
    }
  }

  private void report(Field field, Rule rule, long values, List<Field> covered) {
    FieldSummary shape = field.shape();
    Fate fate = rule.isClear() ? Fate.CLEAR : rule.isUndeclared() ? Fate.UNDECLARED : Fate.SEALED;
    boolean sealed = fate == Fate.SEALED;
    fields.add(
        new FieldReport(
            field.step() == Step.VALUE && !entity.json() ? "value" : field.toString(),
            fate,
            sealed ? entity.roles().get(rule.role()).owner() : null,
            values,
            shape.count(Trait.BYTES),
            fate != Fate.CLEAR && covered.size() > 1,
            fate != Fate.CLEAR && shape.count(Trait.REQUIRED) > 0,
            fate == Fate.CLEAR ? looksLike(field) : List.of(),
            sealed ? owners.check(rule.role(), covered).orElse(null) : null));
  }

  private static List<String> looksLike(Field field) {
    FieldSummary shape = field.shape();
    var traits = new ArrayList<>(TELLING.stream().filter(trait -> shape.count(trait) > 0).toList());
    if (shape.mostly(Trait.NAME) && Signs.hasPersonalValues(field)) {
      traits.add(Trait.NAME);
    }
    if (Signs.isUnreadable(field)
        || (field.step() == Step.VALUE && shape.count(Trait.BINARY) > 0)) {
      traits.add(Trait.ENCODED);
    }
    return traits.stream().map(Words::of).toList();
  }
}
