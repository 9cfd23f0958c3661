package io.shredlog.formats;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.avro.Schema;
import org.apache.avro.Schema.Field;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

final class GeneratedAvro implements GeneratedSchema {
  private static final List<Schema.Type> SCALARS =
      List.of(
          Schema.Type.STRING,
          Schema.Type.INT,
          Schema.Type.LONG,
          Schema.Type.BOOLEAN,
          Schema.Type.BYTES,
          Schema.Type.FLOAT,
          Schema.Type.DOUBLE);

  private static final int MOST_ITEMS = 100_000;

  private final Random random;
  private final Ownership owners;
  private final Schema root;
  private int names;
  private boolean odd;

  GeneratedAvro(Random random) {
    this.random = random;
    owners = new Ownership(random);
    Schema bid = record("Bid", 2, new Field("by", Schema.create(Schema.Type.INT)));
    root =
        record(
            "Order",
            3,
            new Field("a", Schema.create(Schema.Type.LONG)),
            new Field("b", Schema.create(Schema.Type.STRING)),
            new Field("bids", Schema.createArray(bid)),
            new Field("votes", Schema.createMap(type(2))));
    rule("$", root);
  }

  private Schema record(String name, int depth, Field... given) {
    Schema record = Schema.createRecord(name, null, "shop", false);
    var fields = new ArrayList<>(List.of(given));
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      fields.add(new Field("f" + left, type(depth)));
    }
    if (given.length == 0 && random.nextInt(4) == 0) {
      fields.add(new Field("next", Schema.createUnion(record, Schema.create(Schema.Type.NULL))));
    }
    Collections.shuffle(fields, random);
    record.setFields(fields);
    return record;
  }

  private Schema type(int depth) {
    if (random.nextInt(3) > 0) {
      return branch(depth);
    }
    var branches = new LinkedHashMap<String, Schema>();
    for (int left = 1 + random.nextInt(3); left > 0; left--) {
      Schema branch = random.nextInt(3) == 0 ? Schema.create(Schema.Type.NULL) : branch(depth);
      branches.put(branch.getFullName(), branch);
    }
    return Schema.createUnion(List.copyOf(branches.values()));
  }

  private Schema branch(int depth) {
    return switch (random.nextInt(depth > 0 ? 9 : 5)) {
      case 3 -> Schema.createEnum("E" + names++, null, "shop", List.of("X", "Y", "Z"));
      case 4 -> Schema.createFixed("F" + names++, null, "shop", 1 + random.nextInt(5));
      case 5 -> Schema.createArray(type(depth - 1));
      case 6 -> Schema.createMap(type(depth - 1));
      case 7, 8 -> record("R" + names++, depth - 1);
      default -> Schema.create(SCALARS.get(random.nextInt(SCALARS.size())));
    };
  }

  private void rule(String path, Schema type) {
    List<Schema> set =
        (type.isUnion() ? type.getTypes() : List.of(type))
            .stream().filter(branch -> branch.getType() != Schema.Type.NULL).toList();
    Schema.Type only = set.size() == 1 ? set.getFirst().getType() : Schema.Type.NULL;
    if (owners.descends(
        path, only == Schema.Type.RECORD || only == Schema.Type.ARRAY || only == Schema.Type.MAP)) {
      Schema whole = set.getFirst();
      if (only == Schema.Type.RECORD) {
        whole.getFields().forEach(field -> rule(path + "." + field.name(), field.schema()));
      } else {
        rule(path + "[*]", only == Schema.Type.MAP ? whole.getValueType() : whole.getElementType());
      }
    }
  }

  @Override
  public io.shredlog.sealing.schema.Schema.Format format() {
    return io.shredlog.sealing.schema.Schema.Format.AVRO;
  }

  @Override
  public String text() {
    return root.toString();
  }

  @Override
  public String policy() {
    return owners.policy("shop.Order");
  }

  @Override
  public byte[] indexes() {
    return new byte[0];
  }

  @Override
  public byte[] payload(boolean odd) {
    this.odd = odd;
    var out = new Encoded();
    write("", root, out);
    return out.toByteArray();
  }

  private int padding() {
    return odd && random.nextInt(5) == 0 ? 1 + random.nextInt(2) : 0;
  }

  private void string(byte[] text, Encoded out) {
    out.zigzag(text.length, padding()).bytes(text);
  }

  private void write(String name, Schema type, Encoded out) {
    int person = 1 + random.nextInt(Ownership.PEOPLE.size());
    switch (type.getType()) {
      case NULL -> {}
      case BOOLEAN -> out.write(random.nextInt(2));
      case INT, LONG ->
          out.zigzag(name.matches("a|by") ? person : random.nextInt(-2, 3) * 999L, padding());
      case FLOAT -> out.bytes(new byte[] {1, 2, 3, (byte) person});
      case DOUBLE -> out.bytes(new byte[] {1, 2, 3, 4, 5, 6, 7, (byte) person});
      case STRING, BYTES ->
          string(name.equals("b") ? utf8("" + person) : Encoded.text(random), out);
      case FIXED -> out.bytes(Encoded.random(random, type.getFixedSize()));
      case ENUM -> out.zigzag(random.nextInt(3), padding());
      case RECORD -> type.getFields().forEach(field -> write(field.name(), field.schema(), out));
      case UNION -> {
        int branch = random.nextInt(type.getTypes().size());
        write("", type.getTypes().get(branch), out.zigzag(branch, padding()));
      }
      case ARRAY -> blocks((_, block) -> write("", type.getElementType(), block), out);
      case MAP ->
          blocks(
              (n, block) -> {
                string(utf8(Ownership.PEOPLE.get((person + n) % 4)), block);
                write("", type.getValueType(), block);
              },
              out);
    }
  }

  private static byte[] utf8(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private void blocks(BiConsumer<Integer, Encoded> item, Encoded out) {
    for (int done = 0, total = random.nextInt(4); done < total; ) {
      int count = odd ? 1 + random.nextInt(total - done) : total;
      var block = new Encoded();
      for (int end = done + count; done < end; done++) {
        item.accept(done, block);
      }
      if (odd && random.nextBoolean()) {
        string(block.toByteArray(), out.zigzag(-count, padding()));
      } else {
        out.zigzag(count, padding()).bytes(block.toByteArray());
      }
    }
    out.zigzag(0, padding());
  }

  /**
   * Avro's reader ignores a block's size and its skipper trusts it, so both must get to the end.
   */
  @Override
  public @Nullable Object decode(byte[] payload) {
    try {
      BinaryDecoder skipped = DecoderFactory.get().binaryDecoder(payload, null);
      BinaryDecoder read = DecoderFactory.get().binaryDecoder(payload, null);
      Object datum = reader().read(null, read);
      GenericDatumReader.skip(root, skipped);
      return read.isEnd() && skipped.isEnd() ? datum : null;
    } catch (IOException | RuntimeException _) {
      return null;
    }
  }

  /** Avro checks a damaged count against the bytes that are left, but some items take none. */
  private GenericDatumReader<Object> reader() {
    return new GenericDatumReader<>(root, root, new GenericData().setFastReaderEnabled(false)) {
      @Override
      protected void addToArray(Object array, long position, Object item) {
        Objects.checkIndex(position, MOST_ITEMS);
        super.addToArray(array, position, item);
      }
    };
  }

  @Override
  public Object without(byte[] payload, Set<String> erased) {
    var order = (GenericRecord) Objects.requireNonNull(decode(payload));
    var cast = Map.of("a", order.get("a").toString(), "b", order.get("b").toString());
    return Objects.requireNonNull(without("$", root, order, cast, erased));
  }

  private @Nullable Object without(
      String path,
      Schema declared,
      @Nullable Object value,
      Map<String, String> outer,
      Set<String> erased) {
    var cast =
        path.equals("$.bids[*]") && value instanceof GenericRecord bid
            ? Ownership.with(outer, "bidder", bid.get("by"))
            : outer;
    if (value == null || owners.isErased(path, cast, erased)) {
      return empty(declared);
    }
    Schema type =
        declared.isUnion()
            ? declared.getTypes().get(GenericData.get().resolveUnion(declared, value))
            : declared;
    if (value instanceof GenericRecord record) {
      for (Field field : type.getFields()) {
        record.put(
            field.pos(),
            without(
                path + "." + field.name(), field.schema(), record.get(field.pos()), cast, erased));
      }
    } else if (value instanceof List<?> list) {
      var left = new GenericData.Array<@Nullable Object>(0, type);
      list.forEach(
          item -> left.add(without(path + "[*]", type.getElementType(), item, cast, erased)));
      return left;
    } else if (value instanceof Map<?, ?> map) {
      var left = new HashMap<Object, @Nullable Object>();
      boolean votes = path.equals("$.votes");
      map.forEach(
          (key, item) ->
              left.put(
                  votes && erased.contains(key.toString())
                      ? new Utf8("shredlog_" + position(map, key))
                      : key,
                  without(
                      path + "[*]",
                      type.getValueType(),
                      item,
                      votes ? Ownership.with(cast, "voter", key) : cast,
                      erased)));
      return left;
    }
    return value;
  }

  /** A map's keys were written counting on from some person, and it never has all of them. */
  private static int position(Map<?, ?> map, Object key) {
    int position = 0;
    int person = Ownership.PEOPLE.indexOf(key.toString());
    while (map.containsKey(new Utf8(Ownership.PEOPLE.get((person + 3 - position) % 4)))) {
      position++;
    }
    return position;
  }

  private static Schema emptyBranch(Schema union) {
    return union.getTypes().stream()
        .min(Comparator.comparingInt(GeneratedAvro::emptySize))
        .orElseThrow();
  }

  private static int emptySize(Schema type) {
    return switch (type.getType()) {
      case NULL -> 0;
      case FLOAT -> 4;
      case DOUBLE -> 8;
      case FIXED -> type.getFixedSize();
      case RECORD -> type.getFields().stream().mapToInt(field -> emptySize(field.schema())).sum();
      case UNION -> 1 + (type.isNullable() ? 0 : emptySize(emptyBranch(type)));
      default -> 1;
    };
  }

  private static @Nullable Object empty(Schema type) {
    return switch (type.getType()) {
      case NULL -> null;
      case UNION -> type.isNullable() ? null : empty(emptyBranch(type));
      case BOOLEAN -> false;
      case INT -> 0;
      case LONG -> 0L;
      case FLOAT -> 0f;
      case DOUBLE -> 0d;
      case STRING -> new Utf8();
      case BYTES -> ByteBuffer.allocate(0);
      case FIXED -> new GenericData.Fixed(type);
      case ENUM -> new GenericData.EnumSymbol(type, "X");
      case ARRAY -> new GenericData.Array<>(0, type);
      case MAP -> Map.of();
      case RECORD -> {
        var record = new GenericData.Record(type);
        type.getFields().forEach(field -> record.put(field.pos(), empty(field.schema())));
        yield record;
      }
    };
  }
}
