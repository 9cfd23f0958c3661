package io.shredlog.partitions.producers;

import io.shredlog.partitions.producers.ProducerWindow.Written;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The windows of a partition's idle producers, packed into a row of four longs for each batch. They
 * are slower to find, and a window of one batch takes an eighth of its usual room.
 */
final class ProducerShelf {
  static final int ROW_BYTES = 4 * Long.BYTES;

  private static final int ROW = 4;
  private static final int PRODUCER = 0;
  private static final int LIFE_AND_EPOCH = 1;
  private static final int SEQUENCE_AND_COUNT = 2;
  private static final int OFFSET = 3;
  private static final int BUCKETS = 1024;

  /** No array is empty or ever changed, so a snapshot can share them. */
  private final Map<Integer, long[]> buckets = new TreeMap<>();

  private long rows;

  long rows() {
    return rows;
  }

  List<long[]> saved() {
    return List.copyOf(buckets.values());
  }

  void restore(List<long[]> saved) {
    buckets.clear();
    rows = 0;
    saved.forEach(bucket -> replace(bucketOf(bucket[PRODUCER]), bucket));
  }

  /** Adds windows that are not here, to be kept for that long. */
  void add(List<ProducerWindow> windows, long lifeMillis) {
    windows.stream()
        .collect(Collectors.groupingBy(window -> bucketOf(window.producerId())))
        .forEach(
            (number, some) ->
                replace(
                    number,
                    LongStream.concat(
                            Arrays.stream(bucket(number)),
                            some.stream().flatMapToLong(window -> rowsOf(window, lifeMillis)))
                        .toArray()));
  }

  @Nullable ProducerWindow find(long producerId) {
    long[] bucket = bucket(bucketOf(producerId));
    List<Written> batches = new ArrayList<>();
    short epoch = 0;
    for (int at = 0; at < bucket.length; at += ROW) {
      if (bucket[at + PRODUCER] == producerId) {
        epoch = (short) bucket[at + LIFE_AND_EPOCH];
        long numbers = bucket[at + SEQUENCE_AND_COUNT];
        batches.add(new Written((int) (numbers >> 32), (int) numbers, bucket[at + OFFSET]));
      }
    }
    return batches.isEmpty() ? null : new ProducerWindow(producerId, epoch, batches, 0);
  }

  /** Removes a producer's window, and gives it. */
  @Nullable ProducerWindow take(long producerId) {
    ProducerWindow window = find(producerId);
    if (window != null) {
      long[] bucket = bucket(bucketOf(producerId));
      replace(bucketOf(producerId), keep(bucket, at -> bucket[at + PRODUCER] != producerId));
    }
    return window;
  }

  /** Lets time pass, and drops the windows whose life is over. */
  void age(long millis) {
    long passed = millis << Short.SIZE;
    for (int number : List.copyOf(buckets.keySet())) {
      long[] bucket = bucket(number);
      long[] left = keep(bucket, at -> bucket[at + LIFE_AND_EPOCH] >> Short.SIZE > millis);
      for (int at = 0; at < left.length; at += ROW) {
        left[at + LIFE_AND_EPOCH] -= passed;
      }
      replace(number, left);
    }
  }

  private static LongStream rowsOf(ProducerWindow window, long lifeMillis) {
    return window.batches().stream()
        .flatMapToLong(
            batch ->
                LongStream.of(
                    window.producerId(),
                    lifeMillis << Short.SIZE | Short.toUnsignedLong(window.epoch()),
                    (long) batch.firstSequence() << 32 | batch.count(),
                    batch.baseOffset()));
  }

  /** A copy of the rows whose places pass a test. */
  private static long[] keep(long[] bucket, IntPredicate wanted) {
    long[] kept = new long[bucket.length];
    int length = 0;
    for (int at = 0; at < bucket.length; at += ROW) {
      if (wanted.test(at)) {
        System.arraycopy(bucket, at, kept, length, ROW);
        length += ROW;
      }
    }
    return length == kept.length ? kept : Arrays.copyOf(kept, length);
  }

  private long[] bucket(int number) {
    long[] bucket = buckets.get(number);
    return bucket == null ? new long[0] : bucket;
  }

  private void replace(int number, long[] bucket) {
    rows += (bucket.length - bucket(number).length) / ROW;
    if (bucket.length == 0) {
      buckets.remove(number);
    } else {
      buckets.put(number, bucket);
    }
  }

  private static int bucketOf(long producerId) {
    return Math.floorMod(producerId, BUCKETS);
  }
}
