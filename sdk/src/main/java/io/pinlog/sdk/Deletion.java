package io.pinlog.sdk;

/**
 * The deletion of a stream. No event of the stream follows, and the projector may not have received
 * any: a rebuild reads only those that are archived.
 *
 * @param expired true if a retention policy deleted the stream, and false if a request did. A
 *     request for an expired stream causes a second deletion.
 */
public record Deletion(boolean expired) {}
