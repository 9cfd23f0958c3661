package io.shredlog.envsim;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/**
 * Marks a test that shows an open bug. It must fail an assertion, which is reported as a skip. Any
 * other exception fails it, and so does a pass.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.Expected.class)
public @interface KnownBug {
  /** The bug's id among the README's known issues. */
  String value();

  /** Demands the failure, and turns it into a skip. */
  final class Expected implements TestExecutionExceptionHandler, AfterTestExecutionCallback {
    @Override
    public void handleTestExecutionException(ExtensionContext test, Throwable failure)
        throws Throwable {
      if (!(failure instanceof AssertionError)) {
        throw failure;
      }
      Assumptions.abort(idOf(test) + " is still open: " + failure);
    }

    @Override
    public void afterTestExecution(ExtensionContext test) {
      if (test.getExecutionException().isEmpty()) {
        throw new AssertionError(idOf(test) + " no longer shows. Remove its mark and known issue.");
      }
    }

    private static String idOf(ExtensionContext test) {
      return test.getRequiredTestMethod().getAnnotation(KnownBug.class).value();
    }
  }
}
