package io.shredlog.erasureapi;

import io.shredlog.keeper.keyring.Crypto;
import io.shredlog.keeper.ledger.Command.Spelling;
import io.shredlog.sealing.ids.CaseFolding;
import io.shredlog.sealing.json.JsonText;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import org.bouncycastle.crypto.digests.SHA512Digest;
import org.bouncycastle.crypto.macs.HMac;
import org.bouncycastle.crypto.params.KeyParameter;

/**
 * Keeps the id of a held person's request as it was typed, for the notice. The release may come
 * months later and name them in another spelling, so the key is derived from what all their
 * spellings share. Like an erasure entry, it tells nothing to someone who does not know the id.
 */
record Spellings(byte[] secret) {
  static final String SECRET = "spellings";

  private static final byte[] UNBOUND = new byte[0];

  private record Lock(long tag, byte[] key) {}

  /** The last of a person's forms is the one that every other way of naming them has too. */
  Spelling seal(List<String> forms, byte[] nonce) {
    Lock lock = lockOf(forms.getLast());
    return new Spelling(
        lock.tag, nonce, Crypto.encrypt(lock.key, nonce, UNBOUND, IdTexts.encode(forms)));
  }

  /** The forms in those that any of these ids opens. */
  List<String> open(List<Spelling> spellings, List<String> ids) {
    var keys = new HashMap<Long, byte[]>();
    ids.stream().map(this::lockOf).forEach(lock -> keys.put(lock.tag, lock.key));
    return spellings.stream()
        .<String>mapMulti(
            (spelling, forms) -> {
              byte[] key = keys.get(spelling.tag());
              if (key != null) {
                IdTexts.decode(
                        Crypto.decrypt(key, spelling.nonce(), UNBOUND, spelling.ciphertext()))
                    .forEach(forms);
              }
            })
        .toList();
  }

  private Lock lockOf(String id) {
    var mac = new HMac(new SHA512Digest());
    mac.init(new KeyParameter(secret));
    byte[] shared = JsonText.bytesOf(CaseFolding.fold(id));
    mac.update(shared, 0, shared.length);
    byte[] derived = new byte[mac.getMacSize()];
    mac.doFinal(derived, 0);
    return new Lock(
        ByteBuffer.wrap(derived).getLong(Crypto.KEY_BYTES),
        Arrays.copyOf(derived, Crypto.KEY_BYTES));
  }
}
