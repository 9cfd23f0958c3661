package io.shredlog.sealing.block;

import io.shredlog.records.Bytes;
import io.shredlog.sealing.ids.KeyId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Deals out the values whose scalars' lengths are known. It finds the pieces of a block's first
 * value of each {@link Stencil}, and sends the others the same way.
 */
final class StencilCutter {
  private static final int MOST_ROUTES_A_STENCIL = 8;

  /** Stands for the kind of a scalar that is null, and so is among a piece's fixed bytes. */
  private static final byte NULL = -1;

  /** By a scalar's first byte. */
  private static final byte[] KINDS = new byte[128];

  static {
    Arrays.fill(KINDS, (byte) Piece.NUMBER);
    KINDS['"'] = Piece.STRING;
    KINDS['t'] = Piece.BOOLEAN;
    KINDS['f'] = Piece.BOOLEAN;
    KINDS['n'] = NULL;
  }

  /**
   * The way that a stencil's values take through the open block, if their scalars have these kinds.
   *
   * @param gaps for each piece but the last, the gap that follows it
   * @param owners what they add to that column
   * @param storedIds by envelope, whether no clear scalar gives its key id
   * @param other another route of the stencil, and {@code others} how many there are
   */
  record Route(
      int type,
      byte[] kinds,
      Piece[] pieces,
      int[] gaps,
      byte[] owners,
      boolean[] storedIds,
      @Nullable Route other,
      int others) {}

  private final IdentityHashMap<Stencil, Route> routes = new IdentityHashMap<>();
  private final ValueCutter cutter;
  private List<ByteBuffer> prefixes = List.of();

  StencilCutter(ValueCutter cutter) {
    this.cutter = cutter;
  }

  /** Gives the prefixes of the blocks to come. */
  void use(List<byte[]> prefixes) {
    this.prefixes = prefixes.stream().map(ByteBuffer::wrap).toList();
  }

  /** Starts a block. */
  void reset() {
    routes.clear();
  }

  /** The route for a value that starts there, whose scalars' lengths are from {@code first} on. */
  @Nullable Route find(Stencil stencil, byte[] bytes, int start, int[] lengths, int first) {
    Stencil.Gap[] gaps = stencil.gaps();
    for (Route route = routes.get(stencil); route != null; route = route.other) {
      int differences = 0;
      for (int gap = 0, at = start; gap < gaps.length; at += lengths[first + gap++]) {
        at += gaps[gap].fixedBytes();
        differences |= KINDS[bytes[at]] ^ route.kinds[gap];
      }
      if (differences == 0) {
        return route;
      }
    }
    return null;
  }

  /** Makes one, if there is room. The directory must have read the value's event. */
  @Nullable Route learn(
      Stencil stencil, int type, Section section, byte[] bytes, int start, int end, int[] lengths) {
    Route other = routes.get(stencil);
    int others = other == null ? 0 : other.others + 1;
    if (others == MOST_ROUTES_A_STENCIL || cutter.isFull(section)) {
      return null;
    }
    var pieces = new ArrayList<Piece>();
    byte[] kinds = new byte[lengths.length];
    int[] scalars = new int[lengths.length];
    int[] filled = new int[lengths.length];
    int scalar = Scalars.KEY;
    int from = start;
    cutter.begin();
    for (int gap = 0, at = start; gap < kinds.length; at += lengths[gap++]) {
      at += stencil.gaps()[gap].fixedBytes();
      kinds[gap] = KINDS[bytes[at]];
      if (kinds[gap] != NULL) {
        filled[pieces.size()] = gap;
        pieces.add(cutter.piece(bytes, from, at, kinds[gap], at + lengths[gap], 0, section));
        cutter.pass(pieces.getLast());
        from = at + lengths[gap];
        scalars[gap] = kinds[gap] == Piece.BOOLEAN ? 0 : ++scalar;
      }
    }
    pieces.add(cutter.piece(bytes, from, end, Piece.END, end, 0, section));
    boolean[] storedIds = new boolean[stencil.owners().length];
    byte[] owners = owners(stencil, scalars, storedIds);
    int[] gaps = Arrays.copyOf(filled, pieces.size() - 1);
    var route =
        new Route(
            type, kinds, pieces.toArray(Piece[]::new), gaps, owners, storedIds, other, others);
    routes.put(stencil, route);
    return route;
  }

  private byte[] owners(Stencil stencil, int[] scalars, boolean[] storedIds) {
    var column = new Bytes(4 * storedIds.length);
    int lastScalar = 0;
    for (int envelope = 0; envelope < storedIds.length; envelope++) {
      Stencil.Owner owner = stencil.owners()[envelope];
      int prefix = prefixes.indexOf(ByteBuffer.wrap(owner.prefix()));
      storedIds[envelope] = owner.gap() == Stencil.SEALED || prefix < 0;
      column.putVarint(1);
      column.putVarint(storedIds[envelope] ? 0 : 1 + 2L * prefix);
      if (!storedIds[envelope]) {
        int scalar = owner.gap() == Stencil.IN_KEY ? Scalars.KEY : scalars[owner.gap()];
        column.putVarint(scalar - (long) lastScalar);
        lastScalar = scalar;
      }
    }
    return column.toArray();
  }

  /** Deals out a value that has the route. Its columns must have room for it, and slack. */
  @SuppressWarnings("ReferenceEquality")
  static void deal(
      Route route, byte[] bytes, int start, int[] lengths, int first, Section section) {
    byte[] sizes = section.sizes.array();
    byte[] text = section.text.array();
    byte[] digits = section.digits.array();
    int sizesEnd = section.sizes.size();
    int textEnd = section.text.size();
    int digitsEnd = section.digits.size();
    Piece last = section.last;
    int at = start;
    for (int nth = 0; nth < route.gaps.length; nth++) {
      Piece piece = route.pieces[nth];
      section.follow(last, piece);
      last = piece;
      at += piece.length;
      int length = lengths[first + route.gaps[nth]];
      if (piece.then == Piece.STRING) {
        sizesEnd = Bytes.writeVarint(sizes, sizesEnd, length - 2L);
        LongAccess.copy(bytes, at + 1, text, textEnd, length - 2);
        textEnd += length - 2;
      } else if (piece.then == Piece.NUMBER) {
        int shared = piece.share(bytes, at, length);
        sizesEnd = Piece.writeSize(shared, length - shared, sizes, sizesEnd);
        LongAccess.copy(bytes, at + shared, digits, digitsEnd, length - shared);
        digitsEnd += length - shared;
      } else {
        sizes[sizesEnd++] = (byte) (bytes[at] == 't' ? 1 : 0);
      }
      at += length;
    }
    section.sizes.setSize(sizesEnd);
    section.text.setSize(textEnd);
    section.digits.setSize(digitsEnd);
    section.follow(last, route.pieces[route.gaps.length]);
    last = route.pieces[route.gaps.length];
    if (section.last != last) {
      section.last = last;
    }
  }

  /** Writes its envelopes, all but their ciphertexts. Their list ends where the nonce starts. */
  static void dealOwners(
      Route route, byte[] bytes, int nonce, int[] lengths, int first, Section section) {
    int at = nonce;
    for (int envelope = 0; envelope < route.storedIds.length; envelope++) {
      at -= listedBytes(lengths[first + envelope]);
    }
    section.owners.put(route.owners);
    for (int envelope = 0; envelope < route.storedIds.length; envelope++) {
      section.sizes.putVarint(lengths[first + envelope]);
      at += listedBytes(lengths[first + envelope]);
      if (route.storedIds[envelope]) {
        section.opaque.put(bytes, at - KeyId.SIZE, KeyId.SIZE);
      }
    }
  }

  private static int listedBytes(int envelopeLength) {
    return Bytes.varintSize(envelopeLength) + 1 + KeyId.SIZE;
  }
}
