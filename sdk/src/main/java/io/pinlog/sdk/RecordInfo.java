package io.pinlog.sdk;

import java.time.Instant;

/** Identifies the stored record from which a projection's event comes. */
public record RecordInfo(String streamId, long position, Instant time) {}
