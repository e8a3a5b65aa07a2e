package io.pinlog.examples.counter;

/** What a query of a counter shows. */
public record Counter(long total) {}
