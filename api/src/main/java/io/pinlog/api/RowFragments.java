package io.pinlog.api;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.ProjectionBuildOrBuilder;
import io.pinlog.api.v1.ReadRowsQuery;
import io.pinlog.api.v1.RowFragment;
import io.pinlog.api.v1.RowSet;
import io.pinlog.api.v1.RowsQuery;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.WriteRowsCommand;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The layout of keyed projection rows. A divided build has a fragment of each row for every range
 * of {@link Splits#MIN_SLOT_COUNT} slots, so no split separates a stream from its rows. An
 * undivided build, which feature level 3 creates, is in the partition's named values.
 */
public final class RowFragments {
  private static final long CHECKPOINT_BUILD_ID = 0;
  private static final int MAX_KEY_BYTES = 8 << 10;

  private RowFragments() {}

  /** Returns the slot of the fragments that the records of {@code streamId} read and write. */
  public static int computeSlot(String streamId, boolean isDivided, SlotRange partitionSlots) {
    int slot = isDivided ? Slots.computeSlot(streamId) : 0;
    return Math.max(partitionSlots.getStart(), slot - slot % Splits.MIN_SLOT_COUNT);
  }

  public static RowSet getRowSet(ProjectionBuildOrBuilder build) {
    return RowSet.newBuilder()
        .setBuildId(build.getBuildId())
        .setIsDivided(build.getIsDivided())
        .build();
  }

  public static String getUndividedTable(String projection) {
    return "projection/" + projection;
  }

  /** Returns the table that names an application's projections with undivided rows. */
  public static String getNameTable(String application) {
    return "projection-names/" + application;
  }

  public static KeyValue.Builder createCheckpointEntry(SlotRange partitionSlots) {
    return createUndividedEntry(
        CHECKPOINT_BUILD_ID, RowFragment.newBuilder().setSlot(partitionSlots.getStart()).build());
  }

  public static KeyValue.Builder createUndividedEntry(long buildId, RowFragment fragment) {
    KeyValue.Builder entry =
        KeyValue.newBuilder()
            .setSlot(fragment.getSlot())
            .setKey(
                ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(buildId).array())
                    .concat(ByteString.copyFromUtf8("/" + fragment.getKey())));
    return fragment.hasValue() ? entry.setValue(fragment.getValue()) : entry;
  }

  public static void validateCommand(WriteRowsCommand command) {
    StreamIds.validateName("application", command.getApplication());
    FieldChecker checker = validateFragments(command.getProjection(), command.getFragmentsList());
    checker.checkRange(
        "bytes in a checkpoint", command.getCheckpoint().size(), 1, Protocol.MAX_APPEND_BYTES);
    if (command.getFragmentsCount() > 0) {
      checker.checkRange("build_id", command.getRows().getBuildId(), 1, Long.MAX_VALUE);
    }
  }

  static void validateQuery(RowsQuery query) {
    if (query.hasReadRows()) {
      ReadRowsQuery read = query.getReadRows();
      validateFragments(read.getProjection(), read.getLookupsList())
          .checkNotNegative("max_key_count", read.getMaxKeyCount());
    } else if (query.hasListArchivedStreams()) {
      StreamIds.validateName("stream type", query.getListArchivedStreams().getStreamType());
    } else {
      StreamIds.validateName("application", query.getListProjections());
    }
  }

  private static FieldChecker validateFragments(String projection, List<RowFragment> fragments) {
    StreamIds.validateName("projection name", projection);
    FieldChecker checker = new FieldChecker("Projection", projection);
    for (RowFragment fragment : fragments) {
      checker.checkRange("slot", fragment.getSlot(), 0, Slots.COUNT - 1);
      checker.checkLimit("bytes in a key", fragment.getKeyBytes().size(), MAX_KEY_BYTES);
      checker.checkLimit("bytes in a row", fragment.getValue().size(), Protocol.MAX_APPEND_BYTES);
    }
    return checker;
  }
}
