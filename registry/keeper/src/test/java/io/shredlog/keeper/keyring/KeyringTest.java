package io.shredlog.keeper.keyring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Entropy;
import io.shredlog.env.Sha256;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keeper.ShardKeyring;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyringTest {
  private final Map<PageId, byte[]> pages = new HashMap<>();
  private final Entropy entropy = new SimWorld(1).machine(1).boot().entropy();
  private PageKey top = store(Keyring.draw(entropy).seal(entropy));

  @Test
  void aLeafIsItsSeedHashedWithEachBitOfItsSlot() {
    byte[] expected = new byte[32];
    long slot = 0x12_3456_789aL;
    for (int bit = 39; bit >= 0; bit--) {
      byte[] input = ByteBuffer.allocate(33).put(expected).put((byte) (slot >> bit & 1)).array();
      expected = Sha256.create().digest(input);
    }
    byte[] leaf = new byte[32];

    assertThat(ShardKeyring.below(7, new byte[32]).leaf(slot, leaf, 0)).isTrue();
    assertThat(leaf).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 100, 256})
  void noSeedLeftInACoverLeadsToAPuncturedLeaf(int punctures) {
    Cover cover = Cover.below(entropy.bytes(32));
    var gone = new HashSet<String>();
    while (gone.size() < punctures) {
      byte[] leaf = cover.take(entropy.nextInt(256));
      if (leaf != null) {
        gone.add(HexFormat.of().formatHex(leaf));
      }
    }
    var reachable = new HashSet<String>();
    var seeds = ByteBuffer.wrap(cover.toBytes()).position(64);
    while (seeds.hasRemaining()) {
      byte[] seed = new byte[32];
      seeds.get(seed);
      descend(seed, 8, reachable);
    }

    assertThat(gone).noneMatch(reachable::contains);
    for (int index = 0; index < 256; index++) {
      byte[] leaf = new byte[32];
      assertThat(!cover.leaf(index, leaf, 0) || reachable.contains(HexFormat.of().formatHex(leaf)))
          .isTrue();
    }
  }

  @Test
  void puncturesAndRangesTakeExactlyTheirLeavesFromKeepersAndShardsAlike() {
    long[] probes = LongStream.range(0, 700).map(n -> n * 199).toArray();
    ShardKeyring original = load();
    var ranges = new ArrayList<long[]>();
    for (int change = 0; change < 40; change++) {
      long from = probes[entropy.nextInt(probes.length)];
      long to = from + (change % 8 == 0 ? entropy.nextInt(1, 9000) : 1);
      ranges.add(new long[] {from, to});
      puncture(from, to);
    }
    ShardKeyring loaded = load();

    try (var keyring = Keyring.open(pages::get, top)) {
      for (long slot : probes) {
        boolean gone = ranges.stream().anyMatch(range -> range[0] <= slot && slot < range[1]);
        byte[] expected = gone ? null : leafOf(original, slot);
        assertThat(keyring.leaf(slot)).isEqualTo(expected);
        assertThat(loaded.reaches(slot)).isEqualTo(!gone);
        assertThat(leafOf(loaded, slot)).isEqualTo(expected);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 1000})
  void aRangeThatIsNotYetSealedTakesExactlyItsLeavesFromAShard(int pagesPerOpening) {
    puncture(300, 301);
    ShardKeyring original = load();
    long from = 70_001;
    long to = 1L << 32;
    var wanted = new ArrayList<>(List.of(Address.TOP.child(0)));
    var open = new ArrayList<OpenPage>();
    while (open.size() < wanted.size()) {
      try (var keyring = Keyring.open(pages::get, top)) {
        keyring.puncture(from, to);
        int end = Math.min(wanted.size(), open.size() + pagesPerOpening);
        while (open.size() < end) {
          OpenPage page = keyring.export(wanted.get(open.size()));
          open.add(page);
          Arrays.stream(page.children()).mapToObj(page.address()::child).forEach(wanted::add);
        }
      }
    }

    var loaded = new ShardKeyring(0, 0, open);

    for (long slot : List.of(0L, 300L, 301L, 65_536L, from - 1, from, 1L << 20, to - 1, to)) {
      boolean gone = from <= slot && slot < to;
      assertThat(leafOf(loaded, slot)).isEqualTo(gone ? null : leafOf(original, slot));
    }
  }

  @Test
  void aShardsOwnPunctureAndWipeAreFinal() {
    ShardKeyring keyring = load();
    byte[] neighbour = leafOf(keyring, 5);

    keyring.puncture(4);
    keyring.puncture(4);
    assertThat(leafOf(keyring, 4)).isNull();
    assertThat(leafOf(keyring, 5)).isEqualTo(neighbour);

    keyring.close();
    assertThat(leafOf(keyring, 5)).isNull();
    assertThat(leafOf(keyring, 1 << 30)).isNull();
  }

  @Test
  void oneErasureRewritesSixPagesHoweverManyCameBefore() {
    try (var keyring = Keyring.open(pages::get, top)) {
      LongStream.range(0, 50_000).forEach(n -> keyring.puncture(n * 9, n * 9 + 1));
      top = store(keyring.seal(entropy));
    }
    try (var keyring = Keyring.open(pages::get, top)) {
      keyring.puncture(10, 11);
      List<byte[]> rewritten = keyring.seal(entropy).pages();

      assertThat(rewritten).hasSize(6);
      assertThat(rewritten.stream().mapToInt(page -> page.length).sum()).isLessThan(20_000);
    }
  }

  @Test
  void aNewRootOpensNoOldTopAndAnAlteredPageOpensNothing() {
    PageKey old = top;
    puncture(0, 1);
    assertThatThrownBy(() -> Keyring.open(pages::get, new PageKey(old.id(), top.secret())))
        .isInstanceOf(IllegalArgumentException.class);

    pages.get(top.id())[5] ^= 1;
    assertThatThrownBy(() -> Keyring.open(pages::get, top))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void noKeyThatTheNewRootReachesOpensASupersededPage() {
    LongStream.of(0, 1, 300, 70_000, 2).forEach(slot -> puncture(slot, slot + 1));
    var reached = new ArrayList<>(List.of(top));
    for (int next = 0; next < reached.size(); next++) {
      PageKey key = reached.get(next);
      reached.addAll(KeyringPage.decrypt(pages.get(key.id()), key.secret()).children().values());
    }
    reached.forEach(key -> pages.remove(key.id()));

    assertThat(pages).isNotEmpty();
    for (byte[] superseded : pages.values()) {
      for (PageKey key : reached) {
        assertThatThrownBy(() -> KeyringPage.decrypt(superseded, key.secret()))
            .isInstanceOf(IllegalArgumentException.class);
      }
    }
  }

  @Test
  void anyThreeOfSixSharesGiveTheRootAndNoTwoDo() {
    byte[] root = entropy.bytes(32);
    List<Share> shares = Share.split(root, 3, 6, entropy);
    for (int a = 0; a < 6; a++) {
      for (int b = 0; b < a; b++) {
        assertThat(Share.combine(List.of(shares.get(a), shares.get(b)))).isNotEqualTo(root);
        for (int c = 0; c < b; c++) {
          assertThat(Share.combine(List.of(shares.get(a), shares.get(c), shares.get(b))))
              .isEqualTo(root);
        }
      }
    }
  }

  @Test
  void sharesAreShamirsOverTheFieldOfAes() {
    // With the coefficient 0x57, the share at x is the secret plus 0x57 times x. FIPS 197 has the
    // products.
    Entropy coefficients =
        new Entropy() {
          @Override
          public void nextBytes(byte[] into) {
            Arrays.fill(into, (byte) 0x57);
          }

          @Override
          public long nextLong() {
            throw new UnsupportedOperationException();
          }
        };
    List<Share> shares = Share.split(new byte[] {0x10}, 2, 8, coefficients);

    assertThat(shares)
        .filteredOn(share -> Integer.bitCount(share.x()) == 1)
        .extracting(share -> Byte.toUnsignedInt(share.secret()[0]) ^ 0x10)
        .containsExactly(0x57, 0xae, 0x47, 0x8e);
  }

  private static void descend(byte[] seed, int steps, Set<String> seen) {
    seen.add(HexFormat.of().formatHex(seed));
    for (byte bit = 0; steps > 0 && bit < 2; bit++) {
      descend(
          Sha256.create().digest(ByteBuffer.allocate(33).put(seed).put(bit).array()),
          steps - 1,
          seen);
    }
  }

  private static byte[] leafOf(ShardKeyring keyring, long slot) {
    byte[] leaf = new byte[32];
    return keyring.leaf(slot, leaf, 0) ? leaf : null;
  }

  private void puncture(long from, long to) {
    try (var keyring = Keyring.open(pages::get, top)) {
      keyring.puncture(from, to);
      top = store(keyring.seal(entropy));
    }
  }

  private ShardKeyring load() {
    try (var keyring = Keyring.open(pages::get, top)) {
      var open = new ArrayList<>(List.of(keyring.export(Address.TOP.child(0))));
      for (int next = 0; next < open.size(); next++) {
        for (int branch : open.get(next).children()) {
          open.add(keyring.export(open.get(next).address().child(branch)));
        }
      }
      return new ShardKeyring(0, 0, open);
    }
  }

  private PageKey store(Keyring.Change change) {
    change.pages().forEach(page -> pages.put(PageId.of(page), page));
    return change.top();
  }
}
