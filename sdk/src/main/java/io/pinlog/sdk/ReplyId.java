package io.pinlog.sdk;

/**
 * Identifies a deferred reply. It may be stored in the state, and in the event of a timer or
 * effect.
 *
 * @param position the position of the signal in the history of the workflow {@code streamId}
 */
public record ReplyId(String streamId, long position) {}
