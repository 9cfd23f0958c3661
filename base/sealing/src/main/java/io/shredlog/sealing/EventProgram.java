package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.ids.Purpose;
import io.shredlog.sealing.json.Skeletons;
import io.shredlog.sealing.json.Utf8Names;
import io.shredlog.sealing.policy.PersonRule;
import io.shredlog.sealing.schema.BinaryTape;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What {@link Attribution} found in one event, in a form that holds for any other of its skeleton
 * or outline that passes some checks. It knows no rules: see {@link ProgramRecorder}. Threads share
 * it.
 *
 * @param isMasked whether its last header is our list of what is erased, and not a producer's
 * @param drifts whether it has undeclared fields, which go to its one person
 * @param spots their landmarks. The first {@code nulls} of them must be null, and no other
 * @param vacancies in place of those, for Avro and Protobuf: see {@link BinaryShape#vacancies}
 * @param blanks the values on such a tape that are listed as erased, and must be blank
 * @param pathBytes the size of the paths of its holes in Avro or Protobuf
 * @param ids first one for each person, in their order, and then any that name one of them again
 * @param stakes by person
 */
record EventProgram(
    String type,
    boolean isMasked,
    boolean drifts,
    Presence key,
    Header[] headers,
    int[] spots,
    int nulls,
    long vacancies,
    int[] blanks,
    int pathBytes,
    IdPlace[] ids,
    Hole[] holes,
    Stake[] stakes,
    SealedLayout.Cache layouts) {

  /** Stands for the landmarks of an id that is the record key. */
  static final int IN_KEY = -1;

  /** Stands for the end of an id in Avro or Protobuf, whose start is its number on the tape. */
  static final int ON_TAPE = -2;

  /** What a record key or a header's value must be. */
  enum Presence {
    ANY,
    NULL,
    FILLED;

    boolean allows(int length) {
      return this == ANY || (this == NULL ? length < 0 : length > 0);
    }
  }

  /** A header that must be there, with that very value if one is given. */
  record Header(byte[] name, Presence presence, byte @Nullable [] value) {}

  /** Where an id lies, by landmarks, how it is read, and whom it names. */
  record IdPlace(
      int start,
      int end,
      byte[] prefix,
      @Nullable Purpose purpose,
      PersonRule.@Nullable Binary as,
      boolean wasHexadecimal,
      int person) {
    IdPlace naming(int person) {
      return new IdPlace(start, end, prefix, purpose, as, wasHexadecimal, person);
    }
  }

  /**
   * A hole. The start and end of one in JSON are landmarks. A header's are its number, and so are
   * those of a value in Avro or Protobuf, which alone has a site.
   */
  record Hole(
      Kind kind, int start, int end, int position, int owner, BinaryHoles.@Nullable Site site) {
    /** Whose envelope it goes in. Only an event of one person has holes that are everyone's. */
    int person() {
      return owner == PersonalSpans.EVERYONE ? 0 : owner;
    }

    PersonalSpans.Note note() {
      return Objects.requireNonNull(site).note();
    }
  }

  /** Whether an event of its skeleton has the same headers, and its nulls in the same places. */
  boolean fits(EventBatch events, int event, Skeletons.Fit fit) {
    byte[] bytes = events.bytes();
    for (int nth = 0; nth != spots.length; nth++) {
      if ((bytes[fit.position(spots[nth])] == 'n') != (nth < nulls)) {
        return false;
      }
    }
    return fitsAround(events, event);
  }

  /** The same, for an event of its outline that has its vacancies. */
  boolean fits(EventBatch events, int event, BinaryTape tape) {
    boolean fits = true;
    for (int value : blanks) {
      fits &= tape.isBlank(value);
    }
    return fits && fitsAround(events, event);
  }

  private boolean fitsAround(EventBatch events, int event) {
    byte[] bytes = events.bytes();
    boolean fits =
        events.headerCount(event) == headers.length && key.allows(events.keyLength(event));
    for (int nth = 0; fits && nth != headers.length; nth++) {
      Header header = headers[nth];
      int length = events.headerValueLength(event, nth);
      fits =
          Utf8Names.is(
                  header.name,
                  bytes,
                  events.headerNameStart(event, nth),
                  events.headerNameLength(event, nth))
              && header.presence.allows(length)
              && (header.value == null
                  || Utf8Names.is(
                      header.value, bytes, events.headerValueStart(event, nth), length));
    }
    return fits;
  }

  /**
   * Leaves one person's key id in the reader. False if the id names nobody, or is one of the few
   * that bring a second id with them.
   */
  static boolean hash(
      IdPlace id, EventBatch events, int event, Classifier classifier, IdReader reader) {
    boolean read;
    if (id.start == IN_KEY) {
      read =
          reader.readBytes(events.bytes(), events.keyStart(event), events.keyLength(event), id.as);
    } else if (id.end == ON_TAPE) {
      read = reader.readValue(classifier.value.binaryTape(), id.start, id.as);
    } else {
      int start = classifier.fit.position(id.start);
      read = reader.readValue(events.bytes(), start, classifier.fit.position(id.end) - start);
    }
    if (!read || reader.namesNobody()) {
      return false;
    }
    reader.hash(id.prefix, id.purpose, id.wasHexadecimal);
    return reader.former == null && reader.alias == null;
  }

  /**
   * Appends the holes of an event that fits. False, having added none, if it has other lengths
   * around them: an outline does not say how a list is cut into blocks.
   */
  boolean addHoles(
      EventBatch events, int event, Classifier classifier, BinaryHoles lengths, PersonalSpans to) {
    Skeletons.Fit fit = classifier.fit;
    int first = to.size();
    lengths.begin();
    for (int nth = 0; nth != holes.length; nth++) {
      Hole hole = holes[nth];
      if (hole.kind == Kind.JSON_VALUE) {
        int start = fit.position(hole.start);
        to.add(Kind.JSON_VALUE, start, fit.position(hole.end) - start, 0, hole.owner);
      } else if (hole.site != null) {
        BinaryTape tape = classifier.value.binaryTape();
        int level = lengths.enclose(tape, hole.site, false, to);
        if (level != hole.position || to.size() != first + nth) {
          to.truncate(first);
          return false;
        }
        to.setNote(first + nth, hole.site.note());
        to.add(Kind.BINARY, tape.start(hole.start), tape.length(hole.start), level, hole.owner);
      } else if (hole.kind == Kind.KEY) {
        to.add(Kind.KEY, events.keyStart(event), events.keyLength(event), 0, hole.owner);
      } else if (hole.kind == Kind.HEADER_VALUE) {
        int start = events.headerValueStart(event, hole.start);
        to.add(
            Kind.HEADER_VALUE,
            start,
            events.headerValueLength(event, hole.start),
            hole.start,
            hole.owner);
      }
    }
    return true;
  }
}
