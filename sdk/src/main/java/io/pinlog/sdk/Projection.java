package io.pinlog.sdk;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Declares a {@link Projector} or a {@link JdbcProjector}. */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Projection {
  /** The stream type whose records the projection reads. */
  String type();

  String name();

  /** Raising the version rebuilds the projection from the start of every history. */
  int version() default 1;

  /** For a {@link JdbcProjector}: the name of the secret that holds its PostgreSQL JDBC URL. */
  String jdbcSecret() default "";

  /**
   * Declares that keyed rows need not include deleted streams. A partition split rebuilds the rows
   * from the remaining records, so without this, a partition that has deleted a stream of the type
   * never splits.
   */
  boolean forgetsDeletedStreams() default false;
}
