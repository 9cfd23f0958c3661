package io.shredlog.erasureapi;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Refusal;
import io.shredlog.sealing.ids.CaseFolding;
import io.shredlog.sealing.ids.LetterCase;
import io.shredlog.sealing.ids.NormalForms;
import io.shredlog.sealing.ids.PersonId;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The other ids by which the person that an operator means may be known, though each may as well be
 * someone else's. The registry has only hashes, so they must be guessed and then looked up.
 *
 * <p>A storm brings 200,000 ids to this code while it is cold. So a plain number or UUID meets no
 * pattern and no stream.
 */
final class OtherForms {
  private static final Pattern HEX = Pattern.compile("0[xX](\\p{XDigit}{2})+");
  private static final Pattern UUID_IN_ANY_FORM =
      Pattern.compile(
          "(?i)(?:urn:uuid:|[{(])?(\\p{XDigit}{8}(-?)(?:\\p{XDigit}{4}\\2){3}\\p{XDigit}{12})[})]?");
  private static final Pattern URN_AT_END = Pattern.compile("(?i)(?<=^|:)urn:uuid:\\z");
  private static final Pattern SURROGATE = Pattern.compile("\\\\u([dD][89a-fA-F]\\p{XDigit}{2})");
  private static final Pattern LETTER = Pattern.compile("\\p{L}");
  private static final Pattern WORD = Pattern.compile("\\p{L}+");

  /** With less room than this, as in a long list, only the usual forms are tried. */
  private static final int ROOM_FOR_RARE_FORMS = 16;

  /** Nor are the widths of a column tried with less than this. */
  private static final int ROOM_FOR_WIDTHS = 200;

  /** Mixes of letter case with more text than this could not be hashed in a request's time. */
  private static final int MOST_CHARS_OF_CASES = 1 << 26;

  private static final int MOST_DIGITS_OF_LONG = 19;

  private OtherForms() {}

  /**
   * The id's other forms, with up to about {@code mostCases} that differ in letter case. Those are
   * made as they are asked for, and may repeat the id or another form.
   */
  static Iterator<String> of(String id, int mostCases) {
    String kind = kindOf(id);
    String own = id.substring(kind.length());
    var forms = new LinkedHashSet<String>();
    forms.add(LetterCase.lower(id));
    String lowerKind = LetterCase.lower(kind);
    forms.add(lowerKind + own);
    forms.remove(id);
    int beforeCases = forms.size();
    boolean integer = isInteger(own);
    if (!CaseFolding.isAscii(id)) {
      forms.add(NormalForms.composed(id));
      forms.add(NormalForms.decomposed(id));
    }
    boolean rareToo = mostCases >= ROOM_FOR_RARE_FORMS;
    for (byte[] bytes : integer ? bytesOfInteger(own) : bytesOf(own)) {
      readings(bytes, rareToo).forEach(other -> forms.add(kind + other));
    }
    if (rareToo && integer) {
      // A decimal column's value, as JSON and as Avro have it.
      byte[] fewest = new BigInteger(own).toByteArray();
      forms.add(kind + Base64.getEncoder().encodeToString(fewest));
      forms.add(kind + inHexadecimal(fewest));
    }
    if (!integer || own.startsWith("0")) {
      Padding.removed(own).forEach(other -> forms.add(kind + other));
    }
    if (mostCases >= ROOM_FOR_WIDTHS) {
      Padding.added(own).forEach(other -> forms.add(kind + other));
    }
    new PersonId(id).inQuotes().forEach(quoted -> forms.add(quoted.text()));
    String halved = id.contains("\\u") ? withHalvesUnescaped(id) : id;
    forms.add(halved);
    forms.add(new PersonId(halved).withQuestionMarks().text());
    forms.remove(id);
    if (integer || PersonId.isUuid(own)) {
      return forms.iterator();
    }
    // Of the forms that share a key, the first is shown.
    List<String> rest = List.copyOf(forms);
    Stream<String> cases =
        cases(own, Math.min(mostCases, MOST_CHARS_OF_CASES / id.length()))
            .map(other -> lowerKind + other);
    return Stream.concat(
            Stream.concat(rest.subList(0, beforeCases).stream(), cases),
            rest.subList(beforeCases, rest.size()).stream())
        .iterator();
  }

  private static String withHalvesUnescaped(String id) {
    return SURROGATE
        .matcher(id)
        .replaceAll(unit -> (char) HexFormat.fromHexDigits(unit.group(1)) + "");
  }

  private static boolean isInteger(String own) {
    int first = own.startsWith("-") ? 1 : 0;
    for (int at = first; at < own.length(); at++) {
      if (own.charAt(at) < '0' || own.charAt(at) > '9') {
        return false;
      }
    }
    return own.length() > first && own.length() - first <= MOST_DIGITS_OF_LONG;
  }

  private static boolean isHexadecimal(String own) {
    return own.startsWith("0") && HEX.matcher(own).matches();
  }

  /** What a record key or header is named, if its bytes are this hexadecimal id and spell text. */
  static Optional<String> asText(String id) {
    String kind = kindOf(id);
    String own = id.substring(kind.length());
    return isHexadecimal(own)
        ? text(HexFormat.of().parseHex(own, 2, own.length())).map(text -> kind + text)
        : Optional.empty();
  }

  /** Refuses a list with a hexadecimal id that would miss the record keys which have its bytes. */
  static void requireTextForms(List<String> ids) {
    var listed = new HashSet<>(ids);
    for (int i = 0; i < ids.size(); i++) {
      if (ids.get(i) != null && asText(ids.get(i)).filter(t -> !listed.contains(t)).isPresent()) {
        throw Refusal.invalid(
            "The bytes of id number %d spell text, and a record key or header with those bytes is named by that text. See it with `shredlog erase --dry-run`, and list it too."
                .formatted(i + 1));
      }
    }
  }

  private static String kindOf(String id) {
    String kind = id.substring(0, id.lastIndexOf(':') + 1);
    return kind.isEmpty() ? kind : URN_AT_END.matcher(kind).replaceFirst("");
  }

  /** Every mix of cases that there is room for: by letter, by word, or else of the whole. */
  private static Stream<String> cases(String own, int most) {
    for (Pattern unit : List.of(LETTER, WORD)) {
      List<MatchResult> parts = unit.matcher(own).results().limit(Integer.SIZE).toList();
      if (Math.pow(unit == LETTER ? 2 : 3, parts.size()) <= most) {
        return mixes(own, parts);
      }
    }
    return styles(own);
  }

  private static Stream<String> mixes(String own, List<MatchResult> parts) {
    List<List<String>> styles = parts.stream().map(part -> styles(part.group()).toList()).toList();
    int count = styles.stream().mapToInt(List::size).reduce(1, Math::multiplyExact);
    return IntStream.range(0, count)
        .mapToObj(
            number -> {
              var mix = new StringBuilder(own.length());
              int left = number;
              int end = 0;
              for (int part = 0; part < parts.size(); part++) {
                List<String> choice = styles.get(part);
                mix.append(own, end, parts.get(part).start());
                mix.append(choice.get(left % choice.size()));
                left /= choice.size();
                end = parts.get(part).end();
              }
              return mix.append(own, end, own.length()).toString();
            });
  }

  private static Stream<String> styles(String text) {
    String lower = LetterCase.lower(text);
    int initial = Math.min(1, lower.length());
    String capitalised =
        lower.substring(0, initial).toUpperCase(Locale.ROOT) + lower.substring(initial);
    return Stream.of(lower, LetterCase.upper(text), capitalised).distinct();
  }

  /** The binary record keys that an id may have come from. */
  private static List<byte[]> bytesOf(String own) {
    if (isHexadecimal(own)) {
      return List.of(HexFormat.of().parseHex(own, 2, own.length()));
    }
    if (PersonId.isUuid(own)) {
      return bytesOfUuid(own);
    }
    Matcher uuid = UUID_IN_ANY_FORM.matcher(own);
    return uuid.matches() ? bytesOfUuid(uuid.group(1)) : List.of();
  }

  private static List<byte[]> bytesOfUuid(String uuid) {
    return List.of(HexFormat.of().parseHex(uuid.replace("-", "")));
  }

  private static List<byte[]> bytesOfInteger(String own) {
    if (own.length() >= MOST_DIGITS_OF_LONG && new BigInteger(own).bitLength() >= Long.SIZE) {
      return List.of();
    }
    long number = Long.parseLong(own);
    byte[] wide = ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    return number == (int) number
        ? List.of(wide, Arrays.copyOfRange(wide, Integer.BYTES, Long.BYTES))
        : List.of(wide);
  }

  /** The names that policies can give to a binary id. */
  private static List<String> readings(byte[] bytes, boolean rareToo) {
    return switch (bytes.length) {
      case Integer.BYTES, Long.BYTES -> List.of(asKey(bytes), Long.toString(asNumber(bytes)));
      case 2 * Long.BYTES -> uuidForms(bytes, rareToo);
      default -> List.of(asKey(bytes));
    };
  }

  private static long asNumber(byte[] bytes) {
    var in = ByteBuffer.wrap(bytes);
    return bytes.length == Long.BYTES ? in.getLong() : in.getInt();
  }

  /** The ways in which programs write a UUID, as text and as bytes. */
  private static List<String> uuidForms(byte[] bytes, boolean rareToo) {
    String uuid = asUuid(bytes);
    String digits = HexFormat.of().formatHex(bytes);
    byte[] mixedEndian = reversed(bytes, 4, 2, 2);
    List<String> usual =
        List.of(
            uuid,
            digits,
            digits.toUpperCase(Locale.ROOT),
            asKey(bytes),
            asUuid(mixedEndian),
            asKey(mixedEndian));
    if (!rareToo) {
      return usual;
    }
    Stream<String> enclosed =
        Stream.of("{" + uuid + "}", "(" + uuid + ")")
            .flatMap(text -> Stream.of(text, text.toUpperCase(Locale.ROOT)));
    Stream<String> encoded =
        Stream.of(bytes, mixedEndian, reversed(bytes, 8, 8), reversed(bytes, 16))
            .flatMap(
                order ->
                    Stream.of(
                        asUuid(order),
                        asKey(order),
                        HexFormat.of().formatHex(order),
                        HexFormat.of().withUpperCase().formatHex(order),
                        Base64.getEncoder().encodeToString(order),
                        Base64.getUrlEncoder().withoutPadding().encodeToString(order)));
    return Stream.of(usual.stream(), enclosed, Stream.of("urn:uuid:" + uuid), encoded)
        .flatMap(forms -> forms)
        .toList();
  }

  /** The bytes, with each of their first groups, of these lengths, in little-endian order. */
  private static byte[] reversed(byte[] bytes, int... groups) {
    byte[] other = bytes.clone();
    int start = 0;
    for (int length : groups) {
      for (int at = 0; at < length; at++) {
        other[start + at] = bytes[start + length - 1 - at];
      }
      start += length;
    }
    return other;
  }

  private static String asUuid(byte[] bytes) {
    var buffer = ByteBuffer.wrap(bytes);
    return new UUID(buffer.getLong(), buffer.getLong()).toString();
  }

  private static String asKey(byte[] bytes) {
    return text(bytes).orElseGet(() -> inHexadecimal(bytes));
  }

  private static String inHexadecimal(byte[] bytes) {
    return "0x" + HexFormat.of().formatHex(bytes);
  }

  private static Optional<String> text(byte[] bytes) {
    for (byte each : bytes) {
      if (each >= 0 && each < ' ') {
        return Optional.empty();
      }
    }
    return Optional.of(new String(bytes, UTF_8))
        .filter(text -> Arrays.equals(bytes, text.getBytes(UTF_8)));
  }
}
