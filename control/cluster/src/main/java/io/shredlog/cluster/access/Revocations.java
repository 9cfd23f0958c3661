package io.shredlog.cluster.access;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.env.Codec;
import io.shredlog.env.StoredFormat;
import io.shredlog.raft.core.Terms;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps users' losses through a recovery of the controller, which may go on from an image that
 * lacks some. Each has an id in the metadata, and a note with the keepers that says what was left.
 */
public final class Revocations {
  /** A note that is older than these is known by its number. */
  private static final int IDS_KEPT = 32;

  private static final Table<Ids> IDS = new Table<>("revocations", Ids.class);
  private static final Table<Long> CHECKED = new Table<>("revocations-checked", Long.class);
  private static final String RECOVERIES = "recoveries";
  private static final StoredFormat<Note> FORMAT =
      new StoredFormat<>("SLRV", 1, Codec.cbor(Note.class));

  /**
   * Of one user's latest revocations, oldest first, with the last one's number.
   *
   * @param taken absent if a release before 0.5.0 wrote the row
   */
  record Ids(List<String> all, long last, @Nullable TakenRights taken) {}

  /**
   * A revocation.
   *
   * @param number rises with each of the user's
   * @param left the user as it left them, unless they were removed
   */
  public record Note(String user, String id, long number, @Nullable User left) {
    /** Nothing for a note of a release before 0.3.0, which is one byte. */
    public static Optional<Note> read(byte[] content) {
      return content.length == 1
          ? Optional.empty()
          : Optional.of(FORMAT.decode("A revocation's note", content));
    }

    public boolean isIn(Rows rows) {
      Ids ids = idsOf(rows, user);
      return ids.all.contains(id) || number <= ids.last - IDS_KEPT;
    }
  }

  private Revocations() {}

  static void record(MetadataEdit tx, String user, String id) {
    record(tx, user, id, 0);
  }

  private static void record(MetadataEdit tx, String user, String id, long leastNumber) {
    Ids before = idsOf(tx, user);
    if (!before.all.contains(id)) {
      var kept = before.all.stream().skip(Math.max(0, before.all.size() + 1 - IDS_KEPT));
      long number = Math.max(before.last + 1, leastNumber);
      tx.put(IDS, user, new Ids(Stream.concat(kept, Stream.of(id)).toList(), number, before.taken));
    }
  }

  public static TakenRights takenFrom(Rows rows, String user) {
    return Objects.requireNonNullElse(idsOf(rows, user).taken, TakenRights.UNKNOWN);
  }

  /** Adds to what {@link #takenFrom} gives, if there is such a user. */
  public static void noteTaken(
      MetadataEdit tx, String user, List<Right> rights, List<String> groups) {
    if (tx.get(User.TABLE, user) != null) {
      setTaken(tx, user, takenFrom(tx, user).plus(rights, groups));
    }
  }

  /** Adds what the old cluster had taken from each user, who is yet to be added again. */
  public static void inherit(Metadata.Inheritance from) {
    for (String user : from.oldKeysOf(IDS)) {
      setTaken(from.tx(), user, takenFrom(from.tx(), user).plus(takenFrom(from.old(), user)));
    }
  }

  static void setTaken(MetadataEdit tx, String user, TakenRights taken) {
    Ids ids = idsOf(tx, user);
    tx.put(IDS, user, new Ids(ids.all, ids.last, taken));
  }

  /** The note of a user's latest revocation. */
  public static byte[] noteOf(Rows rows, String user) {
    Ids ids = idsOf(rows, user);
    return FORMAT.encode(new Note(user, ids.all.getLast(), ids.last, rows.get(User.TABLE, user)));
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
   */
  public static void makeAgain(MetadataEdit tx, Image recovered, List<Note> notes) {
    long recoveries = Terms.recoveries(recovered.version());
    if (checked(tx) >= recoveries) {
      return;
    }
    for (int i = 0; i < notes.size(); i++) {
      Note note = notes.get(i);
      if (!note.isIn(tx)) {
        boolean newest =
            notes.stream().skip(i + 1L).noneMatch(later -> later.user.equals(note.user));
        makeAgain(tx, note, newest);
        record(tx, note.user, note.id, note.number);
      }
    }
    tx.put(CHECKED, RECOVERIES, recoveries);
  }

  private static void makeAgain(MetadataEdit tx, Note note, boolean newest) {
    User user = tx.get(User.TABLE, note.user);
    if (user == null) {
      return;
    }
    User left = note.left;
    if (left == null) {
      UserAdmin.delete(tx, user.name());
    } else {
      noteTaken(
          tx,
          user.name(),
          user.rights().stream().filter(held -> !left.has(held.grant(), held.stream())).toList(),
          user.groups().stream().filter(held -> !left.mayUseGroup(held)).toList());
      new User(
              user.name(),
              newest ? left.verifiers() : user.verifiers(),
              user.rights().stream().filter(held -> left.has(held.grant(), held.stream())).toList(),
              user.groups().stream().filter(left::mayUseGroup).toList())
          .saveIn(tx);
    }
  }

  private static long checked(Rows rows) {
    Long recoveries = rows.get(CHECKED, RECOVERIES);
    return recoveries == null ? 0 : recoveries;
  }

  private static Ids idsOf(Rows rows, String user) {
    Ids ids = rows.get(IDS, user);
    return ids == null ? new Ids(List.of(), 0, TakenRights.NONE) : ids;
  }
}
