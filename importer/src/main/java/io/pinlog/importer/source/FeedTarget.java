package io.pinlog.importer.source;

import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.config.Exemptions;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The running import, for a source that can neither store state nor be queried. Methods block. */
public interface FeedTarget {
  ImportProgress readProgress();

  void updateProgress(Consumer<ImportProgress.Builder> update);

  List<BucketState> listBuckets();

  /** Returns whether every record below {@code offset} is applied. */
  boolean hasAppliedBelow(long offset);

  /** Returns whether the stream with {@code key} has stored a change with {@code requestId}. */
  boolean containsChange(String key, String requestId);

  /** Returns whether a cutover is requested and every record below {@code offset} is applied. */
  boolean isReadyForMarker(long offset);

  /** Returns false if the legacy writers may have resumed since the marker at {@code offset}. */
  boolean isValidMarker(long offset, String cutoverId);

  ImportDefinition definition();

  Exemptions exemptions();

  /** Returns the sums of the applied records' {@code total_deltas}, by ID. */
  Map<Long, Long> readTotals();
}
