package io.pinlog.sdk;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a pure static method that converts an old event shape on read. It takes the old event, and
 * returns a newer one or a {@code List} of zero or more. Upcasters chain until every result is an
 * event of the logic. Stored bytes never change.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Upcaster {}
