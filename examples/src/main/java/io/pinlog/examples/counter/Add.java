package io.pinlog.examples.counter;

import java.util.Optional;

/** Adds {@code amount} to the total. The note is stored, but has no effect. */
public record Add(long amount, Optional<String> note) {}
