package io.pinlog.examples.counter;

/** Emitted by every step, so that the digest covers the total. */
public record TotalChanged(long total) {}
