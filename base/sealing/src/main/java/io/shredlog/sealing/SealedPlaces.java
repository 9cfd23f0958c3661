package io.shredlog.sealing;

import io.shredlog.sealing.json.Utf8Names;
import io.shredlog.sealing.policy.FieldPath;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One place in a planned event, and whether the plan seals it. Immutable. */
public final class SealedPlaces {
  /** For an event that has no plan, or is a finding: neither sealed nor clear. */
  public static final SealedPlaces UNKNOWN = new SealedPlaces(null, List.of());

  private static final SealedPlaces SEALED = new SealedPlaces(null, List.of());
  private static final SealedPlaces CLEAR = new SealedPlaces(null, List.of());

  /** Null where every place from here down is alike. */
  private final @Nullable ErasedPaths holes;

  /** The ways in which a hole's path may lead through this place. */
  private final List<String> spellings;

  SealedPlaces(@Nullable ErasedPaths holes, List<String> spellings) {
    this.holes = holes;
    this.spellings = spellings;
  }

  /** Whether it is in a hole, or was erased from one. */
  public boolean isSealed() {
    return equals(SEALED);
  }

  /** Whether a scalar here is stored as it is. */
  public boolean isClear() {
    return !equals(SEALED) && !equals(UNKNOWN);
  }

  /** From the event itself, to its key. */
  public SealedPlaces key() {
    return at(Stream.of("key"));
  }

  /** From the event itself, to its value. */
  public SealedPlaces value() {
    return at(Stream.of("value", "$"));
  }

  /** From the event itself, to a header. */
  public SealedPlaces header(String name, int position) {
    return at(Stream.of(name, Utf8Names.placeholder(position)).map(each -> "header:" + each));
  }

  public SealedPlaces member(String name, int position) {
    return at(
        spellings.stream()
            .flatMap(
                path ->
                    Stream.of(name, Utf8Names.placeholder(position))
                        .map(each -> FieldPath.member(path, each))));
  }

  public SealedPlaces element(int position) {
    return at(spellings.stream().map(path -> path + "[" + position + "]"));
  }

  /** The JSON that the key or a string holds. */
  public SealedPlaces inside() {
    return at(
        spellings.stream()
            .map(path -> path.equals("key") ? FieldPath.KEY_ROOT : path + FieldPath.INSIDE));
  }

  private SealedPlaces at(Stream<String> paths) {
    ErasedPaths known = holes;
    if (known == null) {
      return this;
    }
    List<String> leading = paths.filter(known::startsAny).distinct().toList();
    if (leading.isEmpty()) {
      return CLEAR;
    }
    return leading.stream().anyMatch(known::contains) ? SEALED : new SealedPlaces(known, leading);
  }
}
