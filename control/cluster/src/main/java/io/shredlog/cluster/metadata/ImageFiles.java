package io.shredlog.cluster.metadata;

import io.shredlog.cluster.metadata.StoredImage.Whole;
import io.shredlog.env.Disk;
import io.shredlog.env.StoredFormat;
import java.util.Optional;

/**
 * An image on a node's disk. The schemas may be far larger than all the rest and seldom change, so
 * they have a file of their own, named by their version. One thread at a time may use it.
 *
 * <p>Invariant: the schemas' file that the main file names exists. It is written first, and older
 * ones are deleted last.
 */
public final class ImageFiles {
  /** The name of the table that is saved only when it has changed. */
  public static final String SCHEMAS = "schemas";

  private final Disk disk;
  private final String path;
  private final String folder;
  private final String unconfirmedMark;
  private long schemasVersion;

  ImageFiles(Disk disk, String path) {
    this.disk = disk;
    this.path = path;
    this.folder = path + "-" + SCHEMAS;
    this.unconfirmedMark = path + ".unconfirmed";
  }

  /** The saved image, if there is one. Throws if it is damaged. */
  Optional<StoredImage> read() {
    return StoredImage.FORMAT.read(disk, path).map(StoredImage::of).map(this::withSchemas);
  }

  private StoredImage withSchemas(StoredImage rest) {
    long version = rest.versionOf(SCHEMAS, null);
    if (version == 0) {
      return rest;
    }
    String file = folder + "/" + version;
    Whole schemas =
        StoredImage.FORMAT
            .read(disk, file)
            .orElseThrow(() -> new StoredFormat.DamagedException(file));
    schemasVersion = version;
    return rest.withTableOf(StoredImage.of(schemas), SCHEMAS);
  }

  void write(StoredImage image) {
    long version = image.versionOf(SCHEMAS, null);
    boolean changed = version != schemasVersion && version > 0;
    if (changed) {
      Whole schemas = StoredImage.EMPTY.withTableOf(image, SCHEMAS).whole();
      StoredImage.FORMAT.write(disk, folder + "/" + version, schemas);
    }
    StoredImage.FORMAT.write(disk, path, image.withoutRowsOf(SCHEMAS).whole());
    if (changed) {
      schemasVersion = version;
      disk.list(folder).stream()
          .filter(name -> !name.equals(Long.toString(version)))
          .forEach(name -> disk.delete(folder + "/" + name));
    }
  }

  /** Whether the saved image may be behind one that this node had before, and lost. */
  boolean isUnconfirmed() {
    return disk.exists(unconfirmedMark);
  }

  void markUnconfirmed() {
    if (!isUnconfirmed()) {
      disk.replace(unconfirmedMark, new byte[0]);
    }
  }

  void confirm() {
    if (isUnconfirmed()) {
      disk.delete(unconfirmedMark);
      disk.syncFolder(Disk.folderOf(unconfirmedMark));
    }
  }

  /** How many rows every {@link #write} has to encode. */
  static int rowsAlwaysWritten(StoredImage image) {
    return image.withoutRowsOf(SCHEMAS).size();
  }
}
