package io.pinlog.sdk;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Declares a {@link Logic} class as one logic version of a stream type. */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Workflow {
  /** The stream type: the part of a stream ID before the slash. */
  String type();

  /** The logic version, from 1. A stream stays on its version until it is migrated. */
  int version();

  /** The signals that create a workflow. An existing workflow receives them like any other. */
  Class<?>[] startsOn();

  /**
   * The application that is deployed and rolled back as a unit. It defaults to {@link #type}; in a
   * release with several stream types, at least one workflow must set it.
   */
  String application() default "";

  /**
   * Classes with {@link Upcaster}, {@link Downcaster} and {@link Migration} methods, in addition to
   * the logic class itself.
   */
  Class<?>[] converters() default {};
}
