package io.shredlog.sealing.json;

import static io.shredlog.sealing.json.JsonLexer.INVALID;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Rebuilds valid documents from what can still be read of damaged JSON, so that its ids can be
 * found. They are for reading only, and are never stored or served.
 *
 * <p>Only a whole token is kept. A value that may have been cut or altered becomes {@code true},
 * which keeps its place and names nobody. After text that makes no sense, reading resumes at the
 * next member's name.
 */
public final class JsonRepair {
  /** The first byte of what stands for a value that could not be read. */
  public static final byte UNREADABLE = 't';

  private static final String UNREADABLE_VALUE = "true";
  private static final String UNREADABLE_NAME = "\"\\ufffd\"";
  private static final int MOST_DEPTH = 200;
  private static final int MOST_VALUES = 200_000;
  private static final int MOST_DOCUMENTS = 1000;

  /** A cut can leave this much of an escape or a character at the end of a string. */
  private static final int MOST_BYTES_OF_HALF_A_CHARACTER = 12;

  private final JsonLexer lexer = new JsonLexer();
  private final List<byte[]> documents = new ArrayList<>();
  private final List<BitSet> gaps = new ArrayList<>();
  private BitSet gapsInOut = new BitSet();
  private final StringBuilder out = new StringBuilder();

  // The closer of each container that is open, outermost first.
  private final StringBuilder open = new StringBuilder();
  private final byte[] bytes;
  private final int end;
  private int at;
  private int values;
  private boolean lost;
  private boolean abandoned;
  private boolean headless;

  // How long the output was when text was last lost among the outermost members, or -1.
  private int sureUpTo = -1;

  JsonRepair(byte[] bytes, int start, int length) {
    this.bytes = bytes;
    this.end = start + length;
    at = space(JsonLexer.byteOrderMark(bytes, start, end));
    while (at < end && !abandoned) {
      step();
      at = space(at);
      abandoned |= at < end && (values > MOST_VALUES || documents.size() > MOST_DOCUMENTS);
    }
    // It ends as a whole document does, so the missing closers may have been earlier.
    lost |= !open.isEmpty() && (bytes[end - 1] == '}' || bytes[end - 1] == ']');
    endDocument();
  }

  /** The documents found, each valid. There are several if they were run together. */
  public List<byte[]> documents() {
    return documents;
  }

  /** Whether some text belongs to no value of the documents. It could be anyone's. */
  public boolean lostText() {
    return lost;
  }

  /** Whether text was given up between two positions in one of the documents. */
  public boolean hasGap(int document, int after, int upTo) {
    int gap = gaps.get(document).nextSetBit(Math.max(1, after + 1));
    return gap >= 0 && gap <= upTo;
  }

  /** Whether members may be missing or at the wrong depth, so that even a full cast is in doubt. */
  public boolean doubtful() {
    return abandoned || headless;
  }

  private void step() {
    byte next = bytes[at];
    if (next == ',') {
      at++;
    } else if (next == '}' || next == ']') {
      close(at++);
    } else if (open.isEmpty() ? isOpener(at) : !inObject()) {
      value("");
    } else if (open.isEmpty()) {
      resume(at);
    } else {
      member();
    }
  }

  private void member() {
    int nameEnd = quoted(at);
    int colon = nameEnd == INVALID ? end : space(nameEnd);
    if (colon < end && bytes[colon] == ':') {
      String name = string(at, nameEnd);
      lost |= name.isEmpty();
      at = space(colon + 1);
      if (at < end) {
        value((name.isEmpty() ? UNREADABLE_NAME : name) + ":");
      }
    } else if (colon == end
        && isQuote(at)
        && isPlainFrom(at + 1, nameEnd == INVALID ? end : nameEnd - 1)) {
      at = end;
    } else {
      resume(at);
    }
  }

  private void value(String prefix) {
    if (isOpener(at)) {
      begin(prefix, bytes[at++]);
      return;
    }
    int start = at;
    int after = isQuote(start) ? quoted(start) : bare(start);
    if (after > start && endsValue(after)) {
      // With nothing after it, a number may have had more digits.
      boolean whole = after < end && lexer.scalar(bytes, start, after) == after;
      String text = isQuote(start) ? string(start, after) : whole ? text(start, after) : "";
      lost |= text.isEmpty() && isOverwritten(start, after);
      append(prefix, text.isEmpty() ? UNREADABLE_VALUE : text);
      at = after;
    } else if (after == INVALID && nextMember(start) == end) {
      append(prefix, cutString(start));
      lost |= !isPlainFrom(start + 1, end) && !holdsJson(start);
      at = end;
    } else {
      append(prefix, UNREADABLE_VALUE);
      resume(start);
    }
  }

  /** A string that was cut short is kept only if it holds JSON, whose whole tokens still count. */
  private String cutString(int start) {
    for (int cut = 0; holdsJson(start) && cut <= MOST_BYTES_OF_HALF_A_CHARACTER; cut++) {
      String closed = '"' + text(start + 1, Math.max(start + 1, end - cut)) + '"';
      if (isString(closed)) {
        return closed;
      }
    }
    return UNREADABLE_VALUE;
  }

  private boolean holdsJson(int start) {
    return start + 2 < end && isOpener(start + 1) && "\\{ ".indexOf(bytes[start + 2]) >= 0;
  }

  /** Gives up the text from there to the next member, and follows only its brackets. */
  private void resume(int from) {
    lost = true;
    gapsInOut.set(out.length());
    at = nextMember(from);
    if (open.length() == 1) {
      sureUpTo = out.length();
    }
    for (int skipped = from; skipped < at && at < end && !abandoned; skipped++) {
      if (isOpener(skipped)) {
        if (bytes[skipped] == '{' && !followsSeparator(from, skipped)) {
          endDocument();
        }
        begin(inObject() ? UNREADABLE_NAME + ":" : "", bytes[skipped]);
      } else if (bytes[skipped] == '}' || bytes[skipped] == ']') {
        close(skipped);
      }
    }
    if (at < end && !inObject()) {
      boolean outermost = open.isEmpty();
      begin("", (byte) '{');
      headless |= outermost;
      sureUpTo = outermost ? out.length() : sureUpTo;
    }
  }

  private boolean followsSeparator(int from, int position) {
    int before = position - 1;
    while (before >= from && bytes[before] == ' ') {
      before--;
    }
    return before >= from && ":,[".indexOf(bytes[before]) >= 0;
  }

  private void begin(String prefix, byte opener) {
    if (open.length() == MOST_DEPTH) {
      abandoned = true;
      return;
    }
    append(prefix, String.valueOf((char) opener));
    open.append(opener == '{' ? '}' : ']');
  }

  private void close(int position) {
    int next = space(position + 1);
    boolean goesOn =
        next < end
            && (bytes[next] == '}'
                || bytes[next] == ']'
                || (bytes[next] == ',' && nameEnd(space(next + 1)) != INVALID));
    if (open.length() == 1 && goesOn) {
      // An opener is missing, so the members since the damage were not the outermost ones.
      out.setLength(sureUpTo < 0 ? out.length() : sureUpTo);
      gapsInOut.set(out.length());
      lost = true;
    } else if (open.length() == 1) {
      headless = false;
      endDocument();
    } else if (!open.isEmpty()) {
      out.append(open.charAt(open.length() - 1));
      open.setLength(open.length() - 1);
    }
  }

  private void endDocument() {
    if (!out.isEmpty()) {
      documents.add(out.append(open.reverse()).toString().getBytes(ISO_8859_1));
      gaps.add(gapsInOut);
    }
    gapsInOut = new BitSet();
    out.setLength(0);
    open.setLength(0);
    sureUpTo = -1;
  }

  private void append(String prefix, String text) {
    boolean first = out.isEmpty() || "{[".indexOf(out.charAt(out.length() - 1)) >= 0;
    out.append(first ? "" : ",").append(prefix).append(text);
    values++;
  }

  /** Where the next valid name and colon start, or the end. */
  private int nextMember(int from) {
    int next = from;
    while (next < end && nameEnd(next) == INVALID) {
      next++;
    }
    return next;
  }

  private int nameEnd(int start) {
    if (start == end || bytes[start] != '"' || (start > 0 && bytes[start - 1] == '\\')) {
      return INVALID;
    }
    int after = lexer.string(bytes, start, end);
    return after != INVALID && space(after) < end && bytes[space(after)] == ':' ? after : INVALID;
  }

  /** Whether what comes next shows that a value really ended there. A comma may be missing. */
  private boolean endsValue(int after) {
    int next = space(after);
    return next == end
        || ",}]".indexOf(bytes[next]) >= 0
        || ((next > after || isQuote(after - 1)) && nameEnd(next) != INVALID);
  }

  /** The end of a string in either kind of quotes, whatever is in it. */
  private int quoted(int start) {
    for (int next = start + 1; isQuote(start) && next < end; next += bytes[next] == '\\' ? 2 : 1) {
      if (bytes[next] == bytes[start]) {
        return next + 1;
      }
    }
    return INVALID;
  }

  private int bare(int start) {
    int next = start;
    while (next < end && " \t\r\n,:{}[]\"'".indexOf(bytes[next]) < 0) {
      next++;
    }
    return next;
  }

  /** A quoted token as a valid JSON string, or nothing if it cannot be one. */
  private String string(int start, int after) {
    String string = '"' + text(start + 1, after - 1) + '"';
    return isString(string) ? string : "";
  }

  private boolean isString(String text) {
    return lexer.string(text.getBytes(ISO_8859_1), 0, text.length()) == text.length();
  }

  /** Whether the bytes could be part of one name or string, with nothing run on to it. */
  private boolean isPlainFrom(int start, int stop) {
    return text(start, stop).chars().noneMatch(next -> next == '{' || next == '}');
  }

  /** Whether a token has bytes that no text has, which may stand where other members were. */
  private boolean isOverwritten(int start, int stop) {
    return text(start, stop).chars().anyMatch(next -> next < '\t');
  }

  private boolean inObject() {
    return !open.isEmpty() && open.charAt(open.length() - 1) == '}';
  }

  private boolean isOpener(int position) {
    return bytes[position] == '{' || bytes[position] == '[';
  }

  private boolean isQuote(int position) {
    return bytes[position] == '"' || bytes[position] == '\'';
  }

  private int space(int start) {
    return JsonLexer.space(bytes, start, end);
  }

  private String text(int start, int stop) {
    return new String(bytes, start, stop - start, ISO_8859_1);
  }
}
