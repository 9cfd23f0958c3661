package io.shredlog.cli.erasure;

import io.shredlog.cli.AdminClient;
import io.shredlog.cli.idlist.Escapes;
import io.shredlog.cli.idlist.IdList;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.IdParts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The people that a command is about: typed, or in a file. */
public final class IdOptions {

  @Parameters(paramLabel = "ID", description = "An id, such as 17 or courier:17.")
  private List<String> typed = new ArrayList<>();

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "A list or CSV file of ids; - for standard input.")
  private @Nullable Path file;

  @Option(
      names = "--column",
      paramLabel = "NAME",
      description = "The file's column of ids, by name or by number from 1.")
  private @Nullable String column;

  @Option(
      names = "--header",
      negatable = true,
      description = "Whether the file's first row names its columns.")
  private @Nullable Boolean header;

  @Option(
      names = "--delimiter",
      paramLabel = "CHAR",
      description = "What separates the file's columns.")
  private @Nullable Character delimiter;

  @Option(names = "--kind", paramLabel = "KIND", description = "Put KIND: before every id.")
  private @Nullable String kind;

  @Option(names = "--grouped-digits", description = "Ids such as 12.345 in the file are meant so.")
  private boolean groupedDigits;

  @Option(
      names = "--as-written",
      description = "Ids such as '17 or Ada <a@b.org> in the file are meant so, padding and all.")
  private boolean asWritten;

  @Option(names = "--trim", description = "Spaces around the file's ids are no part of them.")
  private boolean trim;

  @Mixin private Escapes escapes = new Escapes();

  private List<String> passedOver = List.of();

  public boolean given() {
    return file != null || !typed.isEmpty();
  }

  /** Whether there are ids, or anything about how to read them. */
  public boolean anyGiven() {
    return given() || column != null || header != null || delimiter != null || kind != null;
  }

  /** Whether the user typed just one id. */
  public boolean single() {
    return typed.size() == 1;
  }

  /** Every distinct id, or a refusal if any is wrong. Lines that were passed over are told. */
  public List<String> read(Consumer<String> tell, Supplier<AdminClient> client) throws IOException {
    if ((file == null) == typed.isEmpty()) {
      throw Refusal.invalid("Give either ids or --file FILE.");
    }
    List<String> ids;
    if (file == null) {
      ids =
          IntStream.range(0, typed.size())
              .mapToObj(i -> IdList.checked(typed.get(i), "Argument " + (i + 1)))
              .toList();
    } else {
      byte[] bytes =
          file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file);
      IdList list = IdList.read(bytes, new IdList.Hints(column, header, delimiter));
      if (!groupedDigits) {
        list.refuseGroupedDigits();
      }
      if (!asWritten) {
        list.refuseDressedIds();
      }
      list.remarks().forEach(tell);
      ids = trim ? list.ids() : asWritten ? list.written() : asKnown(list, tell, client);
    }
    return named(ids);
  }

  /** The padded ids that were trimmed unasked, which unsealed history may yet have. */
  List<String> passedOver() {
    return passedOver;
  }

  private List<String> asKnown(IdList list, Consumer<String> tell, Supplier<AdminClient> client) {
    var padded = PaddedCells.of(list);
    boolean kept =
        padded.areKnownAsWritten(
            cells ->
                batches(named(cells)).stream()
                    .map(ids -> client.get().call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(ids)))
                    .flatMap(shown -> shown.people().stream())
                    .toList());
    if (kept) {
      tell.accept("Keeping the padding, with which the cluster knows these ids.");
      return list.written();
    }
    passedOver = named(padded.written());
    return list.ids();
  }

  private List<String> named(List<String> ids) {
    return ids.stream()
        .map(escapes::read)
        .map(id -> kind == null ? id : kind + ":" + id)
        .distinct()
        .toList();
  }

  /** The ids, in lists that a busy cluster looks up well within a request's time. */
  static List<List<String>> batches(List<String> ids) {
    return IdParts.of(ids, IdParts.A_COMMAND);
  }

  /** The ids, in lists that fit one request each. */
  static List<List<String>> requests(List<String> ids) {
    return IdParts.of(ids, ErasureRoutes.MOST_IDS);
  }
}
