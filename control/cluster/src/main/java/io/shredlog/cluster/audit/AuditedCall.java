package io.shredlog.cluster.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.admin.ApiMappers;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.recovery.Vouching;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.env.RequestScope;
import io.shredlog.env.Sha256;
import io.shredlog.env.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Does an admin operation. One that changes something, or exports a person, is recorded first, or
 * in the same commit.
 */
public final class AuditedCall {
  /** The members that are recorded as given. It is an allow-list, since others may name people. */
  private static final Set<String> SHOWN =
      Set.of(
          "advertise",
          "all",
          "as_of",
          "audience",
          "backup",
          "basis",
          "client_id",
          "compression",
          "consumer",
          "consumers",
          "contents",
          "from",
          "grants",
          "group",
          "groups",
          "groups_claim",
          "guid",
          "host",
          "issuer",
          "keep_for",
          "keep_until",
          "keeper",
          "keys_url",
          "links",
          "match",
          "name",
          "node",
          "nodes",
          "offset",
          "partition",
          "pattern",
          "purpose",
          "readers",
          "reads",
          "reason",
          "ref",
          "roles",
          "scopes",
          "shards",
          "skip_streams",
          "start",
          "stream",
          "stream_id",
          "streams",
          "subject",
          "topic",
          "topic_settings",
          "transactional_id",
          "type",
          "types",
          "until",
          "user",
          "user_claim",
          "users",
          "with",
          "without",
          "zone");

  /** Of those, the addresses. Whatever comes before an {@code @} in one is a login. */
  private static final Set<String> ADDRESSES = Set.of("advertise", "from", "host", "issuer");

  private static final Pattern ADDRESS_LOGIN = Pattern.compile("(?s)^.*@");

  /** Those in an operator's own words, of which too much may be masked with no harm. */
  private static final Set<String> PROSE = Set.of("basis", "reason", "ref");

  private static final Pattern AFTER_SCHEME = Pattern.compile("(?<=://)\\S+");

  /** A name and a password with any marks in them, or a token alone. */
  private static final Pattern ANY_LOGIN = Pattern.compile("^(?:[^/:]*+:\\S*|[^/]*)@");

  private static final String MASK = "***@";

  /** In any other, it takes a URL to tell a login from a name. */
  private static final Pattern URL_LOGIN = Pattern.compile("(?<=://)[^\\s/:@\"]*+:[^\\s/\"]*@");

  /** The documents that are recorded by their hashes. */
  private static final Set<String> HASHED =
      Set.of("ca", "key_set", "crl", "policies", "policy", "schema");

  /** The rest of a longer value follows in events of its own. */
  private static final int LONGEST_DETAIL = 100_000;

  /** The longest value that is recorded for a route which needs no administrator. */
  private static final int LONGEST_BY_OTHERS = 16_000;

  private final NodeContext node;
  private final String principal;
  private final String operation;
  private final String id;
  private final SortedMap<String, String> details = new TreeMap<>();

  private final List<AuditTrail.Event> continuations = new ArrayList<>();

  private AuditedCall(NodeContext node, String principal, String operation) {
    this.node = node;
    this.principal = principal;
    this.operation = operation;
    this.id = node.env().entropy().hex(8);
  }

  private AuditedCall(NodeContext node, String principal, Route<?, ?> route, Object request) {
    this(node, principal, route.path().replace('/', ' '));
    JsonNode members = ApiMappers.JSON.valueToTree(request);
    // Only the routes of the erase and export grants take people's ids.
    boolean aboutPeople = route.grant() == Grant.ERASE || route.grant() == Grant.EXPORT;
    members.forEachEntry(
        (name, value) -> {
          if (SHOWN.contains(name)
              || value.isBoolean()
              || (!aboutPeople && (name.equals("id") || value.isNumber()))) {
            String text = value.isString() ? value.asString() : value.toString();
            if (text.length() > LONGEST_BY_OTHERS && route.grant() != Grant.ADMIN) {
              throw Refusal.invalid(
                  "The request's %s has over %,d characters, and would be kept for ever. Shorten it."
                      .formatted(name, LONGEST_BY_OTHERS));
            }
            show(name, text);
          } else if (HASHED.contains(name) && !value.isNull()) {
            show(name + "_sha256", hashesOf(value));
          } else if (value.isArray()) {
            details.put(name, value.size() + " given");
          }
        });
  }

  /** Whether the trail tells apart requests that differ in a member which has text in it. */
  public static boolean records(String member) {
    return SHOWN.contains(member) || HASHED.contains(member);
  }

  private static String hashesOf(JsonNode value) {
    if (value.isString()) {
      return Sha256.hex(value.asString().getBytes(UTF_8));
    }
    var byName = new TreeMap<String, String>();
    value.forEachEntry((name, document) -> byName.put(name, hashesOf(document)));
    return ApiMappers.JSON.writeValueAsString(byName);
  }

  private static String withoutLogins(String name, String given) {
    if (PROSE.contains(name)) {
      return AFTER_SCHEME
          .matcher(given)
          .replaceAll(
              url -> Matcher.quoteReplacement(ANY_LOGIN.matcher(url.group()).replaceFirst(MASK)));
    }
    return (ADDRESSES.contains(name) ? ADDRESS_LOGIN : URL_LOGIN).matcher(given).replaceAll(MASK);
  }

  private void show(String name, String given) {
    String text = withoutLogins(name, given);
    int end = endOfPart(text, 0);
    details.put(name, text.substring(0, end));
    while (end < text.length()) {
      int start = end;
      end = endOfPart(text, start);
      var part = new TreeMap<>(Map.of(name, text.substring(start, end)));
      continuations.add(event(id + "." + (continuations.size() + 1), part, "continued"));
    }
  }

  private static int endOfPart(String text, int start) {
    int end = Math.min(text.length(), start + LONGEST_DETAIL);
    return end < text.length() && Character.isLowSurrogate(text.charAt(end)) ? end - 1 : end;
  }

  /** A request that may only carry on an export which the trail already has. */
  public interface Sequel {
    /** Whether it claims to. Its handler must then refuse it, unless the claim is true. */
    boolean hasProof();
  }

  /** What a reply says of a change. */
  public enum Outcome {
    DONE,
    REFUSED,
    /** It may or may not have been made. */
    TIMED_OUT
  }

  /**
   * Makes a change that must not wait for the trail. It is on this node's disk before it is made,
   * and goes to the trail as soon as that answers. It is refused, retriably, if too many wait.
   */
  public static <R> CompletableFuture<R> owing(
      NodeContext node,
      String principal,
      String operation,
      Map<String, String> details,
      Supplier<CompletableFuture<R>> change,
      Function<R, Outcome> outcomeOf) {
    var call = new AuditedCall(node, principal, operation);
    details.forEach(call::show);
    long bytes = OwedEvents.bytesOf(details);
    return Futures.done()
        .thenRun(() -> node.admin().owed().reserve(principal, bytes))
        .thenCompose(_ -> call.owing(bytes, change, outcomeOf));
  }

  /**
   * A record on this node's disk, which goes to the trail only if the node stops first.
   *
   * @param drop for once its changes have a record of their own
   */
  public record StandIn(CompletableFuture<Void> kept, Runnable drop) {}

  /** Covers changes that are recorded only after they are made. */
  public static StandIn standIn(
      NodeContext node, String principal, String operation, Map<String, String> details) {
    var call = new AuditedCall(node, principal, operation);
    details.forEach(call::show);
    AuditTrail.Event asked = call.event("asked");
    CompletableFuture<Void> kept = OwedEvents.keep(node, asked);
    return new StandIn(kept, () -> kept.thenRun(() -> OwedEvents.drop(node, asked)));
  }

  private <R> CompletableFuture<R> owing(
      long reserved, Supplier<CompletableFuture<R>> change, Function<R, Outcome> outcomeOf) {
    AuditTrail.Event asked = event("asked");
    return OwedEvents.keep(node, asked)
        .thenRun(RequestScope::requireWanted)
        .thenCompose(_ -> change.get())
        .whenComplete(
            (reply, error) -> {
              String outcome = error == null ? Words.of(outcomeOf.apply(reply)) : outcome(error);
              node.admin()
                  .owed()
                  .pay(node, asked, reserved)
                  .thenCompose(_ -> recordContinuations())
                  .thenRun(() -> record(outcome));
            });
  }

  private CompletableFuture<?> recordContinuations() {
    return continuations.isEmpty()
        ? Futures.done()
        : Repeat.forEach(
            node.env().threads().live(),
            continuations,
            part -> AuditTrail.record(node, part).thenAccept(_ -> {}));
  }

  public static <Q, R> CompletableFuture<R> call(
      NodeContext node, String principal, Route<Q, R> route, Q request) {
    return call(node, principal, route, request, () -> {});
  }

  /**
   * The same, for a caller whose right may end while the record is written.
   *
   * @param stillAllowed refuses if it has
   */
  public static <Q, R> CompletableFuture<R> call(
      NodeContext node, String principal, Route<Q, R> route, Q request, Runnable stillAllowed) {
    if (!route.changes()
        && (route.grant() != Grant.EXPORT || (request instanceof Sequel more && more.hasProof()))) {
      return node.admin().call(principal, route, request);
    }
    var call = new AuditedCall(node, principal, route, request);
    if (route.equals(PartitionRecovery.RECOVER_CONTROLLER) || route.equals(Vouching.VOUCH)) {
      // It is what makes the trail writable again, so it can only be recorded afterwards.
      return call.owing(0, () -> node.admin().call(principal, route, request), _ -> Outcome.DONE);
    }
    if (node.admin().recordsItself(route)) {
      return call.recordedWithChange(route, request);
    }
    return call.record("asked")
        .thenCompose(_ -> call.recordContinuations())
        .exceptionally(
            _ -> {
              throw Refusal.unavailable(
                  "Nothing was done, as the audit trail can't be written. Start the controller nodes.");
            })
        .thenCompose(
            asked ->
                CompletableFuture.completedFuture(asked)
                    .thenRun(stillAllowed)
                    .thenRun(RequestScope::requireWanted)
                    .thenCompose(_ -> call.run(route, request, _ -> {}))
                    .whenComplete((_, error) -> call.record(outcome(error))));
  }

  /**
   * A step that fails after a commit may truly say that it did nothing, but the operation must not.
   * Another request's commit can only make the answer more cautious.
   */
  private <Q, R> CompletableFuture<R> run(
      Route<Q, R> route, Q request, Consumer<MetadataEdit> record) {
    long commitsBefore = node.metadata().commitsSent();
    return node.admin()
        .call(principal, route, request, record)
        .exceptionallyCompose(
            error -> {
              Refusal refusal = Refusal.of(error);
              boolean inDoubt =
                  route.changes()
                      && refusal.retriable()
                      && node.metadata().commitsSent() != commitsBefore;
              return CompletableFuture.failedFuture(
                  inDoubt && refusal.kind() != Refusal.Kind.TIMED_OUT
                      ? Refusal.timedOut("The change may have been made. " + refusal.getMessage())
                      : error);
            });
  }

  /** A request that fails may have committed nothing, so it is recorded before it is answered. */
  private <Q, R> CompletableFuture<R> recordedWithChange(Route<Q, R> route, Q request) {
    AuditTrail.Event asked = event("asked");
    return run(route, request, tx -> PendingEvents.add(node, tx, asked))
        .thenApply(
            reply -> {
              PendingEvents.whenMoved(node, id).whenComplete((_, _) -> record(outcome(null)));
              return reply;
            })
        .exceptionallyCompose(
            error ->
                AuditTrail.record(node, asked)
                    .thenRun(() -> record(outcome(error)))
                    .handle((_, _) -> error)
                    .thenCompose(CompletableFuture::failedFuture));
  }

  private static String outcome(@Nullable Throwable error) {
    return error == null ? "done" : Words.of(Refusal.of(error).kind());
  }

  private CompletableFuture<?> record(String outcome) {
    return AuditTrail.record(node, event(outcome));
  }

  private AuditTrail.Event event(String outcome) {
    return event(id, details, outcome);
  }

  private AuditTrail.Event event(String request, SortedMap<String, String> shown, String outcome) {
    String at = Words.time(node.time().stamp().orElseGet(node.time()::bestGuess));
    return new AuditTrail.Event(request, at, principal, operation, shown, outcome);
  }
}
