package io.shredlog.cli.erasure;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.Text;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.ErasureSearch;
import io.shredlog.erasureapi.Kept;
import io.shredlog.erasureapi.Receipt;
import io.shredlog.erasureapi.ReceiptHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.node.Documents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;

/** The commands that issue and check receipts. */
final class ReceiptCommands {
  private ReceiptCommands() {}

  @Command(
      name = "receipts",
      description =
          "Issue a signed receipt for each finished request: all, or those of a reference or of some people.")
  static final class Issue extends ClusterCommand {
    @Mixin private IdOptions people = new IdOptions();

    @Option(names = "--ref", paramLabel = "TICKET", description = "Only those with this reference.")
    private @Nullable String ref;

    @Option(names = "--out", paramLabel = "DIR", description = "Write each receipt to a file here.")
    private @Nullable Path out;

    @Option(
        names = "--interim",
        description =
            "Give an interim receipt for a request whose keys are destroyed while plaintext may remain.")
    private boolean interim;

    private final TreeMap<Long, Receipt> byLastPosition = new TreeMap<>();
    private final List<Receipt> repeats = new ArrayList<>();
    private int unfinished;

    @Override
    protected void run() throws IOException {
      if (people.given()) {
        fetchFor(people.read(this::say, this::client));
      } else {
        fetch(0, Long.MAX_VALUE);
      }
      var receipts = new ArrayList<>(byLastPosition.values());
      receipts.addAll(repeats);
      if (out != null) {
        Files.createDirectories(out);
        for (Receipt receipt : receipts) {
          Path file = out.resolve(fileNameOf(receipt));
          Files.writeString(
              file, Documents.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(receipt));
        }
      }
      print(receipts, () -> table(receipts));
      if (unfinished > 0) {
        String message =
            "Some are not %s, and have no receipt. See `shredlog erasure list --unfinished` and `shredlog hold list`%s."
                .formatted(needed().word(), interim ? "" : ", or add --interim");
        if (ref != null || people.given()) {
          throw Refusal.conflict(message);
        }
        say(message);
      } else if (receipts.isEmpty() && ref != null) {
        throw Refusal.notFound("No erasure has that reference. See `shredlog erasure list`.");
      } else if (out == null && !json() && !receipts.isEmpty()) {
        say("Add --json or --out DIR for the signed documents.");
      }
    }

    /** A repeat shares its positions with the requests before it, so its name has its time too. */
    private String fileNameOf(Receipt receipt) {
      Receipt.Statement statement = receipt.statement();
      return (statement.interim() == null ? "receipt-" : "interim-receipt-")
          + statement.firstPosition()
          + (repeats.contains(receipt) ? "-" + statement.acceptedAt().replaceAll("\\D", "") : "")
          + (statement.kept() == null ? "" : "-in-part")
          + ".json";
    }

    private ErasureState needed() {
      return interim ? ErasureState.KEY_DESTROYED : ErasureState.ERASED_IN_PART;
    }

    private void fetchFor(List<String> ids) {
      var positions = new TreeSet<Long>();
      for (List<String> batch : IdOptions.batches(ids)) {
        for (var person :
            client().call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(batch)).people()) {
          List<Long> own = positionsOf(person);
          positions.addAll(own);
          boolean waitsForHold =
              person.state() == ErasureState.HELD
                  || (person.purposes() != null
                      && person.purposes().containsValue(ErasureState.HELD));
          unfinished += (own.isEmpty() || waitsForHold) ? 1 : 0;
        }
      }
      positions.stream()
          .gather(Gatherers.windowFixed(ErasureSearch.MOST_REPEATING))
          .flatMap(this::repeatsOf)
          .distinct()
          .filter(repeat -> ref == null || ref.equals(repeat.ref()))
          .forEach(this::fetchRepeat);
      // A position at which a date ran out is no request's.
      while (!positions.isEmpty()) {
        var page =
            client().call(ErasureRoutes.LIST, new ErasureRoutes.Page(positions.first() - 1, null));
        for (ErasureRoutes.Request request : page.erasures()) {
          if (!positions.subSet(request.firstPosition(), request.lastPosition() + 1).isEmpty()) {
            fetch(request.firstPosition() - 1, request.lastPosition());
          }
        }
        positions.headSet(Objects.requireNonNullElse(page.next(), Long.MAX_VALUE), true).clear();
      }
    }

    /** A full answer may have left some out. */
    private Stream<ErasureRoutes.Request> repeatsOf(List<Long> positions) {
      var found =
          client()
              .call(ErasureSearch.SEARCH, new ErasureSearch.Query(null, 1L, positions))
              .repeats();
      int half = positions.size() / 2;
      return found.size() < ErasureSearch.MOST_REPEATS || half == 0
          ? found.stream().map(ErasureSearch.Match::request)
          : Stream.of(positions.subList(0, half), positions.subList(half, positions.size()))
              .flatMap(this::repeatsOf);
    }

    private void fetchRepeat(ErasureRoutes.Request repeat) {
      var page =
          client()
              .call(
                  ReceiptHandler.RECEIPTS,
                  new ReceiptHandler.Wanted(null, null, repeat.ref(), interim));
      page.receipts().stream()
          .limit(repeatsIn(page))
          .filter(receipt -> Objects.equals(receipt.statement().purpose(), repeat.purpose()))
          .findAny()
          .ifPresentOrElse(repeats::add, () -> unfinished++);
    }

    private static int repeatsIn(ReceiptHandler.Issued page) {
      return Objects.requireNonNullElse(page.repeats(), page.repeat() ? 1 : 0);
    }

    /** Those of each life, and of each life's purposes. */
    private static List<Long> positionsOf(ErasureRoutes.Person person) {
      return Stream.concat(
              Stream.of(person.position()),
              Stream.ofNullable(person.lives())
                  .flatMap(List::stream)
                  .flatMap(
                      life ->
                          Stream.concat(
                              Stream.of(life.position()), life.purposePositions().stream())))
          .filter(position -> position > 0)
          .toList();
    }

    private void fetch(long start, long through) {
      for (Long after = start; after != null; ) {
        var page =
            client()
                .call(
                    ReceiptHandler.RECEIPTS,
                    new ReceiptHandler.Wanted(after, through, ref, interim));
        int repeated = repeatsIn(page);
        repeats.addAll(page.receipts().subList(0, repeated));
        page.receipts().stream()
            .skip(repeated)
            .forEach(receipt -> byLastPosition.put(receipt.statement().lastPosition(), receipt));
        unfinished += page.unfinished();
        after = page.next();
        progress("%,d receipts so far".formatted(byLastPosition.size()));
      }
    }
  }

  @Command(
      name = "verify",
      description = "Check a file of receipts. With --public-key it needs no cluster.")
  static final class Verify extends ClusterCommand {
    record Verified(boolean valid, int receipts, long interim, String publicKey) {}

    @Parameters(paramLabel = "RECEIPT", description = "One receipt, or a list of them.")
    private Path file = Path.of("");

    @Option(
        names = "--public-key",
        paramLabel = "KEY",
        description = "What `erasure public-key` printed, or a file that holds it.")
    private @Nullable String publicKey;

    @Override
    protected void run() throws IOException {
      List<Receipt> receipts = read();
      String key = trustedKey();
      for (int i = 0; i < receipts.size(); i++) {
        if (!receipts.get(i).signedBy(key)) {
          throw Refusal.invalid(
              "Receipt %d of %d is NOT valid: it was altered, or another key signed it."
                  .formatted(i + 1, receipts.size()));
        }
      }
      long interim = receipts.stream().filter(r -> r.statement().interim() != null).count();
      String caution =
          interim == 0
              ? ""
              : " An interim receipt says only that the keys are destroyed: plaintext may remain.";
      print(
          new Verified(true, receipts.size(), interim, key),
          () -> table(receipts) + "Valid, and signed by " + key + "." + caution);
    }

    private List<Receipt> read() throws IOException {
      byte[] bytes = Files.readAllBytes(file);
      try {
        List<Receipt> receipts = Receipt.parse(bytes);
        if (!receipts.isEmpty()) {
          return receipts;
        }
      } catch (JacksonException _) {
        // Refused below.
      }
      throw Refusal.invalid(
          "The file is NOT a valid receipt. Use what `shredlog erasure receipts --json` printed.");
    }

    private String trustedKey() {
      if (publicKey == null && profileFile() == null) {
        throw Refusal.invalid(
            "Anyone can sign a receipt with a key of their own. Give the cluster's with --public-key, or --profile.");
      }
      if (publicKey == null) {
        return client().call(ReceiptHandler.PUBLIC_KEY, Nothing.NOTHING).publicKey();
      }
      String key =
          Files.isRegularFile(Path.of(publicKey))
              ? Documents.text(Path.of(publicKey)).strip()
              : publicKey;
      if (!Receipt.isKey(key)) {
        throw Refusal.invalid(
            "--public-key is neither the 64 hexadecimal digits that `shredlog erasure public-key` prints, nor a file of them. No receipt was checked.");
      }
      return key;
    }
  }

  @Command(name = "public-key", description = "Print the key that checks this cluster's receipts.")
  static final class PublicKey extends ClusterCommand {
    @Override
    protected void run() {
      ReceiptHandler.PublicKey key = client().call(ReceiptHandler.PUBLIC_KEY, Nothing.NOTHING);
      print(key, key::publicKey);
    }
  }

  private static String table(List<Receipt> receipts) {
    return Text.table(
            List.of(
                "REF",
                "PEOPLE",
                "ERASED",
                "EVENTS MATCHED",
                "WRITTEN OFF",
                "CONSUMERS UNCONFIRMED"),
            receipts.stream().map(Receipt::statement).toList(),
            s ->
                Arrays.asList(
                    s.ref(),
                    s.people(),
                    whenErased(s),
                    s.eventsMatched(),
                    s.writtenOff().size(),
                    s.consumersUnconfirmed().size()))
        + Stream.ofNullable(
                Kept.latest(
                    receipts.stream()
                        .flatMap(receipt -> Stream.ofNullable(receipt.statement().kept()))
                        .flatMap(List::stream)))
            .flatMap(List::stream)
            .map(kept -> "Kept: " + kept.words() + ".\n")
            .collect(Collectors.joining());
  }

  private static String whenErased(Receipt.Statement statement) {
    String when =
        statement.interim() != null
            ? "not yet (interim)"
            : statement.kept() != null
                ? "in part, " + statement.erasedInPartAt()
                : statement.erasedAt();
    return (statement.purpose() == null ? "" : statement.purpose() + " alone, ") + when;
  }
}
