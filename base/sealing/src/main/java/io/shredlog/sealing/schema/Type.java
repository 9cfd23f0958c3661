package io.shredlog.sealing.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * An Avro or Protobuf type, as far as its encoding goes. Types may form cycles, so a record gets
 * its members after it is made. Nothing may change once it is part of a {@link Schema}.
 */
public final class Type {
  /** How a value is encoded. Avro's int and long are the zigzag ones. */
  public enum Kind {
    NULL,
    BOOLEAN,
    ZIGZAG32,
    ZIGZAG64,
    INT32,
    INT64,
    UINT32,
    UINT64,
    FIXED32,
    FIXED64,
    SFIXED32,
    SFIXED64,
    FLOAT,
    DOUBLE,
    ENUM,
    STRING,
    BYTES,
    FIXED,
    RECORD,
    LIST,
    MAP,
    UNION
  }

  /** What a string or some bytes stand for, where that changes their text or their empty value. */
  public enum Meaning {
    PLAIN,
    /** A string that must be UTF-8. */
    CHECKED_TEXT,
    UUID,
    DECIMAL,
    BIG_DECIMAL
  }

  /** What it means that a Protobuf field is not in its message. */
  public enum Absence {
    /** It has no value. */
    NULL,
    /** It has its type's empty value. */
    EMPTY,
    /** Another of its oneof may be set. */
    OTHER_CHOICE,
    INVALID
  }

  /**
   * A record's field. Only Protobuf has numbers, and fields that can be absent.
   *
   * @param lastChoice the highest number in its oneof, or 0
   */
  public record Member(String name, Type type, int number, Absence absence, int lastChoice) {
    public Member(String name, Type type, int number, Absence absence) {
      this(name, type, number, absence, 0);
    }

    public Member(String name, Type type) {
      this(name, type, 0, Absence.INVALID);
    }
  }

  final Kind kind;
  final String name;

  /** A record's fields, a list's element, a map's key and value, or a union's branches. */
  final List<Member> members = new ArrayList<>();

  Meaning meaning = Meaning.PLAIN;
  int scale;
  int size;
  Map<Integer, String> symbols = Map.of();
  int emptySymbol;

  /** The name is the entity type of a value that is all of this type. */
  public Type(Kind kind, String name) {
    this.kind = kind;
    this.name = name;
  }

  public static Type fixed(String name, int size) {
    var type = new Type(Kind.FIXED, name);
    type.size = size;
    return type;
  }

  /** An erased value reads as the empty symbol. */
  public static Type enumeration(String name, Map<Integer, String> symbols, int emptySymbol) {
    var type = new Type(Kind.ENUM, name);
    type.symbols = Map.copyOf(symbols);
    type.emptySymbol = emptySymbol;
    return type;
  }

  public static Type list(Type element) {
    return new Type(Kind.LIST, "array").add(new Member("", element));
  }

  public static Type map(Type key, Type value) {
    return new Type(Kind.MAP, "map")
        .add(new Member("", key, 1, Absence.EMPTY))
        .add(new Member("", value, 2, Absence.EMPTY));
  }

  public static Type union(List<Type> branches) {
    var type = new Type(Kind.UNION, "union");
    branches.forEach(branch -> type.add(new Member("", branch)));
    return type;
  }

  public Type add(Member member) {
    members.add(member);
    return this;
  }

  /** The scale is a decimal's. */
  public Type meaning(Meaning meaning, int scale) {
    this.meaning = meaning;
    this.scale = scale;
    return this;
  }
}
