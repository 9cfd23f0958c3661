package io.shredlog.partitions.fetch;

import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.partitions.FetchCodec;
import io.shredlog.partitions.ViewPage;
import io.shredlog.partitions.pages.UnknownSchemaTicket;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.FilteredBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of a view, opened once for every consumer. Filtering copies records as they are
 * encoded, and consumers with the same filter share the copy. A worker makes it, and then it
 * belongs to the loop.
 */
final class OpenedPage {
  /** So many readers will want these entity types, and can read this codec. */
  record Demand(List<String> types, FetchCodec codec, int readers) {}

  /**
   * The filtered and compressed copies that a page keeps come to at most this many times its own
   * size.
   */
  static final int COPIES = 3;

  final long baseOffset;
  final long endOffset;

  /** Null if no erasure can overtake the page. */
  private final @Nullable ErasureGuard ticket;

  private final int generation;
  private final byte[] batch;
  private final long[] offsets;

  /** Where each record starts in the batch, and then where the last one ends. */
  private final int[] starts;

  private final List<String> typeNames = new ArrayList<>();
  private final int[] types;
  private final Map<List<String>, PageSlice> cuts = new HashMap<>();

  /** For {@link HeldPages}. */
  int holders;

  private long copiedBytes;
  private long validAtLook = -1;
  private boolean keepsCopies = true;
  private boolean spent;

  OpenedPage(ViewPage page, int generation, List<Demand> demands) {
    this.generation = generation;
    baseOffset = page.baseOffset();
    endOffset = page.endOffset();
    ticket = page.ticket();
    batch = page.batch().array();
    int count = page.types().size();
    offsets = new long[count];
    starts = new int[count + 1];
    types = new int[count];
    long batchBase = count == 0 ? 0 : BatchHeader.baseOffset(ByteBuffer.wrap(batch));
    var record = new io.shredlog.records.Cursor();
    starts[0] = BatchHeader.SIZE;
    for (int event = 0; event < count; event++) {
      record.reset(batch, starts[event], batch.length);
      int length = (int) record.varlong();
      starts[event + 1] = record.skip(1) + length;
      record.varlong(); // The timestamp, which follows the attributes.
      offsets[event] = batchBase + record.varlong();
      types[event] = typeNumber(page.types().get(event));
    }
    demands.forEach(this::prepare);
  }

  /** Each copy is compressed by itself, so its bytes and size tell nothing of other events. */
  private void prepare(Demand demand) {
    if (!hasRoomFor(1)) {
      return;
    }
    PageSlice cut = cut(baseOffset, demand.types(), Integer.MAX_VALUE, true);
    if (cuts.containsKey(demand.types()) && demand.codec().pays(demand.readers(), cut.bytes())) {
      ByteBuffer smaller = demand.codec().compress(cut.batch());
      if (smaller.remaining() < cut.bytes() && hasRoomFor(smaller.remaining())) {
        copiedBytes += smaller.remaining();
        cuts.put(demand.types(), cut.with(demand.codec(), smaller));
      }
    }
  }

  private boolean hasRoomFor(long copyBytes) {
    return keepsCopies && copiedBytes + copyBytes <= (long) COPIES * batch.length;
  }

  private int typeNumber(String name) {
    int number = typeNames.indexOf(name);
    if (number < 0) {
      number = typeNames.size();
      typeNames.add(name);
    }
    return number;
  }

  int bytes() {
    return batch.length;
  }

  /** The memory of its index, which outweighs very small events. */
  long indexBytes() {
    return offsets.length * (Long.BYTES + 2L * Integer.BYTES);
  }

  boolean keepsCopies() {
    return keepsCopies;
  }

  void dropCopies() {
    keepsCopies = false;
    cuts.clear();
  }

  /** Drops the copies but those for the filters of the readers that have yet to pass it. */
  void keepFor(List<List<String>> filters) {
    cuts.keySet().retainAll(filters);
    spent = filters.isEmpty();
  }

  /** Whether no reader was left when it was last told. */
  boolean isSpent() {
    return spent;
  }

  /** Whether some event's type can't be told until its schema arrives. */
  boolean lacksTypes() {
    return ticket instanceof UnknownSchemaTicket;
  }

  /** Whether the page may be sent now. */
  ErasureGuard.State check() {
    return check(ticket);
  }

  /**
   * The same for gathering, which asks once in a {@link FetchPath#look} while all is well. Whatever
   * is gathered is checked again as it is sent.
   */
  ErasureGuard.State checkAt(long look) {
    if (look == validAtLook) {
      return ErasureGuard.State.VALID;
    }
    ErasureGuard.State state = check();
    if (state == ErasureGuard.State.VALID) {
      validAtLook = look;
    }
    return state;
  }

  static ErasureGuard.State check(@Nullable ErasureGuard ticket) {
    return ticket == null ? ErasureGuard.State.VALID : ticket.check();
  }

  /**
   * The wanted events from an offset on, as far as they fit.
   *
   * @param wanted entity types; none means all
   * @param atLeastOne whether the first event is taken even if it does not fit
   */
  PageSlice cut(long from, List<String> wanted, int maxBytes, boolean atLeastOne) {
    PageSlice shared = from <= baseOffset ? cuts.get(wanted) : null;
    if (shared != null && shared.bytes() <= maxBytes) {
      return shared;
    }
    PageSlice cut = pick(from, wanted, maxBytes, atLeastOne);
    int copyBytes = cut.bytes() < batch.length ? cut.bytes() + BatchHeader.SIZE : 0;
    if (shared == null
        && from <= baseOffset
        && cut.endOffset() == endOffset
        && hasRoomFor(copyBytes)) {
      copiedBytes += copyBytes;
      cuts.put(wanted, cut);
    }
    return cut;
  }

  private PageSlice pick(long from, List<String> wanted, int maxBytes, boolean atLeastOne) {
    boolean[] takes = new boolean[typeNames.size()];
    for (int type = 0; type < takes.length; type++) {
      takes[type] = wanted.isEmpty() || wanted.contains(typeNames.get(type));
    }
    int found = Arrays.binarySearch(offsets, from);
    int first = found < 0 ? -found - 1 : found;
    int[] counts = new int[takes.length];
    int count = 0;
    int size = BatchHeader.SIZE;
    int last = -1;
    long end = endOffset;
    for (int event = first; event < offsets.length; event++) {
      if (takes[types[event]]) {
        if (size + sizeOf(event) > maxBytes && (count > 0 || !atLeastOne)) {
          end = offsets[event];
          break;
        }
        size += sizeOf(event);
        counts[types[event]]++;
        count++;
        last = event;
      }
    }
    if (count == 0) {
      return new PageSlice(
          ByteBuffer.allocate(0), Map.of(), from, end, List.of(), generation, ticket);
    }
    ByteBuffer picked =
        count == offsets.length
            ? ByteBuffer.wrap(batch)
            : FilteredBatches.finish(copy(first, last, takes, size), count, end);
    return new PageSlice(
        picked, Map.of(), offsets[last] + 1, end, byName(counts), generation, ticket);
  }

  private int sizeOf(int event) {
    return starts[event + 1] - starts[event];
  }

  private byte[] copy(int first, int last, boolean[] takes, int size) {
    var out = ByteBuffer.allocate(size).put(batch, 0, BatchHeader.SIZE);
    for (int event = first; event <= last; event++) {
      if (takes[types[event]]) {
        out.put(batch, starts[event], sizeOf(event));
      }
    }
    return out.array();
  }

  private List<PageSlice.Count> byName(int[] counts) {
    List<PageSlice.Count> named = new ArrayList<>(2);
    for (int type = 0; type < counts.length; type++) {
      if (counts[type] > 0) {
        named.add(new PageSlice.Count(typeNames.get(type), counts[type]));
      }
    }
    return named;
  }
}
