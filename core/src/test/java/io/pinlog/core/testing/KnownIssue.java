package io.pinlog.core.testing;

import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a test that asserts the correct behavior for a row of docs/known-issues.md, and is expected
 * to fail. It is reported as failed if it passes, or if it fails without the symptom.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-issue")
@ExtendWith(KnownIssue.Interceptor.class)
public @interface KnownIssue {
  /** Text that the failure's message contains, and that no failure of the set-up does. */
  String symptom();

  /** Whether the bug depends on a race, so that a run without it is no evidence of a fix. */
  boolean intermittent() default false;

  /** Inverts the result of the test method. */
  final class Interceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> invocation,
        ReflectiveInvocationContext<Method> method,
        ExtensionContext context)
        throws Throwable {
      KnownIssue issue = method.getExecutable().getAnnotation(KnownIssue.class);
      String symptom = issue.symptom();
      try {
        invocation.proceed();
      } catch (Exception | AssertionError e) {
        if (String.valueOf(e.getMessage()).contains(symptom)) {
          return;
        }
        throw e;
      }
      assumeFalse(issue.intermittent(), "The known issue did not occur in this run");
      throw new AssertionError(
          "Expected a failure with \"%s\", but the test passed. If its bug is fixed, remove @KnownIssue and the row of docs/known-issues.md."
              .formatted(symptom));
    }
  }
}
