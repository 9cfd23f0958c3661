package io.shredlog.sealing.ids;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How long a key is kept. The years are the calendar's, in UTC. */
public record Lifetime(int years, long seconds) {
  public static final Lifetime NOTHING = new Lifetime(0, 0);

  /** What {@link #parse} takes, for the end of a sentence. */
  public static final String FORMS = "10y, 30d, 12h, 5m (minutes) or 45s, up to 100y";

  private static final Pattern FORM = Pattern.compile("(\\d{1,10})([smhdy])");
  private static final List<Map.Entry<String, Long>> SECONDS_IN =
      List.of(
          Map.entry("d", 86_400L), Map.entry("h", 3600L), Map.entry("m", 60L), Map.entry("s", 1L));
  private static final long YEAR_SECONDS = ChronoUnit.YEARS.getDuration().toSeconds();
  private static final int MOST_YEARS = 100;

  /** Reads one of the {@link #FORMS}, or 0. */
  public static Optional<Lifetime> parse(String text) {
    Matcher parts = FORM.matcher(text.equals("0") ? "0s" : text);
    if (!parts.matches()) {
      return Optional.empty();
    }
    long count = Long.parseLong(parts.group(1));
    long seconds =
        SECONDS_IN.stream()
            .filter(unit -> unit.getKey().equals(parts.group(2)))
            .mapToLong(unit -> count * unit.getValue())
            .sum();
    long years = parts.group(2).equals("y") ? count : 0;
    return years > MOST_YEARS || seconds > MOST_YEARS * YEAR_SECONDS
        ? Optional.empty()
        : Optional.of(new Lifetime((int) years, seconds));
  }

  public long after(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis)
        .atOffset(ZoneOffset.UTC)
        .plusYears(years)
        .plusSeconds(seconds)
        .toInstant()
        .toEpochMilli();
  }

  /** With years of average length. */
  public long inSeconds() {
    return years * YEAR_SECONDS + seconds;
  }

  /** As it would be typed, in the largest unit that divides it. */
  public String text() {
    return years > 0
        ? years + "y"
        : SECONDS_IN.stream()
            .filter(unit -> seconds % unit.getValue() == 0)
            .map(unit -> seconds / unit.getValue() + unit.getKey())
            .findFirst()
            .orElseThrow();
  }
}
