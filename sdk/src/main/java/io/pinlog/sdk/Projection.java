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
   * Declares that the rows need not include deleted streams. A rebuild has only the remaining and
   * the archived histories, so without this, the projection is not rebuilt once a stream of the
   * type has been deleted without an archived copy.
   */
  boolean forgetsDeletedStreams() default false;

  /**
   * Declares that the rows depend only on events, so that no reset, migration or cancellation
   * changes them. Those operations are refused while a projector of the type neither declares this
   * nor implements {@code applyReset}.
   */
  boolean ignoresStateChanges() default false;
}
