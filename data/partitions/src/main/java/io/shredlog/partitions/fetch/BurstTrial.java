package io.shredlog.partitions.fetch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The ways to spread a crowd's answers that are being compared. The system property {@code
 * shredlog.bursts} has words such as {@code views=4,spread=50}, or the path of a file that has
 * them, which is read twice a second.
 *
 * @param phases the paced lane has so many phases: {@code views=N}, or {@code names=N}
 * @param byName whether a consumer's name gives its phase, and not its view
 * @param spreadNanos a tick's answers leave over this time: {@code spread=MILLIS}
 * @param beatNanos the slowest beat: {@code beat=MILLIS}
 * @param napBeats a nap ends after so many beats at most: {@code naps=N}
 */
record BurstTrial(int phases, boolean byName, long spreadNanos, long beatNanos, int napBeats) {
  static final int MOST_PHASES = 8;

  static volatile BurstTrial now = read();

  static BurstTrial read() {
    String words = System.getProperty("shredlog.bursts", "");
    if (words.startsWith("/")) {
      try {
        words = Files.readString(Path.of(words));
      } catch (IOException e) {
        words = "";
      }
    }
    return new BurstTrial(
        Math.min(MOST_PHASES, number(words, "names", number(words, "views", 1))),
        words.contains("names="),
        number(words, "spread", 0) * 1_000_000L,
        number(words, "beat", 100) * 1_000_000L,
        number(words, "naps", 100));
  }

  private static int number(String words, String name, int otherwise) {
    var found = java.util.regex.Pattern.compile(name + "=(\\d+)").matcher(words);
    return found.find() ? Integer.parseInt(found.group(1)) : otherwise;
  }
}
