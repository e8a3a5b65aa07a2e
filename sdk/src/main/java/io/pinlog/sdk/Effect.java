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

  /** The maximum number of concurrent attempts in one worker. Unused for a remote handler. */
  int maxConcurrency() default 64;

  /**
   * How many attempts may start each second in the whole cluster, such as 0.5 for one every two
   * seconds. 0 means no limit. Waiting for the limit uses neither an attempt nor its timeout.
   */
  double maxAttemptsPerSecond() default 0;

  /**
   * Only for a {@link RemoteEffectHandler}: how long a lease lasts after the poll and after each
   * heartbeat. With 0, it lasts for {@link #timeoutMs}.
   */
  long heartbeatTimeoutMs() default 0;
}
