package io.shredlog.acceptance.sealing;

import io.shredlog.benchmark.traffic.Traffic;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealCheck;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.SealedPage;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.block.BlockReader;
import io.shredlog.sealing.block.BlockWriter;
import io.shredlog.sealing.ids.PersonHasher;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Prints what each stage of sealing costs an event of the main job's traffic, on one thread. Its
 * argument is the percentage of people who are erased.
 */
public final class SealingSpeed {
  private static final int EVENTS = 200_000;
  private static final int EVENTS_A_BATCH = 250;
  private static final int ROUNDS = 15;

  private final Map<String, Long> nanos = new LinkedHashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final PersonHasher hasher = new PersonHasher(new byte[16]);
  private final StreamRules rules =
      new StreamRules(Policy.parse(Traffic.policy()), hasher, hasher.quarantine("s", 0));
  private final EventBatch plain = new EventBatch();
  private final EventBatch sealed = new EventBatch();
  private final EventBatch served = new EventBatch();
  private final BatchWriter writer = new BatchWriter(Compression.SPLIT);
  private final KeyBatch keys = new KeyBatch();
  private final SealPlan plan = new SealPlan().forBlocks();
  private final Opening opening = new Opening();
  private final int erasedPercent;
  private final BlockWriter blocks = new BlockWriter();
  private final SealedPage page = new SealedPage();
  private final SealCheck check = new SealCheck(rules, false);
  private ByteBuffer block = ByteBuffer.allocate(0);
  private long storedBytes;

  /** Keeps the compiler from leaving them out. */
  long checksums;

  private SealingSpeed(int erasedPercent) {
    this.erasedPercent = erasedPercent;
  }

  public static void main(String[] args) {
    var speed = new SealingSpeed(args.length == 0 ? 0 : Integer.parseInt(args[0]));
    List<byte[]> history = history();
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    var best = new LinkedHashMap<String, Long>();
    long garbage = 0;
    for (int round = 0; round < ROUNDS; round++) {
      speed.nanos.clear();
      speed.storedBytes = 0;
      long before = threads.getCurrentThreadAllocatedBytes();
      history.forEach(speed::migrate);
      garbage = threads.getCurrentThreadAllocatedBytes() - before;
      speed.nanos.forEach((stage, time) -> best.merge(stage, time, Math::min));
    }
    best.forEach((stage, time) -> System.out.printf("%-18s %5d ns%n", stage, time / EVENTS));
    System.out.printf(
        "bytes an event: %d stored plain, %d stored sealed, %d of garbage%n",
        history.stream().mapToLong(batch -> batch.length).sum() / EVENTS,
        speed.storedBytes / EVENTS,
        garbage / EVENTS);
  }

  private static List<byte[]> history() {
    var traffic = new Traffic(1, EVENTS, EVENTS / 7, 1);
    var made = new io.shredlog.benchmark.traffic.Event();
    var writer = new BatchWriter(Compression.ZSTD_TEXT);
    var batch = new EventBatch();
    var batches = new ArrayList<byte[]>();
    for (int number = 0; number < EVENTS; number++) {
      traffic.generate(number, made);
      var headers = new ArrayList<>(List.of(new Event.Header("source", made.source())));
      if (made.device() != null) {
        headers.add(new Event.Header("device", made.device()));
      }
      batch.add(new Event(number, made.timestamp(), made.key(), made.copyOfValue(), headers));
      if (batch.count() == EVENTS_A_BATCH) {
        batches.add(writer.clear().addAll(batch).toArray());
        batch.clear();
      }
    }
    return batches;
  }

  private void migrate(byte[] batch) {
    time("read plaintext", () -> plain.clear().read(ByteBuffer.wrap(batch)));
    time("scan", () -> plan.scan(rules, plain, Form.PRODUCED, keys.clear()));
    resolve(keys);
    time("seal", () -> plan.seal(random, sealed.clear()));
    time("mask", () -> plan.mask(served.clear()));
    time("write block", this::writeBlock);
    time("write sealed", () -> writer.clear().addAll(sealed).endBatch());
    storedBytes += writer.buffer().remaining();
    time("read sealed", () -> sealed.clear().read(writer.buffer()));
    time("collect", () -> opening.collect(sealed, keys.clear()));
    resolve(keys);
    time("open", () -> opening.open(true, served.clear()));
    time(
        "read block",
        () ->
            new BlockReader(block, _ -> true)
                .read(hasher, 0, Long.MAX_VALUE, page.clear().events()));
    resolve(page.collect());
    time("decrypt alone", () -> IntStream.range(0, plain.count()).forEach(page::unseal));
    plan.scan(rules, plain, Form.PRODUCED, keys.clear());
    resolve(keys);
    time("open and audit", this::audit);
  }

  private void writeBlock() {
    blocks.begin(rules);
    IntStream.range(0, sealed.count()).forEach(event -> blocks.add(sealed, event, plan.cuts()));
    block = blocks.finish();
  }

  private void audit() {
    for (int event = 0; event < plain.count(); event++) {
      check.expect(plan, event);
      if (!check.open(page, event) || check.flaw() != null) {
        throw new IllegalStateException("The audit found a difference");
      }
      checksums ^= check.openedChecksum();
    }
  }

  private void resolve(KeyBatch keys) {
    byte[] key = new byte[KeyBatch.KEY_SIZE];
    for (int entry = 0; entry < keys.size(); entry++) {
      if (Math.floorMod(keys.lo(entry), 100) < erasedPercent) {
        keys.setErased(entry, 1);
      } else {
        Arrays.fill(key, (byte) keys.hi(entry));
        keys.setLive(entry, key, 0);
      }
    }
  }

  private void time(String stage, Runnable work) {
    long start = System.nanoTime();
    work.run();
    nanos.merge(stage, System.nanoTime() - start, Long::sum);
  }
}
