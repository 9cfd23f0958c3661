package io.shredlog.policytools.suggest;

import io.shredlog.policytools.evidence.Field;
import io.shredlog.policytools.evidence.Field.Step;
import io.shredlog.policytools.survey.Trait;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The fields that CloudEvents, Kafka Connect and Debezium put around an event's own data. */
final class Envelope {
  private static final List<String> CLOUD_EVENT =
      List.of(
          "specversion",
          "id",
          "source",
          "type",
          "time",
          "datacontenttype",
          "dataschema",
          "traceparent",
          "tracestate",
          "sequence");
  private static final List<String> SUBJECTS = List.of("subject", "partitionkey");
  private static final List<String> CHANGE = List.of("op", "ts_ms", "ts_us", "ts_ns");
  private static final List<String> CHANGE_BLOCKS = List.of("source", "transaction");

  private final Set<Field> own = new HashSet<>();
  private final Set<Field> blocks = new HashSet<>();
  private final Set<Field> subjects = new HashSet<>();
  private final Set<Field> images = new HashSet<>();

  Envelope(List<Field> fields) {
    List<Field> headers = fields.stream().filter(field -> field.step() == Step.HEADER).toList();
    named(headers, "", List.of("content-type", "traceparent", "tracestate")).forEach(own::add);
    headers.stream().filter(header -> header.name().startsWith("__debezium.")).forEach(own::add);
    findCloudEvent(headers, "ce_");
    for (Field field : fields) {
      if (field.pathWords().isEmpty()) {
        findCloudEvent(field.children(), "");
        findConnect(field);
        findChange(field);
      }
    }
  }

  private void findCloudEvent(List<Field> attributes, String prefix) {
    if (named(attributes, prefix, List.of("specversion")).findAny().isPresent()) {
      named(attributes, prefix, CLOUD_EVENT).forEach(own::add);
      named(attributes, prefix, SUBJECTS).forEach(subjects::add);
      attributes.stream()
          .filter(attribute -> attribute.name().startsWith(prefix + "iodebezium"))
          .forEach(own::add);
    }
  }

  private void findConnect(Field document) {
    if (document.member("payload").isPresent()) {
      document
          .member("schema")
          .filter(schema -> schema.member("type").isPresent() || schema.children().isEmpty())
          .ifPresent(blocks::add);
    }
  }

  private void findChange(Field object) {
    if (isChange(object)) {
      named(object.children(), "", CHANGE).forEach(own::add);
      named(object.children(), "", CHANGE_BLOCKS).forEach(blocks::add);
      named(object.children(), "", List.of("before", "after")).forEach(images::add);
    }
  }

  static boolean isChange(Field object) {
    return object.member("op").isPresent()
        && (object.member("before").isPresent() || object.member("after").isPresent());
  }

  private static Stream<Field> named(List<Field> fields, String prefix, List<String> names) {
    return fields.stream()
        .filter(field -> names.stream().anyMatch(name -> field.name().equals(prefix + name)));
  }

  /** Whether the field is the format's, and holds nothing of the data. */
  boolean owns(Field field) {
    return (own.contains(field) || blockOf(field).isPresent())
        && field.shape().count(Trait.EMAIL) == 0
        && !(field.step() == Step.HEADER && field.shape().inside() != null)
        && !isStatement(field);
  }

  /** Whether it is the SQL that made a change, which some connectors can be told to include. */
  boolean isStatement(Field field) {
    return field.name().equals("query") && blockOf(field).isPresent();
  }

  /** Whether it is an object that is the format's, whatever members it may get. */
  boolean isBlock(Field field) {
    return blocks.contains(field);
  }

  private Optional<Field> blockOf(Field field) {
    return field.withAncestors().filter(blocks::contains).findFirst();
  }

  /** Whether it says what the event is about, as the record key does. */
  boolean isSubject(Field field) {
    return subjects.contains(field) || field.step() == Step.KEY;
  }

  boolean isChange() {
    return !images.isEmpty();
  }

  /** The row before or after a change that the field is in. */
  Optional<Field> imageOf(Field field) {
    return field.withAncestors().filter(images::contains).findFirst();
  }
}
