package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;

/** A step on which the serving {@code release} and its shadow release disagreed. */
public record ShadowMismatch(
    String application, long generation, ByteString release, String streamId, String description) {}
