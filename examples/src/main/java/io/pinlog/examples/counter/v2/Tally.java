package io.pinlog.examples.counter.v2;

/** The new state layout, which cannot read a snapshot of counter-v1.jar. */
public record Tally(long sum) {}
