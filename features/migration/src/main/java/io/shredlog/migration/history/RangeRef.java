package io.shredlog.migration.history;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names one immutable file: the sealed events of offsets {@code from} up to {@code to}.
 *
 * @param index the range's number in its generation
 * @param round the {@link BackfillState#round} that it was sealed in
 * @param digest SHA-256 over the file's index, which has a checksum of every block
 */
public record RangeRef(
    int generation,
    int index,
    int round,
    long from,
    long to,
    String digest,
    long bytes,
    long events,
    long maxTimestamp,
    int policyVersion) {

  /** The file's name in its folder. */
  public String fileName() {
    return generation + "-" + index + "-" + round + "-" + digest.substring(0, 16) + ".range";
  }

  Name name() {
    return new Name(fileName(), generation, index, round);
  }

  /** What the name of a range file, or of a file that accompanies one, says. */
  record Name(String rangeFile, int generation, int index, int round) {
    private static final Pattern PATTERN =
        Pattern.compile("(\\d{1,9})-(\\d{1,9})-(\\d{1,9})-\\p{XDigit}{16}\\.range");

    static Optional<Name> parse(String fileName) {
      Matcher match = PATTERN.matcher(fileName);
      return match.lookingAt()
          ? Optional.of(
              new Name(
                  match.group(),
                  Integer.parseInt(match.group(1)),
                  Integer.parseInt(match.group(2)),
                  Integer.parseInt(match.group(3))))
          : Optional.empty();
    }
  }
}
