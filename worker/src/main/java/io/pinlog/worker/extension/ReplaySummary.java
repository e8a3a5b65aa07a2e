package io.pinlog.worker.extension;

import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a replay in which every digest matched.
 *
 * @param head the head up to which the stream was replayed
 * @param recordCount the number of records that were read and verified
 * @param snapshot the state at {@code head}; null unless it was requested, the last segment was
 *     replayed and the tail after the stored snapshot is long enough for a new one
 * @param fieldChanges how the query result at {@code head} differs from the baseline release's
 * @param queryMismatch describes the changes that no takeover has named, also those of the result
 *     before a migration; null if there is none
 */
public record ReplaySummary(
    StreamHead head,
    long recordCount,
    @Nullable Snapshot snapshot,
    List<FieldChange> fieldChanges,
    @Nullable String queryMismatch) {}
