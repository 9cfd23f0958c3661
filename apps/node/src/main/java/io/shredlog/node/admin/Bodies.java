package io.shredlog.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.BackupRoutes.EventsFrom;
import io.shredlog.backup.api.RestoreRoutes;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Budget;
import io.shredlog.env.FairRoom;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.env.Rpc;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.node.Documents.Encoding;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Reads requests' bodies, and bounds the memory of the large requests and answers under way. Small
 * ones never wait, and one user's large ones hold up only that user's.
 */
final class Bodies {
  private static final int SMALL = 64 << 10;
  private static final int LARGEST = 32 << 20;

  /** A token of one byte is read into an object of 50. The longest list of ids fits. */
  private static final int MOST_TOKENS = 300_000;

  private static final long MOST_DISCARDED = 1L << 30;
  private static final long PATIENCE_SECONDS = 20;

  /** These carry what a backup holds, and that came from its node in one message. */
  private static final Set<Route<?, ?>> LARGE =
      Set.of(BackupRoutes.BEGIN, RestoreRoutes.BEGIN, RestoreRoutes.EVENTS);

  /** Each of their answers is a chunk of a backup. */
  private static final Set<Route<?, ?>> CHUNKS = Set.of(BackupRoutes.EVENTS, BackupRoutes.KEYS);

  private static final int CHUNK_BYTES = EventsFrom.USUAL_ROOM_BYTES;
  private static final int LARGEST_EVENT_BYTES = EventsFrom.MOST_ROOM_BYTES;

  /**
   * How long a write may block, and keep room that another wants. Linux resumes one only when about
   * 1.3 MB has drained, so a shorter limit would cut off callers that read slowly.
   */
  private static final Duration LONGEST_STALL = Duration.ofMinutes(2);

  /** A request, whose room is held until it is closed. */
  final class Held<Q> implements AutoCloseable {
    private final Q request;
    private final String principal;
    private FairRoom room;
    private FairRoom.@Nullable Claim claim;
    private int answerBytes;

    /** The room of a large request whose answer has room too. */
    private FairRoom.@Nullable Claim forBody;

    private Held(
        Q request,
        String principal,
        FairRoom room,
        FairRoom.@Nullable Claim claim,
        int answerBytes) {
      this.request = request;
      this.principal = principal;
      this.room = room;
      this.claim = claim;
      this.answerBytes = answerBytes;
    }

    /** Gets the reply. Only a chunk's leader knows its size, so it may say to make more room. */
    Object ask(Function<Q, Object> call) {
      while (true) {
        try {
          return call.apply(withRoom());
        } catch (Refusal | CompletionException failure) {
          if (!(request instanceof EventsFrom) || !RefusalReason.LARGER_ANSWER.explains(failure)) {
            throw failure;
          }
          // Two that each kept their room while they waited for more could wait for each other.
          close();
          answerBytes = Math.clamp(4L * answerBytes, CHUNK_BYTES, LARGEST_EVENT_BYTES);
          room = answers;
          claim = takeForAnswer(principal, answerBytes);
        }
      }
    }

    @SuppressWarnings("unchecked") // It has the request's own class.
    private Q withRoom() {
      return request instanceof EventsFrom chunk
          ? (Q) chunk.withRoom(Math.max(answerBytes, CHUNK_BYTES))
          : request;
    }

    void respond(HttpExchange exchange, Object reply) throws IOException {
      Encoding encoding = encodingOf(exchange);
      try (var stall = new StallWatch(longestStall, room::isWanted)) {
        if (claim != null) {
          stall.begin();
        }
        var out = new Slices(exchange.getResponseBody(), stall::moved);
        if (answerBytes <= CHUNK_BYTES) {
          byte[] body = encoding.mapper().writeValueAsBytes(reply);
          AdminServer.beginResponse(exchange, 200, encoding.mediaType, body.length);
          out.write(body);
          return;
        }
        // It is encoded twice, to count it and to send it, and so is never held whole.
        var counter = new Slices(OutputStream.nullOutputStream(), stall::moved);
        encoding.mapper().writeValue(counter, reply);
        AdminServer.beginResponse(exchange, 200, encoding.mediaType, counter.count());
        encoding.mapper().writeValue(out, reply);
      } catch (JacksonException failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
          if (cause instanceof IOException callerIsGone) {
            throw callerIsGone;
          }
        }
        throw failure;
      }
    }

    @Override
    public void close() {
      if (claim != null) {
        claim.close();
      }
      if (forBody != null) {
        forBody.close();
      }
    }
  }

  private final FairRoom requests;
  private final FairRoom answers;

  private final Duration longestStall;

  Bodies(NodeMemory memory) {
    this(memory, LONGEST_STALL);
  }

  Bodies(NodeMemory memory, Duration longestStall) {
    this.longestStall = longestStall;
    requests = new FairRoom(memory.room(Budget.ADMIN_REQUESTS));
    answers = new FairRoom(memory.room(Budget.ADMIN_ANSWERS));
  }

  static Encoding encodingOf(HttpExchange exchange) {
    String type = exchange.getRequestHeaders().getFirst("Content-Type");
    return Encoding.CBOR.mediaType.equals(type) ? Encoding.CBOR : Encoding.JSON;
  }

  <Q> Held<Q> read(HttpExchange exchange, String principal, Route<Q, ?> route) throws IOException {
    int largest = LARGE.contains(route) ? Rpc.MAX_MESSAGE_BYTES : LARGEST;
    // The server has already refused a length that isn't a number.
    String declared = exchange.getRequestHeaders().getFirst("Content-Length");
    long length = declared == null ? largest : Long.parseLong(declared);
    InputStream in = exchange.getRequestBody();
    if (length > largest && length <= MOST_DISCARDED) {
      discard(in);
    }
    requireSmall(length, largest);
    byte[] start = in.readNBytes(SMALL);
    if (start.length < SMALL) {
      Q request =
          start.length == 0
              ? Encoding.JSON.read("{}".getBytes(UTF_8), route.request())
              : encodingOf(exchange).read(start, route.request());
      return withRoomToAnswer(route, request, principal, null);
    }
    FairRoom.Claim claim = take(requests, principal, Math.min(length, LARGEST));
    if (claim == null) {
      discard(in);
      throw Refusal.unavailable("This node is busy with other large requests. Try again.");
    }
    long keptBytes = 0;
    try {
      byte[] body =
          new SequenceInputStream(new ByteArrayInputStream(start), in).readNBytes((int) length + 1);
      requireSmall(body.length, largest);
      if (route.grant() != Grant.ADMIN
          && !LARGE.contains(route)
          && encodingOf(exchange).hasMoreTokensThan(MOST_TOKENS, body)) {
        throw Refusal.invalid(
            "A request has at most %,d values, and a list %,d ids. Send it in parts."
                .formatted(MOST_TOKENS, ErasureRoutes.MOST_IDS));
      }
      Q request = encodingOf(exchange).read(body, route.request());
      Held<Q> held = withRoomToAnswer(route, request, principal, claim);
      keptBytes = body.length;
      return held;
    } finally {
      claim.keep(keptBytes);
    }
  }

  private <Q> Held<Q> withRoomToAnswer(
      Route<Q, ?> route, Q request, String principal, FairRoom.@Nullable Claim forBody) {
    int answerBytes = answerBytes(route, request);
    if (answerBytes == 0) {
      return new Held<>(request, principal, requests, forBody, 0);
    }
    var held =
        new Held<>(request, principal, answers, takeForAnswer(principal, answerBytes), answerBytes);
    held.forBody = forBody;
    return held;
  }

  private static <Q> int answerBytes(Route<Q, ?> route, Q request) {
    if (request instanceof ExportRoutes.Search search && search.from() != null) {
      return search.from().coversOneOffset() ? LARGEST_EVENT_BYTES : CHUNK_BYTES;
    }
    return CHUNKS.contains(route) ? CHUNK_BYTES : 0;
  }

  private FairRoom.Claim takeForAnswer(String principal, long bytes) {
    FairRoom.Claim claim = take(answers, principal, bytes);
    if (claim == null) {
      // However long the queue is, it moves, so a command must not take this for an outage.
      throw Refusal.because(
          Refusal.Kind.UNAVAILABLE,
          "This node is busy with other large answers.",
          RefusalReason.UNFINISHED);
    }
    return claim;
  }

  /** Gives null if no room comes in time. */
  private static FairRoom.@Nullable Claim take(FairRoom room, String principal, long bytes) {
    FairRoom.Claim claim = room.claim(principal, bytes);
    for (int waited = 0; waited < PATIENCE_SECONDS && !claim.granted().isDone(); waited++) {
      claim.granted().copy().completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
      room.grant();
    }
    if (claim.granted().isDone()) {
      return claim;
    }
    claim.close();
    return null;
  }

  private static void requireSmall(long length, int largest) {
    if (length > largest) {
      throw Refusal.invalid(
          "A request is at most %d MiB. Send it in parts.".formatted(largest >> 20));
    }
  }

  /** A client that is still sending would see a broken connection, and never the refusal. */
  private static void discard(InputStream body) throws IOException {
    body.transferTo(OutputStream.nullOutputStream());
  }
}
