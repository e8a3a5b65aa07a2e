package io.pinlog.sdk;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Declares an {@link EffectHandler} and its execution policy. */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Effect {
  /** The stream type of the workflows that schedule the effect. */
  String type();

  /** The name given to {@link Context#scheduleEffect}, unique within the application. */
  String name();

  /** The timeout of one attempt. */
  long timeoutMs() default 30_000;

  int maxAttempts() default 10;

  /** The delay after the first failed attempt. It doubles up to {@link #maxBackoffMs}. */
  long initialBackoffMs() default 1_000;

  long maxBackoffMs() default 60_000;

  /** The maximum number of concurrent attempts in one worker. */
  int maxConcurrency() default 64;
}
