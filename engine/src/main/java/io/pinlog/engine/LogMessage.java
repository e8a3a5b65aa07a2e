package io.pinlog.engine;

/** What logic has logged during a step. */
public record LogMessage(long position, boolean warning, String text) {}
