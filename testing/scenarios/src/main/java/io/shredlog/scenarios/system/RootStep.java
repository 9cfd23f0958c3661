package io.shredlog.scenarios.system;

/** The steps of an erasure's change of root, as registry/keeper/README.md numbers them. */
enum RootStep {
  ERASURE_ENTRY("the tombstone is committed"),
  SLOTS("a shard has reported its slots"),
  DEPOSIT("too few keepers have the new root"),
  COMMIT("enough have it, and it is being committed"),
  DESTROY("the old shares are being destroyed"),
  RECORD("they are gone, and that is being recorded");

  private final String words;

  RootStep(String words) {
    this.words = words;
  }

  String words() {
    return "root change step " + (ordinal() + 1) + " (" + words + ")";
  }
}
