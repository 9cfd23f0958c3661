package io.shredlog.sealing;

import io.shredlog.records.Bytes;
import io.shredlog.sealing.EventProgram.Hole;
import io.shredlog.sealing.EventProgram.IdPlace;
import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.block.Stencil;
import io.shredlog.sealing.json.Skeletons;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What all the sealed events of one {@link EventProgram} have in common, if the same of their
 * people are erased.
 *
 * @param erased a bit for each person who is
 * @param erasedHeader the whole {@code shredlog-erased} header, or no bytes
 * @param opening the first bytes of {@code shredlog-sealed}'s value, up to its first envelope
 * @param owners each envelope's person
 * @param envelopes each hole's, or -1 if it is a length or its owner is erased
 * @param contents each envelope's holes
 * @param tags what each hole is listed as, or -1 if it is not
 * @param notes those of its holes in Avro or Protobuf, after their length, or no bytes
 */
record SealedLayout(
    Hole[] holes,
    long erased,
    byte[] erasedHeader,
    byte[] opening,
    int[] owners,
    int[] envelopes,
    int[][] contents,
    int[] tags,
    byte[] notes,
    boolean hasLengths,
    int storedHoles,
    Stencil stencil) {

  boolean isBinary() {
    return opening[0] == EnvelopeWriter.BINARY_FORMAT;
  }

  /** The layouts that one program has needed lately. Threads may lose each other's. */
  static final class Cache {
    /**
     * A prime, so that single bits get different slots. So does every choice among five people,
     * since making a layout costs as much as sealing twenty events.
     */
    private static final int SLOTS_FOR_ERASED = 37;

    private final @Nullable SealedLayout[] slots = new SealedLayout[1 + SLOTS_FOR_ERASED];
    private final byte[] type;
    private final int[] gaps;

    Cache(String type, int[] gaps) {
      this.type = type.getBytes(StandardCharsets.UTF_8);
      this.gaps = gaps;
    }

    int gapCount() {
      return gaps.length;
    }

    @Nullable SealedLayout find(long erased) {
      SealedLayout known = slots[slotOf(erased)];
      return known != null && known.erased == erased ? known : null;
    }

    SealedLayout make(EventProgram program, long erased, Supplier<String> erasedPaths) {
      var header = new Bytes();
      if (erased != 0) {
        EventRewriter.putHeader(OwnHeaders.ERASED, erasedPaths.get(), header);
      }
      List<Hole> stored =
          Arrays.stream(program.holes())
              .filter(
                  hole ->
                      hole.kind().isLength()
                          || hole.person() >= Long.SIZE
                          || (erased >>> hole.person() & 1) == 0)
              .toList();
      List<Integer> owners =
          stored.stream().map(Hole::person).filter(owner -> owner >= 0).distinct().toList();
      boolean isBinary = Arrays.stream(program.holes()).anyMatch(hole -> hole.kind().isBinary());
      int format = isBinary ? EnvelopeWriter.BINARY_FORMAT : EnvelopeWriter.PLAIN_FORMAT;
      int[] envelopes =
          Arrays.stream(program.holes()).mapToInt(hole -> owners.indexOf(hole.person())).toArray();
      var opening = new Bytes();
      opening.put(format);
      opening.putField(type, 0, type.length);
      opening.putVarint(owners.size());
      var layout =
          new SealedLayout(
              program.holes(),
              erased,
              header.toArray(),
              opening.toArray(),
              owners.stream().mapToInt(Integer::intValue).toArray(),
              envelopes,
              contents(owners.size(), envelopes),
              tags(program.holes(), envelopes, format),
              isBinary ? notes(stored) : new byte[0],
              stored.stream().anyMatch(hole -> hole.kind().isLength()),
              stored.size(),
              stencil(program, owners, stored));
      slots[slotOf(erased)] = layout;
      return layout;
    }

    private static int[][] contents(int count, int[] envelopes) {
      return IntStream.range(0, count)
          .mapToObj(
              envelope ->
                  IntStream.range(0, envelopes.length)
                      .filter(hole -> envelopes[hole] == envelope)
                      .toArray())
          .toArray(int[][]::new);
    }

    /** A length repeats the envelope of the hole that is listed before it. */
    private static int[] tags(Hole[] holes, int[] envelopes, int format) {
      int[] tags = new int[holes.length];
      for (int nth = 0, envelope = 0; nth < holes.length; nth++) {
        Kind kind = holes[nth].kind();
        envelope = envelopes[nth] < 0 ? envelope : envelopes[nth];
        boolean isListed = envelopes[nth] >= 0 || kind.isLength();
        tags[nth] = isListed ? envelope * Kind.countIn(format) + kind.ordinal() : -1;
      }
      return tags;
    }

    private static byte[] notes(List<Hole> stored) {
      var notes = new BinaryNotes();
      for (Hole hole : stored) {
        if (hole.kind().isLength()) {
          notes.addLength(hole.position());
        } else if (hole.kind().isBinary()) {
          notes.add(hole.position(), hole.note().blank().length, hole.note().path());
        }
      }
      var written = new Bytes();
      notes.writeTo(written);
      return written.toArray();
    }

    private static int slotOf(long erased) {
      return erased == 0 ? 0 : 1 + Math.floorMod(erased, SLOTS_FOR_ERASED);
    }

    private Stencil stencil(EventProgram program, List<Integer> owners, List<Hole> stored) {
      List<Stencil.Gap> clear = clearGaps(program);
      boolean keyIsSealed =
          Arrays.stream(program.holes()).anyMatch(hole -> hole.kind() == Kind.KEY);
      var sources = new ArrayList<Stencil.Owner>();
      for (int owner : owners) {
        sources.add(
            Arrays.stream(program.ids())
                .filter(id -> id.person() == owner)
                .map(id -> new Stencil.Owner(gapOf(id, clear, keyIsSealed), id.prefix()))
                .min(Comparator.comparing(source -> source.gap() == Stencil.SEALED))
                .orElseThrow());
      }
      int loose = (int) stored.stream().filter(hole -> hole.kind() != Kind.JSON_VALUE).count();
      return new Stencil(
          clear.toArray(Stencil.Gap[]::new), sources.toArray(Stencil.Owner[]::new), loose);
    }

    private static int gapOf(IdPlace id, List<Stencil.Gap> clear, boolean keyIsSealed) {
      if (id.start() == EventProgram.IN_KEY) {
        return keyIsSealed ? Stencil.SEALED : Stencil.IN_KEY;
      }
      return IntStream.range(0, clear.size())
          .filter(nth -> clear.get(nth).landmark() == id.start())
          .findFirst()
          .orElse(Stencil.SEALED);
    }

    /** Landmarks rise through a document, and two of one piece differ by the bytes between them. */
    private List<Stencil.Gap> clearGaps(EventProgram program) {
      List<Hole> holes =
          Arrays.stream(program.holes()).filter(hole -> hole.kind() == Kind.JSON_VALUE).toList();
      var clear = new ArrayList<Stencil.Gap>();
      int passed = 0;
      int fixedBytes = 0;
      int next = 0;
      for (int gap : gaps) {
        for (; next < holes.size() && holes.get(next).start() <= gap; next++) {
          fixedBytes += holes.get(next).start() - passed + "null".length();
          passed = holes.get(next).end();
        }
        if (gap >= passed) {
          clear.add(new Stencil.Gap(gap, fixedBytes + gap - passed));
          fixedBytes = 0;
          passed = Skeletons.afterScalar(gap);
        }
      }
      return clear;
    }
  }
}
