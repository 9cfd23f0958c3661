package io.shredlog.queue;

/** Every {@code of}th test method of a class, counting from {@code index}. */
record Share(String className, int index, int of) {
  static Share parse(String text) {
    String[] parts = text.split("/", -1);
    return new Share(parts[0], Integer.parseInt(parts[1]), Integer.parseInt(parts[2]));
  }

  String format() {
    return className + "/" + index + "/" + of;
  }
}
