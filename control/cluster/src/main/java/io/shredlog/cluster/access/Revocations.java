package io.shredlog.cluster.access;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.Transaction;
import io.shredlog.env.Codec;
import io.shredlog.env.StoredFormat;
import io.shredlog.raft.core.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps users' losses through a recovery of the controller, which may go on from an image that
 * lacks some. Each has an id in the metadata, and a note with the keepers that says what was left.
 */
public final class Revocations {
  /** A note is deleted once there is a later one, so only the last few ids are looked for. */
  private static final int IDS_KEPT = 32;

  private static final Table<Ids> IDS = new Table<>("revocations", Ids.class);
  private static final Table<Long> CHECKED = new Table<>("revocations-checked", Long.class);
  private static final String RECOVERIES = "recoveries";
  private static final StoredFormat<Note> FORMAT =
      new StoredFormat<>("SLRV", 1, Codec.cbor(Note.class));

  /** Of one user's revocations, oldest first. */
  record Ids(List<String> all) {}

  /**
   * A revocation.
   *
   * @param left the user as it left them, unless they were removed
   */
  public record Note(String user, String id, @Nullable User left) {
    /** Nothing for a note of a release before 0.3.0, which is one byte. */
    public static Optional<Note> read(byte[] content) {
      return content.length == 1
          ? Optional.empty()
          : Optional.of(FORMAT.decode("A revocation's note", content));
    }

    public boolean isIn(Rows rows) {
      return idsOf(rows, user).contains(id);
    }
  }

  private Revocations() {}

  static void record(Transaction tx, String user, String id) {
    List<String> ids = Stream.concat(idsOf(tx, user).stream(), Stream.of(id)).distinct().toList();
    tx.put(IDS, user, new Ids(ids.subList(Math.max(0, ids.size() - IDS_KEPT), ids.size())));
  }

  /** The note of a user's latest revocation. */
  public static byte[] noteOf(Rows rows, String user) {
    return FORMAT.encode(new Note(user, idsOf(rows, user).getLast(), rows.get(User.TABLE, user)));
  }

  /** Whether the keepers' notes have been applied since the controller was last recovered. */
  public static boolean areChecked(Image image) {
    long recoveries = Terms.recoveries(image.version());
    return recoveries == 0 || checked(image) >= recoveries;
  }

  /**
   * Makes again the revocations that are lacking.
   *
   * @param recovered an image from before the notes were read
   * @param notes all of them, oldest first
   * @return the users who keep what they had lost, as nobody else is an administrator
   */
  public static List<String> makeAgain(Transaction tx, Image recovered, List<Note> notes) {
    long recoveries = Terms.recoveries(recovered.version());
    var spared = new ArrayList<String>();
    if (checked(tx) >= recoveries) {
      return spared;
    }
    for (int i = 0; i < notes.size(); i++) {
      Note note = notes.get(i);
      if (!note.isIn(tx)) {
        boolean newest =
            notes.stream().skip(i + 1L).noneMatch(later -> later.user.equals(note.user));
        if (!makeAgain(tx, note, newest)) {
          spared.add(note.user);
        }
        record(tx, note.user, note.id);
      }
    }
    tx.put(CHECKED, RECOVERIES, recoveries);
    return spared;
  }

  private static boolean makeAgain(Transaction tx, Note note, boolean newest) {
    User user = tx.get(User.TABLE, note.user);
    if (user == null) {
      return true;
    }
    User left = note.left;
    boolean endsAdmin =
        user.has(Grant.ADMIN, null) && (left == null || !left.has(Grant.ADMIN, null));
    if (endsAdmin
        && tx.all(User.TABLE).stream().filter(u -> u.has(Grant.ADMIN, null)).count() == 1) {
      return false;
    }
    if (left == null) {
      UserAdmin.delete(tx, user.name());
    } else {
      tx.put(
          User.TABLE,
          user.name(),
          new User(
              user.name(),
              newest ? left.verifiers() : user.verifiers(),
              user.rights().stream().filter(held -> left.has(held.grant(), held.stream())).toList(),
              user.groups().stream().filter(left::mayUseGroup).toList()));
    }
    return true;
  }

  private static long checked(Rows rows) {
    Long recoveries = rows.get(CHECKED, RECOVERIES);
    return recoveries == null ? 0 : recoveries;
  }

  private static List<String> idsOf(Rows rows, String user) {
    Ids ids = rows.get(IDS, user);
    return ids == null ? List.of() : ids.all;
  }
}
