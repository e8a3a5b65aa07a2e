package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.pinlog.api.Deployments;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportFence;
import io.pinlog.api.v1.Ownership;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.RangeOwnership;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamTypeBinding;
import io.pinlog.api.v1.StreamTypeOwnership;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/** An immutable, indexed copy of the partition's ownership, deployments and import fences. */
final class Catalog {
  static final Catalog EMPTY = new Catalog(StoredCatalog.getDefaultInstance(), Slots.ALL);

  private static final ByteString CONTENT_KEY = ByteString.copyFromUtf8("content");
  private static final ByteString REVISION_KEY = ByteString.copyFromUtf8("revision");

  /** Buckets with the same prefix and width never overlap. */
  private record BucketLayout(String streamIdPrefix, int slotCount) {}

  private final StoredCatalog stored;
  private final SlotRange storeSlots;
  private final long logIndexOffset;
  private final Map<String, ApplicationOwnership> applications;
  private final Map<String, ApplicationOwnership> applicationsByType;
  private final Map<String, List<RangeOwnership>> rangesByType;

  /** The types that were declared after the other indexes were built, which revisions share. */
  private final PMap<String, List<RangeOwnership>> rangesByAddedType;

  /** The serialized size without the revision. */
  private final int contentBytes;

  private final Map<BucketLayout, NavigableMap<Integer, ImportFence>> fences;

  private Catalog(StoredCatalog stored, SlotRange storeSlots) {
    this.storeSlots = storeSlots;
    this.stored = stored;
    applications = new HashMap<>();
    applicationsByType = new HashMap<>();
    rangesByType = new HashMap<>();
    rangesByAddedType = HashTreePMap.empty();
    fences = new LinkedHashMap<>();
    contentBytes = stored.getSerializedSize() - computeRevisionBytes(stored);
    this.logIndexOffset =
        stored.getLogIndexGapsCount() == 0 ? 0 : stored.getLogIndexGapsList().getLast().getEnd();
    for (ApplicationOwnership application : stored.getApplicationsList()) {
      applications.put(application.getApplication(), application);
    }
    for (StreamTypeBinding binding : stored.getBindingsList()) {
      ApplicationOwnership application = getApplication(binding.getApplication());
      applicationsByType.put(binding.getStreamType(), application);
      rangesByType.put(binding.getStreamType(), application.getRangesList());
    }
    stored
        .getStreamTypesList()
        .forEach(type -> rangesByType.put(type.getStreamType(), type.getRangesList()));
    for (ImportFence fence : stored.getImportFencesList()) {
      SlotRange slots = fence.getSlots();
      fences
          .computeIfAbsent(
              new BucketLayout(fence.getStreamIdPrefix(), slots.getEnd() - slots.getStart()),
              layout -> new TreeMap<>())
          .put(slots.getStart(), fence);
    }
  }

  private Catalog(Catalog previous, StreamTypeOwnership type) {
    stored =
        previous.stored.toBuilder()
            .addStreamTypes(type)
            .setRevision(previous.stored.getRevision() + 1)
            .build();
    storeSlots = previous.storeSlots;
    logIndexOffset = previous.logIndexOffset;
    applications = previous.applications;
    applicationsByType = previous.applicationsByType;
    rangesByType = previous.rangesByType;
    rangesByAddedType = previous.rangesByAddedType.plus(type.getStreamType(), type.getRangesList());
    fences = previous.fences;
    contentBytes =
        previous.contentBytes
            + CodedOutputStream.computeMessageSize(StoredCatalog.STREAM_TYPES_FIELD_NUMBER, type);
  }

  /** Returns the catalog that {@code reader} sees, which is {@code cached} if revisions match. */
  static Catalog loadCatalog(HistoryReader reader, Catalog cached) {
    ByteString revision = reader.getValue(Table.CATALOG, REVISION_KEY);
    if (revision != null
        && Keys.decodeLong(revision, 0) == cached.stored.getRevision()
        && reader.getSlots().equals(cached.storeSlots)) {
      return cached;
    }
    StoredCatalog stored = reader.getMessage(Table.CATALOG, CONTENT_KEY, StoredCatalog.parser());
    return stored == null
        ? EMPTY
        : new Catalog(restrictCatalog(stored, reader.getSlots()), reader.getSlots());
  }

  /** Removes the ownership and the fences of other slots, which a split leaves in both halves. */
  static StoredCatalog restrictCatalog(StoredCatalog stored, SlotRange slots) {
    StoredCatalog.Builder restricted = stored.toBuilder().clearImportFences();
    for (ApplicationOwnership.Builder application : restricted.getApplicationsBuilderList()) {
      List<RangeOwnership> ranges =
          OwnershipRanges.restrictRanges(application.getRangesList(), slots);
      application.clearRanges().addAllRanges(ranges);
    }
    for (StreamTypeOwnership.Builder type : restricted.getStreamTypesBuilderList()) {
      List<RangeOwnership> ranges = OwnershipRanges.restrictRanges(type.getRangesList(), slots);
      type.clearRanges().addAllRanges(ranges);
    }
    stored.getImportFencesList().stream()
        .filter(fence -> Slots.overlapsRange(fence.getSlots(), slots))
        .forEach(restricted::addImportFences);
    return restricted.build();
  }

  /** Returns {@code content} as the next revision, which is not stored yet. */
  static Catalog createRevision(StoredCatalog.Builder content, SlotRange storeSlots) {
    return new Catalog(content.setRevision(content.getRevision() + 1).build(), storeSlots);
  }

  /** Returns the next revision without indexing it again, because declarations come in bursts. */
  Catalog addStreamType(StreamTypeOwnership type) {
    return new Catalog(this, type);
  }

  int getSerializedSize() {
    return contentBytes + computeRevisionBytes(stored);
  }

  void saveCatalog(HistoryTransaction transaction) {
    transaction.putValue(Table.CATALOG, CONTENT_KEY, stored.toByteString());
    transaction.putValue(Table.CATALOG, REVISION_KEY, Keys.encodeLong(stored.getRevision()));
  }

  StoredCatalog getStored() {
    return stored;
  }

  /** Returns the log index of records, epochs and watermarks, which a restore has shifted. */
  long toLogIndex(long raftIndex) {
    return logIndexOffset + raftIndex;
  }

  Set<ByteString> getReferencedReleases() {
    return stored.getApplicationsList().stream()
        .flatMap(application -> application.getDeploymentsList().stream())
        .flatMap(deployment -> Deployments.getReferencedReleases(deployment).stream())
        .collect(Collectors.toUnmodifiableSet());
  }

  ApplicationOwnership getApplication(String name) {
    ApplicationOwnership application = applications.get(name);
    if (application == null) {
      throw createRefusal(
          ErrorCode.NOT_FOUND,
          "Application %s: expected an installed deployment, found none",
          name);
    }
    return application;
  }

  @Nullable ApplicationOwnership findApplicationOfType(String streamType) {
    return applicationsByType.get(streamType);
  }

  boolean containsStreamType(String streamType) {
    return findRanges(streamType) != null;
  }

  @Nullable VersionAssignment findAssignment(String streamType, long generation, Pin pin) {
    ApplicationOwnership application =
        applicationsByType.getOrDefault(streamType, ApplicationOwnership.getDefaultInstance());
    for (Deployment deployment : application.getDeploymentsList()) {
      if (deployment.getGeneration() == generation) {
        return Deployments.findAssignment(deployment, streamType, pin.getLogicVersion());
      }
    }
    return null;
  }

  WriteAccess getWriteAccess(StreamKey stream, StoredStream state) {
    return getWriteAccess(stream, state.getOwnership());
  }

  /** {@code own} is the ownership in the stream's state. */
  WriteAccess getWriteAccess(StreamKey stream, Ownership own) {
    List<RangeOwnership> ranges = findRanges(stream.getStreamType());
    Ownership range =
        ranges == null
            ? Ownership.getDefaultInstance()
            : OwnershipRanges.getOwnership(ranges, stream.getSlot());
    List<ImportFence> streamFences = fences.isEmpty() ? List.of() : findFences(stream);

    long epoch = own.getEpoch();
    for (ImportFence fence : streamFences) {
      epoch = Math.max(epoch, fence.getActivationEpoch());
    }
    if (epoch <= range.getEpoch()) {
      return new WriteAccess(range, 0, streamFences);
    }
    boolean handedOff = epoch == own.getEpoch() && !own.getOwner().isEmpty();
    return new WriteAccess(
        handedOff ? own : range.toBuilder().setEpoch(epoch).build(), epoch, streamFences);
  }

  private static int computeRevisionBytes(StoredCatalog stored) {
    return StoredCatalog.newBuilder().setRevision(stored.getRevision()).build().getSerializedSize();
  }

  private @Nullable List<RangeOwnership> findRanges(String streamType) {
    List<RangeOwnership> ranges = rangesByType.get(streamType);
    return ranges == null ? rangesByAddedType.get(streamType) : ranges;
  }

  private List<ImportFence> findFences(StreamKey stream) {
    List<ImportFence> found = new ArrayList<>();
    fences.forEach(
        (layout, buckets) -> {
          if (stream.getStreamId().startsWith(layout.streamIdPrefix())) {
            Map.Entry<Integer, ImportFence> bucket = buckets.floorEntry(stream.getSlot());
            if (bucket != null
                && Slots.containsSlot(bucket.getValue().getSlots(), stream.getSlot())) {
              found.add(bucket.getValue());
            }
          }
        });
    return found;
  }
}
