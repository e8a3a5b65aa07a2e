package io.pinlog.cli;

/** Marks a picocli command that {@link Main} discovers as a service. */
public interface TopLevelCommand {}
