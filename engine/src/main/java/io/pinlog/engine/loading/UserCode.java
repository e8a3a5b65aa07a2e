package io.pinlog.engine.loading;

import com.google.common.base.Throwables;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.engine.json.JsonException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Calls the code of a release, and converts whatever it throws to a {@link PinlogException}. */
public final class UserCode {
  private UserCode() {}

  /** Runs deterministic code. {@link InterruptChecks} looks for this method on the stack. */
  public static <T> T callLogic(Callable<T> logic) {
    try {
      return logic.call();
    } catch (Throwable thrown) {
      Throwable cause = unwrapCause(thrown);
      if (cause instanceof PinlogException exception) {
        throw exception;
      }
      throw new PinlogException(ErrorCode.LOGIC_FAILED, describeError(cause), cause);
    }
  }

  /** Returns whether the code lacked time or memory, so that {@code error} may not recur. */
  public static boolean isResourceFailure(PinlogException error) {
    return Throwables.getCausalChain(error).stream()
        .anyMatch(
            cause ->
                cause instanceof OutOfMemoryError
                    || cause instanceof InterruptedException
                    || cause instanceof InterruptChecks.DeadlineExceededError);
  }

  public static String describeError(Throwable thrown) {
    Throwable error = unwrapCause(thrown);
    boolean isFromEngine =
        error instanceof JsonException
            || error instanceof PinlogException
            || error instanceof InterruptChecks.DeadlineExceededError;
    String location =
        Stream.of(error.getStackTrace())
            .filter(frame -> "release".equals(frame.getClassLoaderName()))
            .findFirst()
            .map(
                frame ->
                    " at %s.%s(%s:%s)"
                        .formatted(
                            frame.getClassName(),
                            frame.getMethodName(),
                            frame.getFileName(),
                            frame.getLineNumber()))
            .orElse("");
    return "%.2000s%s".formatted(isFromEngine ? error.getMessage() : error.toString(), location);
  }

  /** Returns {@code error} with the stream and position before its message. */
  public static PinlogException addLocation(String streamId, long position, PinlogException error) {
    String message =
        "Stream %s at position %s: %s".formatted(streamId, position, error.getMessage());
    PinlogException located =
        new PinlogException(error.getFailure().toBuilder().setMessage(message).build());
    located.initCause(error.getCause());
    return located;
  }

  public static Constructor<?> findConstructor(Class<?> type) {
    try {
      Constructor<?> constructor = type.getDeclaredConstructor();
      constructor.setAccessible(true);
      checkDeclaration(!Modifier.isAbstract(type.getModifiers()), "expected a concrete class");
      return constructor;
    } catch (NoSuchMethodException e) {
      throw new PinlogException(
          ErrorCode.RELEASE_REFUSED,
          "expected a top-level or static class with a constructor without parameters",
          e);
    }
  }

  public static void checkDeclaration(boolean isValid, String message) {
    if (!isValid) {
      throw new PinlogException(ErrorCode.RELEASE_REFUSED, message);
    }
  }

  private static Throwable unwrapCause(Throwable error) {
    Throwable cause = error.getCause();
    boolean isWrapper =
        error instanceof InvocationTargetException || error instanceof ExceptionInInitializerError;
    return isWrapper && cause != null ? unwrapCause(cause) : error;
  }
}
