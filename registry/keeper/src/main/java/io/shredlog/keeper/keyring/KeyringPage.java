package io.shredlog.keeper.keyring;

import io.shredlog.env.StoredFormat;
import io.shredlog.sealing.cipher.Gcm;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A decrypted page of the keyring. Each of its 256 branches is in its cover, or has a page of its
 * own, or is gone.
 *
 * <p>As stored, a clear header lists the children's ids, so that a keeper can tell that it holds a
 * whole keyring without opening it. The cover and the children's keys follow, encrypted.
 */
record KeyringPage(Cover cover, SortedMap<Integer, PageKey> children) {
  private static final byte VERSION = 1;
  private static final int FIXED_HEADER_BYTES = 1 + Short.BYTES;
  private static final int CHILD_BYTES = 1 + PageId.BYTES;

  // A page's key is drawn for it and encrypts nothing else, so a fixed nonce is safe.
  private static final byte[] NONCE = new byte[Crypto.NONCE_BYTES];

  static KeyringPage of(Cover cover) {
    return new KeyringPage(cover, new TreeMap<>());
  }

  static List<PageId> childrenOf(byte[] stored) {
    var in = ByteBuffer.wrap(stored);
    var ids = new ArrayList<PageId>();
    for (int left = readChildCount(in); left > 0; left--) {
      in.get();
      ids.add(PageId.read(in));
    }
    return ids;
  }

  static KeyringPage decrypt(byte[] stored, byte[] key) {
    var header = ByteBuffer.wrap(stored);
    int count = readChildCount(header);
    int headerBytes = FIXED_HEADER_BYTES + count * CHILD_BYTES;
    // A proof opens every page, and setting up the JDK's cipher was half of that work.
    Gcm gcm = Gcm.create();
    gcm.associate(stored, 0, headerBytes);
    int length = stored.length - headerBytes - Gcm.TAG_SIZE;
    byte[] plaintext = new byte[Math.max(0, length)];
    if (length < 0 || !gcm.decrypt(key, 0, NONCE, stored, headerBytes, length, plaintext, 0)) {
      throw new IllegalArgumentException("the key does not fit the page");
    }
    var body = ByteBuffer.wrap(plaintext);
    KeyringPage page = of(Cover.read(body));
    for (int child = 0; child < count; child++) {
      int branch = Byte.toUnsignedInt(header.get());
      byte[] childKey = new byte[Crypto.KEY_BYTES];
      body.get(childKey);
      page.children.put(branch, new PageKey(PageId.read(header), childKey));
    }
    Crypto.wipe(plaintext);
    return page;
  }

  byte[] encrypt(byte[] freshKey) {
    byte[] nodes = cover.toBytes();
    var header = ByteBuffer.allocate(FIXED_HEADER_BYTES + children.size() * CHILD_BYTES);
    var body = ByteBuffer.allocate(nodes.length + children.size() * Crypto.KEY_BYTES).put(nodes);
    header.put(VERSION).putShort((short) children.size());
    children.forEach(
        (branch, child) -> {
          child.id().writeTo(header.put(branch.byteValue()));
          body.put(child.secret());
        });
    byte[] ciphertext = Crypto.encrypt(freshKey, NONCE, header.array(), body.array());
    Crypto.wipe(nodes);
    Crypto.wipe(body.array());
    return ByteBuffer.allocate(header.capacity() + ciphertext.length)
        .put(header.array())
        .put(ciphertext)
        .array();
  }

  void wipe() {
    cover.wipe();
    children.values().forEach(PageKey::wipe);
  }

  private static int readChildCount(ByteBuffer in) {
    byte version = in.get();
    if (version > VERSION) {
      throw new StoredFormat.NewerFormatException("A keyring page", version, VERSION);
    }
    return in.getShort();
  }
}
