package io.shredlog.cli.access;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.CommandTree;
import io.shredlog.cli.Text;
import io.shredlog.cluster.access.Quota;
import io.shredlog.cluster.access.QuotaRoutes;
import io.shredlog.env.Nothing;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** The commands that limit users' rates. */
final class QuotaCommands {
  private QuotaCommands() {}

  static void addTo(CommandTree tree) {
    tree.add(
        "quota", "Limit how fast users produce and fetch.", List.of(SetOne.class, ListAll.class));
  }

  private static String describe(Quota... quotas) {
    return Text.table(
        List.of("USER", "PRODUCE", "FETCH"),
        List.of(quotas),
        quota ->
            List.of(
                quota.user(),
                rate(quota.produceBytesPerSecond()),
                rate(quota.fetchBytesPerSecond())));
  }

  private static String rate(long bytes) {
    return bytes == 0 ? "none" : Text.bytes(bytes) + "/s";
  }

  /** Reads a rate in bytes a second. */
  static final class ByteRate implements ITypeConverter<Long> {
    private static final Pattern RATE =
        Pattern.compile("(\\d{1,15}(?:\\.\\d+)?) ?(?:([kKMG])(i?)B|B)?(?:/s)?");

    @Override
    public Long convert(String text) {
      if (text.equals("none")) {
        return 0L;
      }
      Matcher parts = RATE.matcher(text);
      long bytes = 0;
      if (parts.matches()) {
        int power =
            parts.group(2) == null ? 0 : 1 + "KMG".indexOf(parts.group(2).toUpperCase(Locale.ROOT));
        bytes =
            Math.round(
                Double.parseDouble(parts.group(1))
                    * Math.pow("i".equals(parts.group(3)) ? 1024 : 1000, power));
      }
      if (bytes == 0) {
        throw new TypeConversionException("give a rate such as 10MB/s or 512KiB/s, or none");
      }
      return bytes;
    }
  }

  @Command(name = "set", description = "Set a user's rates on each node.")
  static final class SetOne extends ClusterCommand {
    @Parameters(
        paramLabel = "USER",
        description =
            "A user, a client id on an open cluster, or * for each one that has no such rate.")
    String user = "";

    @Option(
        names = "--produce",
        paramLabel = "RATE",
        converter = ByteRate.class,
        description = "Such as 10MB/s, or none.")
    @Nullable Long produce;

    @Option(
        names = "--fetch",
        paramLabel = "RATE",
        converter = ByteRate.class,
        description = "Such as 20MB/s, or none.")
    @Nullable Long fetch;

    @Override
    protected void run() {
      Quota quota = client().call(QuotaRoutes.SET, new QuotaRoutes.Change(user, produce, fetch));
      print(quota, () -> describe(quota));
    }
  }

  @Command(name = "list", description = "List the quotas.")
  static final class ListAll extends ClusterCommand {
    @Override
    protected void run() {
      Quota[] quotas = client().call(QuotaRoutes.LIST, Nothing.NOTHING);
      print(quotas, () -> describe(quotas));
    }
  }
}
