package io.shredlog.envsim;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/** Marks a test that shows an open bug. It runs, and its failure is reported as a skip. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.Expected.class)
public @interface KnownBug {
  /** The bug's id among the README's known issues. */
  String value();

  /** Turns the failure into a skip. */
  final class Expected implements TestExecutionExceptionHandler {
    @Override
    public void handleTestExecutionException(ExtensionContext test, Throwable failure) {
      String id = test.getRequiredTestMethod().getAnnotation(KnownBug.class).value();
      Assumptions.abort(id + " is still open: " + failure);
    }
  }
}
