package io.shredlog.sealing.schema;

import io.shredlog.sealing.json.Document;
import io.shredlog.sealing.json.JsonDocument;
import io.shredlog.sealing.json.JsonTape;
import org.jspecify.annotations.Nullable;

/** A record's key or value in Avro or Protobuf. Reusable, and not thread-safe. */
public final class BinaryDocument implements Document {
  private final BinaryTape tape = new BinaryTape();
  private final AvroScanner avro = new AvroScanner(tape);
  private final ProtobufScanner protobuf = new ProtobufScanner(tape);
  private final JsonDocument inner = new JsonDocument(this);

  BinaryDocument(boolean readsPastDamage) {
    protobuf.readsPastDamage = readsPastDamage;
  }

  JsonTape.Result scan(
      Schema schema, Field root, byte[] bytes, int start, int length, boolean listsNulls) {
    tape.begin(schema, bytes);
    protobuf.listsNulls = listsNulls;
    return schema.format() == Schema.Format.AVRO
        ? avro.scan(root, bytes, start, start + length)
        : protobuf.scan(root, bytes, start, start + length);
  }

  void release() {
    tape.release();
    inner.release();
  }

  @Override
  public BinaryTape tape() {
    return tape;
  }

  @Override
  public byte[] bytes() {
    return tape.bytes();
  }

  @Override
  public int inRecord(int position) {
    return position;
  }

  @Override
  public @Nullable Document outer() {
    return null;
  }

  @Override
  public int string() {
    return 0;
  }

  @Override
  public int nesting() {
    return 0;
  }

  @Override
  public JsonTape.Result scanInside(int string) {
    int start = tape.contentStart(string);
    return inner.scanAs(string, bytes(), start, tape.end(string) - start);
  }

  @Override
  public JsonDocument inner() {
    return inner;
  }
}
