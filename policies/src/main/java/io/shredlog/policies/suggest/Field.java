package io.shredlog.policies.suggest;

import io.shredlog.policies.survey.Shape;
import io.shredlog.policies.survey.Survey.Sample;
import io.shredlog.policies.survey.Trait;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.policy.FieldPath.Area;
import io.shredlog.sealing.policy.FieldPath.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A place in an entity's events, with what the survey saw there and what its name suggests. */
record Field(FieldPath path, Shape shape, @Nullable Field parent) {
  static Field key(Sample sample) {
    return new Field(FieldPath.parse("key"), sample.key(), null);
  }

  static Field root(Sample sample) {
    return new Field(FieldPath.parse("$"), sample.value(), null);
  }

  static List<Field> headers(Sample sample) {
    return sample.headers().members().entrySet().stream()
        .map(
            header ->
                new Field(FieldPath.parse("header:" + header.getKey()), header.getValue(), null))
        .toList();
  }

  /** The members and elements, and for a map its names. */
  List<Field> children() {
    var children = new ArrayList<Field>();
    shape.members().forEach((name, member) -> children.add(child(new Step(name), false, member)));
    Shape names = shape.dataNames();
    Shape each = shape.each();
    if (names != null) {
      children.add(child(Step.ANY, true, names));
    }
    if (each != null) {
      children.add(child(Step.ANY, false, each));
    }
    return children;
  }

  private Field child(Step step, boolean ownName, Shape seen) {
    List<Step> steps = Stream.concat(path.steps().stream(), Stream.of(step)).toList();
    return new Field(new FieldPath(Area.JSON, steps, ownName), seen, this);
  }

  Stream<Field> withDescendants() {
    return Stream.concat(Stream.of(this), children().stream().flatMap(Field::withDescendants));
  }

  /** Whether the other field is this one or lies inside it. */
  boolean contains(Field other) {
    List<Step> steps = other.path.steps();
    return path.area() == other.path.area()
        && (!path.ownName() || other.path.ownName())
        && steps.size() >= path.steps().size()
        && steps.subList(0, path.steps().size()).equals(path.steps());
  }

  /** Whether some place in an event could be both fields. */
  boolean overlaps(Field other) {
    List<Step> ours = path.steps();
    List<Step> theirs = other.path.steps();
    return path.area() == other.path.area()
        && path.ownName() == other.path.ownName()
        && ours.size() == theirs.size()
        && IntStream.range(0, ours.size())
            .allMatch(
                i ->
                    ours.get(i).isAny()
                        || theirs.get(i).isAny()
                        || ours.get(i).equals(theirs.get(i)));
  }

  /** The words of the nearest name. An element goes by its list's. */
  List<String> words() {
    return path.steps().reversed().stream()
        .flatMap(step -> Stream.ofNullable(step.name()))
        .findFirst()
        .map(Words::split)
        .orElse(List.of());
  }

  /** The words of the whole path, with a star for each wildcard. */
  List<String> allWords() {
    return path.steps().stream()
        .flatMap(step -> step.name() == null ? Stream.of("*") : Words.split(step.name()).stream())
        .toList();
  }

  long wildcards() {
    return path.steps().stream().filter(Step::isAny).count();
  }

  boolean isScalar() {
    return shape.scalars() > 0 && shape.containers() == 0 && shape.count(Trait.BOOLEAN) == 0;
  }

  /** Whether every value is a made-up id, which says nothing of its person. */
  boolean isOpaque() {
    return !hasPersonalValues() && 10 * shape.count(Trait.OPAQUE) >= 8 * shape.scalars();
  }

  boolean hasPersonalValues() {
    return shape.count(Trait.EMAIL)
            + shape.count(Trait.PHONE)
            + shape.count(Trait.IP_ADDRESS)
            + shape.count(Trait.NAME)
        > 0;
  }

  boolean soundsPersonal() {
    return Words.anyIn(words(), Words.PERSONAL);
  }

  /** Whether there is good reason to leave it clear. Where nobody is named, less is needed. */
  boolean isHarmless(boolean besidePeople) {
    if (hasPersonalValues()
        || soundsPersonal()
        || shape.count(Trait.PROSE) > 0
        || shape.containers() > 0) {
      return false;
    }
    String last = words().isEmpty() ? "" : words().getLast();
    boolean noText = shape.count(Trait.STRING) == 0 || isOpaque();
    return !besidePeople
        || Words.CODES.contains(last)
        || Words.ID.contains(last)
        || (Words.TIMES.contains(last) && (noText || shape.mostly(Trait.TIME)))
        || (Words.anyIn(words(), Words.MEASURES) && noText && shape.scalars() > 0);
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
