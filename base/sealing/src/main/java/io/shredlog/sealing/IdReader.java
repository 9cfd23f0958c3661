package io.shredlog.sealing;

import io.shredlog.records.Bytes;
import io.shredlog.sealing.ids.CaseFolding;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import io.shredlog.sealing.ids.Purpose;
import io.shredlog.sealing.ids.SipHash;
import io.shredlog.sealing.json.Document;
import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.json.Tape;
import io.shredlog.sealing.json.Utf8;
import io.shredlog.sealing.policy.CompiledPolicy;
import io.shredlog.sealing.policy.PersonRule;
import io.shredlog.sealing.schema.BinaryTape;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Reads an id from an event, and hashes it as {@link PersonHasher#hash(PersonId)} would hash its
 * text. Each {@code read} method returns whether there was any text; its bytes must then stay until
 * the next.
 */
final class IdReader {
  private static final int UUID_LENGTH = 36;

  final SipHash hash = new SipHash();

  /** Another id of the person last hashed, which is theirs alone: 0.1.0's, or a second reading. */
  @Nullable KeyId former;

  /**
   * The id that earlier releases gave the person last hashed, if theirs was read with its quotes.
   */
  @Nullable KeyId alias;

  /** The own id of the person last hashed, if that was for a purpose. */
  @Nullable KeyId own;

  /** Whether the last hash is that of its prefix and the very bytes that the event has. */
  boolean isVerbatim;

  // The text last read, where it lies.
  private byte[] text = {};
  private int textStart;
  private int textLength;

  private final Bytes spelt = new Bytes();
  private final Bytes person = new Bytes();
  private final PersonHasher hasher;
  private final CompiledPolicy policy;
  private final boolean readsAsEarlier;
  private final StreamRules rules;
  private final EventLives lives;
  // While an id is hashed for a purpose. Which of a person's ids counts then goes by that purpose.
  private @Nullable Purpose purpose;

  // The text, if it has half a surrogate pair, which its bytes can't be decoded to.
  private @Nullable String halved;

  // The name that a binary id has under a policy that doesn't say how to read it.
  private @Nullable String hexadecimal;

  // A key or header that is a JSON string, with its quotes.
  private @Nullable String quoted;

  // Avro bytes with what seemed to be their length, which Confluent's serializers leave out.
  private @Nullable String bare;

  IdReader(StreamRules rules, EventLives lives) {
    this.lives = lives;
    this.readsAsEarlier = EarlierReading.isIn(rules);
    this.hasher = rules.hasher();
    this.rules = rules;
    this.policy = rules.policy().compiled();
  }

  /** Reads a valid JSON value. Only a string or a number has text. */
  boolean readValue(byte[] bytes, int start, int length) {
    if (JsonText.isSpeltPlainly(bytes, start, length)) {
      int quote = bytes[start] == '"' ? 1 : 0;
      return set(bytes, start + quote, length - 2 * quote);
    }
    return bytes[start] <= '9' && set(JsonText.of(bytes, start, length));
  }

  /** Reads an Avro or Protobuf value. Bytes are read as a key's are, if the policy says how. */
  boolean readValue(BinaryTape tape, int value, PersonRule.@Nullable Binary as) {
    if (!tape.canBeId(value)) {
      return false;
    }
    if (as != null && tape.isBytes(value)) {
      int start = tape.contentStart(value);
      return readBytes(tape.bytes(), start, tape.end(value) - start, as);
    }
    spelt.clear();
    tape.putText(value, spelt);
    set(spelt.array(), 0, spelt.size());
    if (!readsAsEarlier && tape.mayBeBare(value)) {
      var whole = new Bytes();
      tape.putBareText(whole);
      bare = new String(whole.array(), 0, whole.size(), StandardCharsets.UTF_8);
    }
    return true;
  }

  /** Reads a document's value, which has text only if it is a scalar. */
  boolean read(Document document, int value) {
    Tape tape = document.tape();
    return tape instanceof BinaryTape binary
        ? readValue(binary, value, null)
        : readValue(document.bytes(), tape.start(value), tape.length(value));
  }

  boolean readName(Tape tape, int member) {
    return set(tape.name(member));
  }

  /**
   * A key or header that is not text is named in hexadecimal, so that it can still be typed. One
   * that is a JSON string is named by the text that it holds, as it would be in a value.
   */
  boolean readBytes(byte[] bytes, int start, int length, PersonRule.@Nullable Binary as) {
    boolean isText = Utf8.isText(bytes, start, start + length);
    boolean asText = as == null || as == PersonRule.Binary.BYTES;
    if (!readsAsEarlier
        && isText
        && (asText || (as == PersonRule.Binary.UUID && length > UUID_LENGTH))
        && JsonText.isString(bytes, start, length)) {
      set(JsonText.of(bytes, start, length));
      quoted = new String(bytes, start, length, StandardCharsets.UTF_8);
      return asText || PersonId.isUuid(decoded());
    }
    if (as == null || asText || length == 0) {
      return isText ? set(bytes, start, length) : set(hex(bytes, start, length));
    }
    boolean read = readBinary(ByteBuffer.wrap(bytes, start, length), as);
    hexadecimal = isText || !read ? null : hex(bytes, start, length);
    return read;
  }

  private static String hex(byte[] bytes, int start, int length) {
    return Utf8.hexadecimal(bytes, start, start + length);
  }

  /** Bytes of the wrong length name nobody: under any other name, an erasure would miss them. */
  private boolean readBinary(ByteBuffer id, PersonRule.Binary as) {
    int length = id.remaining();
    return switch (as) {
      case INT32 -> length == Integer.BYTES && set(Integer.toString(id.getInt()));
      case INT64 -> length == Long.BYTES && set(Long.toString(id.getLong()));
      case BYTES -> throw new IllegalArgumentException("Bytes are read as text");
      case UUID ->
          length == 2 * Long.BYTES
              ? set(new UUID(id.getLong(), id.getLong()).toString())
              : set(id.array(), id.position(), length) && PersonId.isUuid(string());
    };
  }

  /** Whether the text read is empty or a placeholder. */
  boolean namesNobody() {
    return textLength == 0
        || (quoted != null
            && policy.notIds().get(policy.ignoresCase() ? CaseFolding.fold(quoted) : quoted)
                != null)
        || (policy.ignoresCase()
                ? policy.notIds().get(CaseFolding.fold(decoded()))
                : policy.notIds().get(text, textStart, textLength))
            != null;
  }

  /**
   * Leaves the key id in {@link #hash}.
   *
   * @param wasHexadecimal whether an earlier policy of the stream read that place with no {@code
   *     as}
   */
  void hash(byte[] prefix, @Nullable Purpose forPurpose, boolean wasHexadecimal) {
    if (forPurpose == null) {
      hash(prefix, wasHexadecimal);
      return;
    }
    purpose = forPurpose;
    hash(prefix, wasHexadecimal);
    purpose = null;
    own = new KeyId(hash.hi, hash.lo);
    KeyId id = rules.idFor(forPurpose, own);
    hash.hi = id.hi();
    hash.lo = id.lo();
    former = former == null ? null : rules.idFor(forPurpose, former);
    isVerbatim = false;
  }

  private void hash(byte[] prefix, boolean wasHexadecimal) {
    own = null;
    former = null;
    alias = null;
    hexadecimal = wasHexadecimal ? hexadecimal : null;
    if (policy.ignoresCase()
        || halved != null
        || hexadecimal != null
        || quoted != null
        || bare != null
        || PersonHasher.mayNameADay(prefix, text, textStart, textLength)
        || mayBeUpperCaseUuid()) {
      isVerbatim = false;
      String kind = new String(prefix, StandardCharsets.UTF_8);
      KeyId id = bare == null ? idOf(kind) : eitherOf(idOf(kind), new PersonId(kind + bare));
      hash.hi = id.hi();
      hash.lo = id.lo();
    } else if (prefix.length > 0) {
      person.clear();
      person.put(prefix);
      person.put(text, textStart, textLength);
      hasher.hash(person.array(), person.size(), hash);
    } else {
      hasher.hash(text, textStart, textLength, hash);
    }
    if (lives.matter && lives.mayConcern(hash.hi, hash.lo)) {
      takeLaterLife(new String(prefix, StandardCharsets.UTF_8));
    }
  }

  /** No earlier release knew that life, so it goes by today's reading alone. */
  private void takeLaterLife(String kind) {
    KeyId later = lives.laterIdOf(hasher.hashUnder(rules.policy(), new PersonId(kind + decoded())));
    if (later == null && bare != null) {
      later = lives.laterIdOf(hasher.hashUnder(rules.policy(), new PersonId(kind + bare)));
    }
    if (later != null) {
      hash.hi = later.hi();
      hash.lo = later.lo();
      former = null;
      isVerbatim = false;
    }
  }

  /** The two differ by a byte that counts the rest, so no one else has the wrong one. */
  private KeyId eitherOf(KeyId id, PersonId otherwise) {
    KeyId other =
        policy.ignoresCase() ? hasher.hashIgnoringCase(otherwise) : hasher.hash(otherwise);
    former = isErased(id) || isErased(other) ? null : other;
    return isErased(other) ? other : id;
  }

  /** Someone erased under the id that they had before keeps it, so that they get no new key. */
  private KeyId idOf(String prefix) {
    var named = new PersonId(prefix + decoded());
    if (hexadecimal != null) {
      var unread = new PersonId(prefix + hexadecimal);
      if (wasErasedAsAnyone(unread)) {
        return earlierId(unread);
      }
    }
    if (quoted != null) {
      alias = earlierId(new PersonId(prefix + quoted));
      if (isErased(alias)) {
        return alias;
      }
    }
    if (halved != null) {
      PersonId misread = named.withQuestionMarks();
      if (wasErasedAsAnyone(misread)) {
        return earlierId(misread);
      }
    }
    List<KeyId> ofNamesake = hasher.earlierIdsOfNamesake(named);
    if (!ofNamesake.isEmpty()) {
      KeyId earlier = policy.ignoresCase() ? ofNamesake.getFirst() : ofNamesake.getLast();
      if (isErased(ofNamesake.getFirst()) && isErased(earlier)) {
        return earlier;
      }
      alias = alias != null ? alias : earlier;
    }
    if (!policy.ignoresCase()) {
      return hasher.hash(named);
    }
    KeyId id = hasher.hashIgnoringCase(named);
    KeyId lower = CaseFolding.isAscii(named.text()) ? id : hasher.hashInLowerCase(named);
    if (lower.equals(id) || isErased(lower)) {
      return lower;
    }
    // Nor may the erasure of one of the two ids leave a key to be made for the other.
    former = isErased(id) ? null : lower;
    return id;
  }

  /**
   * Whether an id was erased while it could still be the name of someone who is now read otherwise.
   */
  private boolean wasErasedAsAnyone(PersonId id) {
    return isErased(earlierId(id)) && !isErased(hasher.meantExactly(id));
  }

  private KeyId earlierId(PersonId named) {
    return policy.ignoresCase() ? hasher.hashInLowerCase(named) : hasher.hash(named);
  }

  private boolean isErased(KeyId person) {
    KeyId id = purpose == null ? person : rules.idFor(purpose, person);
    return rules.erasureEntries().erasedAt(id.hi(), id.lo()) != 0;
  }

  /** The text last read. */
  String decoded() {
    return halved != null ? halved : string();
  }

  private boolean mayBeUpperCaseUuid() {
    int end = textStart + textLength;
    boolean upper = false;
    if (textLength >= UUID_LENGTH && text[end - UUID_LENGTH + 8] == '-') {
      for (int at = end - UUID_LENGTH; at < end; at++) {
        upper |= (char) (text[at] - 'A') < 6;
      }
    }
    return upper;
  }

  private boolean set(String decoded) {
    byte[] bytes = JsonText.bytesOf(decoded);
    set(bytes, 0, bytes.length);
    isVerbatim = false;
    halved = CaseFolding.isAscii(decoded) || string().equals(decoded) ? null : decoded;
    return true;
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean set(byte[] bytes, int start, int length) {
    isVerbatim = true;
    halved = null;
    hexadecimal = null;
    quoted = null;
    bare = null;
    // Storing a reference costs a memory fence under some collectors.
    if (text != bytes) {
      text = bytes;
    }
    textStart = start;
    textLength = length;
    return true;
  }

  private String string() {
    return new String(text, textStart, textLength, StandardCharsets.UTF_8);
  }

  /** Lets go of the last event. */
  void release() {
    set(spelt.array(), 0, 0);
  }
}
