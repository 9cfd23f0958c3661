package io.shredlog.scenarios.system;

import io.shredlog.partitions.PartitionId;
import io.shredlog.records.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** The transactions that were tried, against which all that is read is held. */
final class Transfers {
  static final String STREAM = "ledger";
  static final String POLICY =
      "entities: {row: {clear: [key, $.id], people: [{id: $.id, owns: [$.name]}]}}";
  static final List<PartitionId> PARTITIONS =
      List.of(new PartitionId(STREAM, 0), new PartitionId(STREAM, 1));

  /** One transaction. */
  static final class Transfer {
    final List<Part> parts = new ArrayList<>();
    boolean commitAsked;
    boolean acknowledged;
    private final int batches;

    private Transfer(int batches) {
      this.batches = batches;
    }

    /** The batch that starts with a part. Only the last may have more than one. */
    List<Part> batchFrom(int part) {
      return parts.subList(part, part + 1 < batches ? part + 1 : parts.size());
    }
  }

  /** One event, whose key is its number. */
  static final class Part {
    final int partition;
    private final int number;
    private final Transfer transfer;
    private final Orders.Secret secret;
    private long offset = -1;

    private Part(int number, int partition, Transfer transfer, Orders.Secret secret) {
      this.partition = partition;
      this.number = number;
      this.transfer = transfer;
      this.secret = secret;
    }

    Event event(int offset) {
      return Event.of(
          offset,
          "" + number,
          "{\"id\":%d,\"name\":\"%s\"}".formatted(secret.person(), secret.text()));
    }
  }

  /** Those whose erasure may have been asked for. They get no more events. */
  final Set<Integer> doomed = new TreeSet<>();

  private final Site site;
  private final boolean mostlyNarrow;
  private final List<Transfer> transfers = new ArrayList<>();
  private final List<Part> parts = new ArrayList<>();
  private final Bursts bursts = new Bursts(6);
  private int orders;

  Transfers(Site site, boolean mostlyNarrow) {
    this.mostlyNarrow = mostlyNarrow;
    this.site = site;
  }

  Transfer draw() {
    int size = site.world().random().nextInt(2, 5);
    var transfer = new Transfer(size);
    int burst = bursts.extraEvents();
    int width = mostlyNarrow && site.world().random().nextInt(4) > 0 ? 1 : PARTITIONS.size();
    while (transfer.parts.size() < size + burst) {
      Orders.Secret secret = Orders.secretsOf(orders++).getFirst();
      if (!doomed.contains(secret.person())) {
        int partition =
            transfer.parts.size() < size ? parts.size() % width : parts.getLast().partition;
        parts.add(new Part(parts.size(), partition, transfer, secret));
        transfer.parts.add(parts.getLast());
      }
    }
    transfers.add(transfer);
    return transfer;
  }

  void place(Part part, long offset) {
    site.violations()
        .require(
            part.offset < 0 || part.offset == offset,
            () ->
                "P1: event %d is at offsets %d and %d".formatted(part.number, part.offset, offset));
    part.offset = offset;
  }

  /** Checks an event that has just been read, and gives its number. */
  int judge(Event event) {
    Part part = parts.get(Integer.parseInt(Objects.requireNonNull(event.keyText())));
    site.violations()
        .require(
            part.transfer.commitAsked,
            () -> "aborted read: nobody has asked to commit event " + part.number);
    site.violations()
        .require(
            doomed.contains(part.secret.person())
                || Objects.equals(event.valueText(), part.event(0).valueText()),
            () -> "P2: event " + part.number + " has changed");
    place(part, event.offset());
    return part.number;
  }

  /** Where the events end that a partition is known to have stored, whatever became of them. */
  long endOf(int partition) {
    return parts.stream()
        .filter(part -> part.partition == partition)
        .mapToLong(part -> part.offset + 1)
        .max()
        .orElse(0);
  }

  /** Checks the numbers of all that one reader has read. */
  void judgeWhole(Set<Integer> read) {
    for (Transfer transfer : transfers) {
      List<Integer> all = transfer.parts.stream().map(part -> part.number).toList();
      List<Integer> found = all.stream().filter(read::contains).toList();
      site.violations()
          .require(
              found.isEmpty() || found.equals(all),
              () -> "torn transaction: only " + found + " of " + all);
      site.violations()
          .require(!found.isEmpty() || !transfer.acknowledged, () -> "lost write: " + all);
    }
  }
}
