package io.pinlog.core.imports;

import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.Parking;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.StreamKey;
import org.jspecify.annotations.Nullable;

/**
 * What one import command may do to its partition. A bucket is the streams in {@code slots} whose
 * ID starts with {@code streamIdPrefix}, such as {@code claim/legacy:}. The buckets of one prefix
 * must not overlap, and every call must name a bucket by the same slots.
 */
public interface ImportContext {
  HistoryTransaction getTransaction();

  /** Returns the index of the log entry. Several commands can share it. */
  long getLogIndex();

  SlotRange getPartitionSlots();

  int getFeatureLevel();

  /** Returns the highest installed deployment of the type's application, if it has one. */
  @Nullable Deployment findDeployment(String streamType);

  /** Makes appends to the bucket fail with {@code NOT_CUT_OVER}. */
  void fenceBucket(String streamIdPrefix, SlotRange slots);

  /** Returns a fenced bucket to its slots' owner, and raises its epoch to the log index. */
  void activateBucket(String streamIdPrefix, SlotRange slots);

  /** Returns whether an append to the bucket has succeeded since its activation. */
  boolean hasAppendsSinceActivation(String streamIdPrefix, SlotRange slots);

  /**
   * Appends an {@code IMPORTED} record under the importer's epoch, and assigns its position, epoch
   * and log index. The caller sets the digest, and the pin at position 0. Throws {@code
   * PinlogException} if the record is invalid or the stream is not in a fenced bucket.
   */
  void appendImportedRecord(StreamKey stream, long epoch, StreamRecord record);

  /** Sets the configuration index to the log index, as fencing and activation also do. */
  void raiseConfigurationIndex();

  /**
   * Parks the stream. One without records first gets {@code firstRecord} under the importer's
   * {@code epoch}, or stays unparked below feature level 3.
   */
  void parkStream(StreamKey stream, Parking parking, long epoch, StreamRecord firstRecord);

  /** Unparks the stream, which must exist. */
  void unparkStream(StreamKey stream);
}
