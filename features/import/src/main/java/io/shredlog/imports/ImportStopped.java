package io.shredlog.imports;

import org.jspecify.annotations.Nullable;

/** Going on would lose or change events, so the import waits for an operator. */
public final class ImportStopped extends RuntimeException {
  private final @Nullable String entityType;
  private final boolean forGood;

  /** The message gives the cause and the next step, and no personal value. */
  public ImportStopped(String message) {
    this(message, null);
  }

  public ImportStopped(String message, @Nullable String entityType) {
    this(message, entityType, true);
  }

  private ImportStopped(String message, @Nullable String entityType, boolean forGood) {
    super(message, null, false, false);
    this.entityType = entityType;
    this.forGood = forGood;
  }

  /** A stop whose cause the operator can remove. Any other means that the copy can't be trusted. */
  public static ImportStopped untilResumed(String message) {
    return new ImportStopped(message, null, false);
  }

  boolean forGood() {
    return forGood;
  }

  /** The type whose events differ from the source's, if that is the cause. */
  public @Nullable String entityType() {
    return entityType;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
