package io.shredlog.schemasync;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.env.Release;
import io.shredlog.schemas.FollowedRegistry;
import io.shredlog.schemas.ReusedSchemas;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds erasures up until the followed registry has been compared with the cluster's schemas.
 * Nothing in an event shows that its schema's id was reused, so until then it may have been
 * misread, and have left values in the clear.
 */
final class RegistryCopy {
  private static final PlaintextCopy UNCOMPARED =
      PlaintextCopy.of(
          PlaintextCopy.FOLLOWED_REGISTRY,
          PlaintextCopy.FOLLOWED_REGISTRY,
          "events whose schema's id the followed registry may have reused, until the controller has compared it",
          null);

  private RegistryCopy() {}

  static @Nullable PlaintextCopy of(Rows rows) {
    return rows.get(PlaintextCopy.TABLE, UNCOMPARED.id());
  }

  /** A controller of 0.6.0 would never clear it. */
  static boolean isDue(Rows rows) {
    return Releases.allows(rows, Release.V0_7)
        && FollowedRegistry.of(rows) != null
        && of(rows) == null;
  }

  static void listIfDue(MetadataEdit tx) {
    if (isDue(tx)) {
      UNCOMPARED.saveIn(tx);
    }
  }

  /**
   * Records a comparison, which also ends a write-off.
   *
   * @param through how far keys had been destroyed before it began
   * @param reused the ids and GUIDs that it found reused
   */
  static void compared(MetadataEdit tx, long through, List<String> reused) {
    reused.forEach(name -> ReusedSchemas.list(tx, name));
    PlaintextCopy listed = of(tx);
    if (listed != null && listed.cleanThrough() < through) {
      UNCOMPARED.cleanedThrough(through).saveIn(tx);
    }
  }

  static void remove(MetadataEdit tx) {
    if (of(tx) != null) {
      PlaintextCopy.remove(tx, UNCOMPARED.id());
    }
  }
}
