package io.pinlog.core.replica;

import io.pinlog.raft.HardState;
import io.pinlog.raft.LogMetadata;

/**
 * One group's state as found when the write-ahead log was opened.
 *
 * @param log passes to the host, which modifies it
 */
public record RecoveredGroup(HardState hardState, LogMetadata log) {}
