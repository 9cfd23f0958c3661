package io.shredlog.policytools.survey;

/** What a survey counts about the values at one place. */
public enum Trait {
  SEEN,
  /** The total size of the values, not a count of them. */
  BYTES,
  NULL,
  OBJECT,
  /** An object with so many different names that they must be data. */
  MAP,
  LIST,
  NUMBER,
  BOOLEAN,
  STRING,
  NOT_JSON,
  EMAIL,
  PHONE,
  /** Two to four capitalised words. */
  NAME,
  IP_ADDRESS,
  /** Text with a space in it, of no other kind here. */
  PROSE,
  TIME,
  /** A number, or one word with a digit in it, as made-up ids are. */
  OPAQUE,
  /** Empty text, or a usual word for nobody. */
  PLACEHOLDER,
  /** A string or key that holds a JSON object or list. It is not counted as a string. */
  HOLDS_JSON,
  /** Base64 and the like, which could hold anything. */
  ENCODED,
  /** A key, header or value that is not text. */
  BINARY,
  FOUR_BYTES,
  EIGHT_BYTES,
  SIXTEEN_BYTES,
  /** An object or list that was too deep, or one too many, to be read. */
  UNREAD,
  /** A field that its format does not allow to be null. */
  REQUIRED,
  /** Text that is a whole number. */
  DIGITS,
  /** A value whose schema has a name, which can be its type. */
  NAMED_BY_SCHEMA,
  /** A key that decodes to one string or number, under the schema that it seems to name. */
  FRAMED,
  /** A scalar that the policy's own plan seals. */
  IN_A_HOLE,
  /** One that it leaves as it is, and that is more than a type's empty value. */
  LEFT_CLEAR,
  /** An id inside other text, as in {@code Struct{id=17}} or {@code users/17}. */
  WRAPPED_ID,
  /** An id whose bytes are spelt in base64 or hexadecimal. */
  ENCODED_ID
}
