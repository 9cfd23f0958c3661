package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.EventProgram.Header;
import io.shredlog.sealing.EventProgram.Hole;
import io.shredlog.sealing.EventProgram.IdPlace;
import io.shredlog.sealing.EventProgram.Presence;
import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.json.Utf8;
import io.shredlog.sealing.policy.Entity;
import io.shredlog.sealing.policy.Place;
import io.shredlog.sealing.policy.Rule;
import io.shredlog.sealing.schema.Framing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes an {@link EventProgram} of an event that has just been attributed with no finding. Owners
 * are copied from that result, so what a policy means is decided only there.
 *
 * <p>Invariant: each place where the policy looks is null, or gave one person their only id, or
 * became one person's hole. Otherwise the result could turn on a value, and there is no program.
 */
final class ProgramRecorder {
  private final Policy policy;
  private final Classifier classifier;
  private final SkeletonPlan shape;
  private final Entity entity;
  private final IdReader reader;
  private final KeyBatch people;
  private final EventBatch events;
  private final int event;
  private final PersonalSpans found;
  private final int firstHole;
  private final IdPlace[] ids;
  private final List<Hole> holes = new ArrayList<>();
  private boolean isRegular;

  ProgramRecorder(
      Attribution result,
      SkeletonPlan shape,
      EventBatch events,
      int event,
      PersonalSpans found,
      int firstHole) {
    this.policy = result.rules().policy();
    this.classifier = result.classifier;
    this.shape = shape;
    this.entity = shape.entity();
    this.reader = result.walk.ids;
    this.people = result.people();
    this.events = events;
    this.event = event;
    this.found = found;
    this.firstHole = firstHole;
    this.isRegular = !result.drifted;
    this.ids = new IdPlace[people.size()];
  }

  /** Any header after the producer's is the list of what is erased. */
  @Nullable EventProgram record(int producerHeaders) {
    Place key = entity.key();
    if (entity.keyIsJson() || (policy.compiled().typedBySchema() && key.valueIds().length > 0)) {
      return null;
    }
    Presence ofKey = takeField(Kind.KEY, key, events.keyStart(event), events.keyLength(event), 0);
    if (ofKey == Presence.FILLED) {
      takeIds(key, EventProgram.IN_KEY, EventProgram.IN_KEY);
    }
    var nulls = IntStream.builder();
    var filled = IntStream.builder();
    for (SkeletonPlan.Spot spot : shape.spots()) {
      int start = classifier.fit.position(spot.start());
      if (events.bytes()[start] == 'n') {
        nulls.add(spot.start());
      } else {
        filled.add(spot.start());
        takeIds(spot.place(), spot.start(), spot.end());
        takeHole(spot.rule(), Kind.JSON_VALUE, start, spot.start(), spot.end());
      }
    }
    Header[] headers = new Header[events.headerCount(event)];
    Arrays.setAll(headers, header -> takeHeader(header, header >= producerHeaders));
    if (!isRegular
        || firstHole + holes.size() < found.size()
        || Arrays.asList(ids).contains(null)) {
      return null;
    }
    return new EventProgram(
        producerHeaders < headers.length,
        ofKey,
        headers,
        nulls.build().toArray(),
        filled.build().toArray(),
        ids,
        holes.toArray(Hole[]::new),
        new SealedLayout.Cache(entity.name(), shape.gaps()));
  }

  private Header takeHeader(int header, boolean isOurs) {
    byte[] name =
        copy(events.headerNameStart(event, header), events.headerNameLength(event, header));
    int start = events.headerValueStart(event, header);
    int length = events.headerValueLength(event, header);
    if (isOurs) {
      isRegular &= length > 0 && Utf8.isValid(events.bytes(), start, start + length);
      return new Header(name, Presence.FILLED, copy(start, length));
    }
    isRegular &=
        Utf8.isValid(name, 0, name.length) && !OwnHeaders.isReserved(events, event, header);
    if (classifier.isTypeHeader(events, event, header)) {
      // Only a listed type is nobody's, and so fit to be kept here.
      byte[] type = copy(start, length);
      isRegular &= policy.compiled().byName().get(type, 0, type.length) != null;
      return new Header(name, Presence.FILLED, type);
    }
    Place place = entity.headers().named().get(name, 0, name.length);
    place = place != null ? place : entity.headers().other();
    isRegular &=
        place.name().isClear() && place.valueIds().length == 0 && !Framing.isHeaderName(name);
    return new Header(name, takeField(Kind.HEADER_VALUE, place, start, length, header), null);
  }

  private byte[] copy(int start, int length) {
    return Arrays.copyOfRange(events.bytes(), start, start + Math.max(0, length));
  }

  private Presence takeField(Kind kind, Place place, int start, int length, int number) {
    if (place.value().isClear() && place.valueIds().length == 0) {
      return Presence.ANY;
    } else if (length < 0) {
      return Presence.NULL;
    }
    isRegular &= length > 0;
    takeHole(place.value(), kind, start, number, number);
    return Presence.FILLED;
  }

  private void takeHole(Rule rule, Kind kind, int position, int start, int end) {
    int hole = firstHole + holes.size();
    if (rule.isClear()) {
      return;
    }
    isRegular &=
        hole < found.size()
            && found.kind(hole) == kind
            && found.start(hole) == position
            && found.owner(hole) >= 0;
    if (isRegular) {
      holes.add(new Hole(kind, start, end, found.owner(hole)));
    }
  }

  private void takeIds(Place place, int start, int end) {
    for (Place.IdSource source : place.valueIds()) {
      var id =
          new IdPlace(
              start,
              end,
              entity.idPrefixes().get(source.role()),
              entity.roles().get(source.role()).purpose(),
              entity.roles().get(source.role()).as(),
              policy.wasHexadecimal(entity, source));
      int person =
          EventProgram.hash(id, events, event, classifier.fit, reader)
              ? people.indexOf(reader.hash.hi, reader.hash.lo)
              : -1;
      isRegular &=
          person >= 0 && ids[person] == null && entity.roles().get(source.role()).dropLast() == 0;
      if (isRegular) {
        ids[person] = id;
      }
    }
  }
}
