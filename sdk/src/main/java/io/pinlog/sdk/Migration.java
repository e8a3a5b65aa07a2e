package io.pinlog.sdk;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a pure static method that converts the state of another logic version to this one's. Its
 * parameter is a {@link JsonValue}, or a record with the shape of the old state. With a {@link
 * MigrationContext} as its second parameter, it can start and cancel timers.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Migration {
  /** The lowest logic version that the method accepts. */
  int from();

  /** The highest logic version that the method accepts. It defaults to {@link #from}. */
  int through() default 0;
}
