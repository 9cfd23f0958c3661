package io.shredlog.migration.upgrade;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.ApiMappers;
import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.cluster.audit.AuditTrail.Event;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.env.Repeat;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.partitions.quarantine.Quarantines;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * What releases before 0.3.0 recorded only in the audit trail. It is read at the switches to 0.3.0,
 * 0.4.0 and 0.5.0. The trail names streams, so each one's record begins afresh at the deletion of a
 * namesake.
 */
public final class EarlierActions {
  private static final Set<String> OPERATIONS =
      Set.of(
          "consumer set",
          "consumer apply",
          "consumer purged",
          "consumer remove",
          "migrate readers",
          "quarantine destroy",
          "stream classify",
          "stream create",
          "stream delete");

  /** Stands in receipts for those whom nothing recorded but their deleted stream's rows. */
  private static final String UNKNOWN =
      "(any undeclared consumers of streams deleted before 0.4.0)";

  private static final String HARMLESS =
      ApiMappers.JSON.valueToTree(StreamInfo.Contents.NO_PERSONAL_DATA).asString();

  /** The outcomes of requests that changed nothing. */
  private static final Set<String> REFUSED = Set.of("invalid", "not-found", "conflict", "denied");

  private static final class Past {
    final Set<String> onceSealed = new TreeSet<>();
    final Set<String> onceOpen = new TreeSet<>();
    final Set<String> removed = new TreeSet<>();

    /** Those that go on being given personal data after a purge. */
    final Set<String> stillOpen = new TreeSet<>();

    /** Whether it has no personal data, by an operator's word. */
    boolean harmless;

    /** Whether consumers that the trail doesn't name may have been declared sealed. */
    boolean unnamedSealed;

    boolean destroyed;

    /** No fewer than the migrations that have begun since its quarantine key was last destroyed. */
    int migrationsSince;
  }

  /** By id, in the order asked, with the last that is known of each. */
  private final Map<String, Event> requests = new LinkedHashMap<>();

  private final Map<String, Past> streams = new HashMap<>();

  /** By name: the sealed consumers of the last stream of that name that was deleted. */
  private final Map<String, Set<String>> sealedOfDeleted = new HashMap<>();

  /** The consumers of every stream that was deleted, which nobody can search any more. */
  private final Set<String> ofDeleted = new TreeSet<>();

  /** Whether a list of declarations was cut short, as those releases did at 1,000 characters. */
  private boolean cutShort;

  private long position;

  private EarlierActions() {}

  /** Puts it in the metadata, and ends the erasures' and receipts' wait for that. */
  public static CompletableFuture<Void> note(NodeContext node) {
    // Taken first, so that the trail has every migration that it knows of.
    List<StreamInfo> known = node.metadata().image().all(StreamInfo.TABLE);
    return read(node)
        .thenCompose(actions -> node.metadata().update(tx -> actions.record(tx, known)));
  }

  /** The name of every stream that the trail says was deleted. */
  static CompletableFuture<Set<String>> deletedNames(NodeContext node) {
    return read(node).thenApply(actions -> new TreeSet<>(actions.sealedOfDeleted.keySet()));
  }

  private static CompletableFuture<EarlierActions> read(NodeContext node) {
    var actions = new EarlierActions();
    return Repeat.on(
            node.env().threads().bulk(),
            () ->
                node.admin()
                    .call("shredlog", AuditTrail.LIST, new AuditTrail.Position(actions.position))
                    .thenApply(actions::take))
        .thenRun(() -> actions.requests.values().forEach(actions::replay))
        .thenApply(_ -> actions);
  }

  private boolean take(AuditTrail.Page page) {
    for (Event event : page.events()) {
      if (OPERATIONS.contains(event.operation()) && !event.outcome().equals("continued")) {
        requests.merge(
            event.request(), event, (old, _) -> event.outcome().equals("asked") ? old : event);
      }
    }
    Long next = page.next();
    position = next == null ? position : next;
    return next != null;
  }

  private void replay(Event event) {
    if (REFUSED.contains(event.outcome())) {
      return;
    }
    String stream = event.details().getOrDefault("stream", "");
    String name = event.details().getOrDefault("name", "");
    switch (event.operation()) {
      case "consumer set" -> declare(stream, name, event.details().getOrDefault("reads", ""));
      case "consumer apply" -> declareAll(event.details().getOrDefault("consumers", ""));
      case "consumer remove" -> {
        // One that the trail never declared read open.
        declare(stream, name, pastOf(stream).onceSealed.contains(name) ? "" : "open");
        pastOf(stream).removed.add(name);
        pastOf(stream).stillOpen.remove(name);
      }
      case "stream create", "stream classify" -> {
        boolean harmless = HARMLESS.equals(event.details().get("contents"));
        if (event.outcome().equals("done") || !harmless) {
          pastOf(name).harmless = harmless;
        }
      }
      case "consumer purged" -> {
        if (event.outcome().equals("done")) {
          ofDeleted.remove(name);
          for (Past past : streams.values()) {
            if (!past.stillOpen.contains(name)) {
              past.onceOpen.remove(name);
            }
            past.removed.remove(name);
          }
        }
      }
      case "migrate readers" -> {
        pastOf(stream).unnamedSealed |= "sealed".equals(event.details().get("all"));
        pastOf(stream).migrationsSince++;
        pastOf(stream).harmless = false;
      }
      case "quarantine destroy" -> {
        if (event.outcome().equals("done")) {
          pastOf(stream).destroyed = true;
          pastOf(stream).migrationsSince = 0;
        }
      }
      default -> {
        if (event.outcome().equals("done")) {
          sealedOfDeleted.put(name, pastOf(name).onceSealed);
          if (!pastOf(name).harmless) {
            ofDeleted.addAll(pastOf(name).onceSealed);
            ofDeleted.addAll(pastOf(name).onceOpen);
            ofDeleted.add(UNKNOWN);
          }
          streams.remove(name);
        }
      }
    }
  }

  private void declareAll(String json) {
    try {
      for (JsonNode one : ApiMappers.JSON.readTree(json)) {
        declare(
            one.path("stream").asString(),
            one.path("name").asString(),
            one.path("reads").asString());
      }
    } catch (JacksonException _) {
      cutShort = true;
    }
  }

  private void declare(String stream, String name, String reads) {
    Past past = pastOf(stream);
    if (reads.equals("sealed") || past.unnamedSealed || cutShort) {
      past.onceSealed.add(name);
    }
    if (reads.equals("open")) {
      past.onceOpen.add(name);
      past.stillOpen.add(name);
    } else {
      past.stillOpen.remove(name);
    }
  }

  private Past pastOf(String stream) {
    return streams.computeIfAbsent(stream, _ -> new Past());
  }

  private void record(MetadataEdit tx, List<StreamInfo> known) {
    boolean first = tx.get(PlaintextCopy.TABLE, PlaintextCopy.UNREAD_TRAIL.id()) != null;
    if (first || Recipients.awaitsTrail(tx)) {
      recordRecipients(tx, known);
      Recipients.markWhole(tx);
    }
    if (first) {
      recordSealedPast(tx, known);
    }
  }

  private void recordRecipients(MetadataEdit tx, List<StreamInfo> known) {
    Recipients.inherit(tx, List.copyOf(ofDeleted));
    for (StreamInfo stream : known) {
      if (stream.mayHoldPersonalData() && !stream.isOwn()) {
        var given = new TreeSet<>(pastOf(stream.name()).onceOpen);
        if (stream.foundingPolicy() == null) {
          // A stream with no policy is plaintext even for a sealed consumer.
          given.addAll(pastOf(stream.name()).removed);
        }
        given.forEach(name -> Recipients.wasOpen(tx, stream.id(), name));
      }
    }
  }

  /** Only once: done again, it would undo the purges and migrations since. */
  private void recordSealedPast(MetadataEdit tx, List<StreamInfo> known) {
    for (StreamInfo stream : known) {
      if (stream.policy() == null || StreamInfo.withId(tx, stream.id()) == null) {
        continue;
      }
      Past past = pastOf(stream.name());
      past.onceSealed.forEach(name -> Recipients.wasSealed(tx, stream.id(), stream.name(), name));
      if (past.destroyed) {
        // No key is destroyed during a migration.
        Quarantines.noteEarlierDestruction(
            tx, stream.id(), stream.newestGeneration() - past.migrationsSince);
      }
    }
    for (PlaintextCopy copy : MisplacedValues.deletedUnsearched(tx)) {
      String id = Objects.requireNonNull(copy.streamId());
      String stream = Objects.requireNonNull(copy.stream());
      // The trail may or may not have had the deletion yet.
      var names = new TreeSet<>(pastOf(stream).onceSealed);
      names.addAll(sealedOfDeleted.getOrDefault(stream, Set.of()));
      names.forEach(name -> Recipients.wasSealed(tx, id, stream, name));
    }
    PlaintextCopy.remove(tx, PlaintextCopy.UNREAD_TRAIL.id());
  }
}
