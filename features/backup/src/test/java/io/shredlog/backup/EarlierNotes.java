package io.shredlog.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Codec;
import io.shredlog.env.Sha256;
import io.shredlog.env.StoredFormat;
import io.shredlog.keeper.Ledger;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Makes the ledger's notes about backups what release 0.3.0 wrote. */
final class EarlierNotes {
  private static final StoredFormat<ObjectNode> FORMAT =
      new StoredFormat<>("SLBF", 1, Codec.cbor(ObjectNode.class));

  private EarlierNotes() {}

  static void ofBackup(Site site, String backup) {
    drop(site, backup, "guardsDestruction");
  }

  /** As release 0.4.0 wrote them. */
  static void ofBackupBy040(Site site, String backup) {
    drop(site, backup, "findsMissingIds");
    ofBackupBy050(site, backup);
  }

  static void ofBackupBy050(Site site, String backup) {
    drop(site, backup, "refusesUndeclared");
  }

  private static void drop(Site site, String backup, String member) {
    Ledger ledger = Ledger.connect(site.node());
    String name = "backup/" + backup + "/begun";
    ObjectNode begun = FORMAT.decode(name, site.world.await(ledger.notes(name)).get(name));
    begun.get("held").forEach(held -> ((ObjectNode) held).remove(member));
    site.world.await(ledger.note(name, FORMAT.encode(begun)));
  }

  static void ofNamesake(Site site, StreamInfo deleted, String policy) {
    String digest = Sha256.hex(policy.getBytes(UTF_8));
    ObjectNode had =
        JsonNodeFactory.instance
            .objectNode()
            .put("@type", "NamesakeHad")
            .put("streamId", deleted.id())
            .put("policySha256", digest);
    String name = "backup-3/namesake-had/" + deleted.id() + "/" + digest;
    site.world.await(Ledger.connect(site.node()).note(name, FORMAT.encode(had)));
  }

  /** As release 0.6.0 left a stream that was classified as plaintext, and then as impersonal. */
  static void ofReclassification(Site site, StreamInfo stream) {
    ObjectNode classified =
        JsonNodeFactory.instance
            .objectNode()
            .put("@type", "Classified")
            .put("streamId", stream.id())
            .put("personal", false);
    String name = "backup-3/classified/" + stream.id();
    site.world.await(Ledger.connect(site.node()).note(name, FORMAT.encode(classified)));
  }

  static void ofDrills(Site site) {
    Ledger ledger = Ledger.connect(site.node());
    for (String name : site.world.await(ledger.notes("revoked/drill-")).keySet()) {
      site.world.await(ledger.note(name, new byte[0]));
    }
  }
}
