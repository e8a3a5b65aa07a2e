package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Outcomes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.Ownership;
import io.pinlog.api.v1.RangeOwnership;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoredHandoff;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamTypeOwnership;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.List;

/** Applies one compare-and-set of ownership. */
final class Handoff {
  /**
   * The latest handoffs, whose retries get the original result. Older ones fail the epoch check.
   */
  static final int RETAINED_REQUEST_COUNT = 65_536;

  private final CommandContext context;
  private final HandoffRequest request;
  private final Ownership newOwnership;

  Handoff(CommandContext context, HandoffRequest request) {
    this.context = context;
    this.request = request;
    this.newOwnership =
        Ownership.newBuilder()
            .setEpoch(context.logIndex)
            .setOwner(request.getNewOwner())
            .setGeneration(request.getGeneration())
            .build();
  }

  /** Returns the new epoch, or the original outcome if the request has been applied before. */
  Response handOffStream(StreamKey stream) {
    StreamDeletion.checkNotDeleted(context.transaction, stream);
    return applyOnce(
        stream.getSlot(),
        () -> {
          checkDeclared(StreamIds.getType(stream.getStreamId()));
          StoredStream state = context.transaction.getStream(stream);
          WriteAccess access = context.getCatalog().getWriteAccess(stream, state);
          access.checkCutOver(stream);
          context.raiseStreamEpoch(stream, access.ownership().getEpoch());
          checkExpectedEpoch(access.ownership().getEpoch());
          context.transaction.putStream(
              stream, state.toBuilder().setOwnership(newOwnership).build());
        });
  }

  /** Returns the new epoch, or the original outcome if the request has been applied before. */
  Response handOffSlots() {
    SlotRange slots = request.hasSlots() ? request.getSlots() : context.slots;
    // After a split, the half with the first slot still answers a retry.
    Slots.checkPartitionSlots(
        context.slots, Slots.createRange(slots.getStart(), slots.getStart() + 1));
    return applyOnce(
        slots.getStart(),
        () -> {
          Slots.checkPartitionSlots(context.slots, slots);
          if (request.hasApplication()) {
            handOffApplication(slots);
          } else {
            handOffStreamType(slots);
          }
        });
  }

  private Response applyOnce(int slot, Runnable change) {
    ByteString key = HandoffKeys.createKey(slot, request);
    HandoffRequest identity = request.toBuilder().clearExpectedEpoch().build();
    StoredHandoff original =
        context.transaction.getMessage(Table.HANDOFFS, key, StoredHandoff.parser());
    if (original == null) {
      original = HandoffKeys.findUnconvertedHandoff(context.transaction, slot, request);
    }
    if (original == null) {
      original = decideRequest(identity, change);
      replaceOldestRequest(key);
      context.transaction.putValue(Table.HANDOFFS, key, original.toByteString());
    } else if (!original.getRequest().equals(identity)) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "%s: expected request ID %s to repeat the handoff to %s at epoch %d, found a different handoff",
          describeScope(),
          request.getRequestId(),
          original.getRequest().getNewOwner(),
          original.getEpoch());
    }
    Response.Builder response = Response.newBuilder();
    if (original.hasRefusal()) {
      response.setFailure(original.getRefusal());
    } else {
      response.getStoreBuilder().getHandoffBuilder().setEpoch(original.getEpoch());
    }
    return response.build();
  }

  /**
   * {@code change} writes nothing before it fails. A client declares an unknown type and repeats
   * the request ID, so {@code NOT_FOUND} is not stored. Workers have no use for a final refusal.
   */
  private StoredHandoff decideRequest(HandoffRequest identity, Runnable change) {
    StoredHandoff.Builder outcome = StoredHandoff.newBuilder().setRequest(identity);
    try {
      change.run();
      return outcome.setEpoch(context.logIndex).build();
    } catch (PinlogException e) {
      if (context.featureLevel < FeatureLevels.FOURTH_LEVEL
          || request.hasApplication()
          || (e.getCode() != ErrorCode.CONFLICT && e.getCode() != ErrorCode.NOT_CUT_OVER)) {
        throw e;
      }
      return outcome.setRefusal(Outcomes.markFinal(e.getFailure())).build();
    }
  }

  private void replaceOldestRequest(ByteString key) {
    ByteString ringKey =
        Keys.encodeLong(Statistics.countHandoff(context.transaction) % RETAINED_REQUEST_COUNT);
    ByteString oldestKey = context.transaction.getValue(Table.HANDOFF_RING, ringKey);
    if (oldestKey != null) {
      context.transaction.deleteValue(Table.HANDOFFS, oldestKey);
    }
    context.transaction.putValue(Table.HANDOFF_RING, ringKey, key);
  }

  private void handOffApplication(SlotRange slots) {
    String name = request.getApplication();
    Catalog current = context.getCatalog();
    for (String streamType : context.raisedStreamTypes) {
      ApplicationOwnership application = current.findApplicationOfType(streamType);
      if (application != null && application.getApplication().equals(name)) {
        throw context.createSharedEpochRefusal(describeScope());
      }
    }
    List<RangeOwnership> ranges = assignSlots(current.getApplication(name).getRangesList(), slots);
    List<Long> generations =
        current.getApplication(name).getDeploymentsList().stream()
            .map(Deployment::getGeneration)
            .toList();
    if (!generations.contains(request.getGeneration())) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "%s: expected one of the installed generations %s, found %d",
          describeScope(),
          generations,
          request.getGeneration());
    }
    context.updateCatalog(
        catalog ->
            Declarations.removeUnusedDeployments(
                Declarations.findApplication(catalog, name)
                    .orElseThrow()
                    .clearRanges()
                    .addAllRanges(ranges)));
  }

  private void handOffStreamType(SlotRange slots) {
    String streamType = request.getStreamType();
    checkDeclared(streamType);
    if (context.raisedStreamTypes.contains(streamType)) {
      throw context.createSharedEpochRefusal(describeScope());
    }
    context.updateCatalog(
        catalog -> {
          for (StreamTypeOwnership.Builder type : catalog.getStreamTypesBuilderList()) {
            if (type.getStreamType().equals(streamType)) {
              List<RangeOwnership> ranges = assignSlots(type.getRangesList(), slots);
              type.clearRanges().addAllRanges(ranges);
            }
          }
        });
  }

  private List<RangeOwnership> assignSlots(List<RangeOwnership> ranges, SlotRange slots) {
    long epoch = 0;
    long generation = 0;
    for (RangeOwnership range : ranges) {
      Ownership ownership = range.getOwnership();
      boolean overlapping = Slots.overlapsRange(range.getSlots(), slots);
      // Disjoint ranges may share an epoch only if they also share the owner and generation.
      if (ownership.getEpoch() == context.logIndex
          && (overlapping || !ownership.equals(newOwnership))) {
        throw context.createSharedEpochRefusal(describeScope());
      }
      if (overlapping) {
        epoch = Math.max(epoch, ownership.getEpoch());
        generation = Math.max(generation, ownership.getGeneration());
      }
    }
    checkExpectedEpoch(epoch);
    if (request.getGeneration() < generation) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "%s: expected generation %d or higher, found %d",
          describeScope(),
          generation,
          request.getGeneration());
    }
    return OwnershipRanges.assignSlots(ranges, slots, newOwnership);
  }

  private void checkExpectedEpoch(long currentEpoch) {
    if (request.getExpectedEpoch() != currentEpoch) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "%s: the handoff expected epoch %d, found %d",
          describeScope(),
          request.getExpectedEpoch(),
          currentEpoch);
    }
  }

  private void checkDeclared(String streamType) {
    Declarations.checkNoApplication(context.getCatalog(), streamType);
    if (!context.getCatalog().containsStreamType(streamType)) {
      throw createRefusal(
          ErrorCode.NOT_FOUND,
          "%s: expected a declared stream type, found %s",
          describeScope(),
          streamType);
    }
  }

  private String getScopeName() {
    return request.getApplication() + request.getStreamType() + request.getStreamId();
  }

  private String describeScope() {
    return switch (request.getScopeCase()) {
      case APPLICATION -> "Application " + getScopeName();
      case STREAM_TYPE -> "Stream type " + getScopeName();
      default -> "Stream " + getScopeName();
    };
  }
}
