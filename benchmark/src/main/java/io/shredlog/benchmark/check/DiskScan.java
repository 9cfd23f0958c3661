package io.shredlog.benchmark.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shredlog.benchmark.operator.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.xerial.snappy.SnappyError;
import org.xerial.snappy.SnappyInputStream;

/**
 * Looks for personal values in files, knowing nothing of their formats. It searches the raw bytes,
 * and decompresses from every place where a zstd, gzip, LZ4 or Snappy stream could begin.
 *
 * <p>A value is recognised by a marker, which a number, such as its owner's, may follow.
 */
public final class DiskScan {
  /** Stands for the number when no whole one follows a marker. */
  public static final int UNKNOWN = -1;

  private static final int STEP_BYTES = 16 << 20;
  // A stream that starts within a step is read to its end if it is no longer than this.
  private static final int OVERLAP_BYTES = 16 << 20;
  private static final int MAX_DIGITS = 9;
  private static final int PIECE_BYTES = 1 << 16;

  /** A file that holds a personal value. */
  public record Sighting(Path file, int number) {}

  private final String marker;
  private final IntPredicate wanted;

  /** A scan for anyone's values. */
  public DiskScan(String marker) {
    this(marker, _ -> true);
  }

  /** A scan for the values with some numbers only. */
  public DiskScan(String marker, IntPredicate wanted) {
    this.marker = marker;
    this.wanted = wanted;
  }

  /** One sighting for each file below the folder that has any. */
  public List<Sighting> all(Path folder) {
    return Folders.files(folder).parallelStream()
        .map(this::scan)
        .flatMap(Optional::stream)
        .toList();
  }

  public boolean findsAny(Path folder) {
    return Folders.files(folder).parallelStream().anyMatch(file -> scan(file).isPresent());
  }

  private Optional<Sighting> scan(Path file) {
    try (var channel = FileChannel.open(file)) {
      long size = channel.size();
      var window = ByteBuffer.allocateDirect((int) Math.min(size, STEP_BYTES + OVERLAP_BYTES));
      for (long position = 0; position < size; position += STEP_BYTES) {
        window.clear();
        while (window.hasRemaining() && channel.read(window, position + window.position()) > 0) {
          // Reads until the window is full or the file ends.
        }
        Optional<Integer> number = scan(window.flip());
        if (number.isPresent()) {
          return Optional.of(new Sighting(file, number.get()));
        }
      }
      return Optional.empty();
    } catch (NoSuchFileException deletedMeanwhile) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Optional<Integer> scan(ByteBuffer window) {
    byte[] step = new byte[Math.min(window.limit(), STEP_BYTES + PIECE_BYTES)];
    window.get(0, step);
    // Latin-1 maps bytes to characters one for one, and String.indexOf is vectorised.
    String raw = new String(step, ISO_8859_1);
    byte[] piece = new byte[PIECE_BYTES];
    for (Codec codec : Codec.values()) {
      for (int at = raw.indexOf(codec.magic()); at >= 0; at = raw.indexOf(codec.magic(), at + 1)) {
        var number = search(decompress(codec, window.slice(at, window.limit() - at), piece));
        if (number.isPresent()) {
          return number;
        }
      }
    }
    return search(raw);
  }

  private static String decompress(Codec codec, ByteBuffer bytes, byte[] piece) {
    var text = new StringBuilder();
    try (InputStream in = codec.open(bytes)) {
      for (int count; text.length() < 16 * OVERLAP_BYTES && (count = readSome(in, piece)) > 0; ) {
        text.append(new String(piece, 0, count, ISO_8859_1));
      }
    } catch (IOException | RuntimeException | SnappyError endOfStream) {
      // The stream is torn, is followed by other data, or never was one. What came out counts.
    }
    return text.toString();
  }

  // A Snappy stream has no end mark, and a read that runs past its end would lose what it had got.
  private static int readSome(InputStream in, byte[] piece) throws IOException {
    return in instanceof SnappyInputStream
        ? in.read(piece, 0, Math.min(piece.length, in.available()))
        : in.read(piece);
  }

  private Optional<Integer> search(String text) {
    for (int at = text.indexOf(marker); at >= 0; at = text.indexOf(marker, at + 1)) {
      int number = numberAt(text, at + marker.length());
      if (wanted.test(number)) {
        return Optional.of(number);
      }
    }
    return Optional.empty();
  }

  // The number is written twice. Among the literals of a compressed stream one copy may be cut
  // short or joined to other digits, and would otherwise pass for somebody else's.
  private static int numberAt(String text, int start) {
    int end = start;
    while (end < text.length() && end - start < MAX_DIGITS && isDigit(text.charAt(end))) {
      end++;
    }
    String digits = text.substring(start, end);
    return !digits.isEmpty() && text.startsWith("." + digits + ".", end)
        ? Integer.parseInt(digits)
        : UNKNOWN;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }
}
