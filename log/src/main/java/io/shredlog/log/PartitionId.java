package io.shredlog.log;

/** One partition of a stream. */
public record PartitionId(String stream, int index) {
  @Override
  public String toString() {
    return stream + "-" + index;
  }
}
