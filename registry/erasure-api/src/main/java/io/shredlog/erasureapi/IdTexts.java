package io.shredlog.erasureapi;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Codec;
import io.shredlog.env.StoredFormat;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The bytes of a list of ids. UTF-8 has no form for half a surrogate pair, so an id with one is
 * written as an empty text, which is nobody's id, and then its UTF-16 units in hexadecimal.
 */
final class IdTexts {
  private static final StoredFormat<String[]> FORMAT =
      new StoredFormat<>("SLNI", 1, Codec.cbor(String[].class));
  private static final int DIGITS_PER_UNIT = 4;

  private IdTexts() {}

  static byte[] encode(List<String> ids) {
    var texts = new ArrayList<String>(ids.size());
    for (String id : ids) {
      if (hasHalf(id)) {
        texts.addAll(List.of("", unitsOf(id)));
      } else {
        texts.add(id);
      }
    }
    return FORMAT.encode(texts.toArray(String[]::new));
  }

  static List<String> decode(byte[] bytes) {
    String[] texts = FORMAT.decode("An erasure notice", bytes);
    var ids = new ArrayList<String>(texts.length);
    for (int i = 0; i < texts.length; i++) {
      ids.add(texts[i].isEmpty() ? fromUnits(texts[++i]) : texts[i]);
    }
    return ids;
  }

  private static boolean hasHalf(String id) {
    return !new String(id.getBytes(UTF_8), UTF_8).equals(id);
  }

  private static String unitsOf(String id) {
    return id.chars()
        .mapToObj(unit -> HexFormat.of().toHexDigits((char) unit))
        .collect(Collectors.joining());
  }

  private static String fromUnits(String hex) {
    var id = new StringBuilder();
    for (int at = 0; at < hex.length(); at += DIGITS_PER_UNIT) {
      id.append((char) HexFormat.fromHexDigits(hex, at, at + DIGITS_PER_UNIT));
    }
    return id.toString();
  }
}
