package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import io.pinlog.api.ConsumerGroups;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.ConsumerGroupQuery;
import io.pinlog.api.v1.ConsumerGroupResult;
import io.pinlog.api.v1.ConsumerGroupStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupProbe;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoredConsumerGroup;
import io.pinlog.core.history.HistoryView;
import java.util.Set;
import java.util.TreeSet;

/** Answers one query about a partition's consumer groups. */
record GroupQueries(HistoryView view, Catalog catalog, SlotRange slots, ConsumerGroupQuery query) {
  /**
   * Each probe examines the entries after the checkpoint, which therefore moves past this many
   * without a record. It exceeds the entries that such moves of all groups add.
   */
  private static final int MAX_SKIPPED_ENTRY_COUNT = 4 * ConsumerGroups.MAX_GROUP_COUNT;

  ConsumerGroupResult answerQuery() {
    ConsumerGroupResult.Builder result = ConsumerGroupResult.newBuilder();
    switch (query.getOperationCase()) {
      case LIST ->
          GroupCheckpoints.listGroups(view).stream()
              .filter(
                  stored ->
                      query.getName().isEmpty()
                          || query.getName().equals(stored.getGroup().getName()))
              .forEach(stored -> result.getListBuilder().addGroups(describeGroup(stored)));
      case PROBE_WAIT_MS ->
          result.setProbe(
              probeGroup(
                  GroupCheckpoints.getGroup(
                      view, query.getName(), query.getId(), query.getStreamTypesList())));
      case OPERATION_NOT_SET ->
          throw createRefusal(
              ErrorCode.INVALID_ARGUMENT, "Expected a consumer group's query, found none");
    }
    return result.setIsNamed(!query.getName().isEmpty()).build();
  }

  private GroupProbe probeGroup(StoredConsumerGroup stored) {
    GroupProbe.Builder probe =
        GroupProbe.newBuilder()
            .setCheckpoint(stored.getCheckpoint().toBuilder().setSlots(slots))
            .setEpoch(stored.getEpoch())
            .setRevision(stored.getRevision())
            .setLeaseRemainingMs(getLeaseRemainingMs(stored));
    if (probe.getLeaseRemainingMs() == 0) {
      ReadChangesResponse next = readNextChange(stored);
      long skippedCount = next.getCursor().getLowIndex() - stored.getCheckpoint().getLowIndex();
      probe.setIsReady(isPending(stored, next) || skippedCount > MAX_SKIPPED_ENTRY_COUNT);
    }
    return probe.build();
  }

  private ConsumerGroupStatus describeGroup(StoredConsumerGroup stored) {
    ConsumerGroupStatus.Builder status =
        ConsumerGroupStatus.newBuilder()
            .setGroup(stored.getGroup())
            .setId(stored.getId())
            .setLeasedPartitionCount(getLeaseRemainingMs(stored) > 0 ? 1 : 0);
    Set<String> applications = new TreeSet<>();
    for (String type : stored.getGroup().getStreamTypesList()) {
      ApplicationOwnership owner = catalog.findApplicationOfType(type);
      applications.add(owner == null ? type : owner.getApplication());
      if (!catalog.containsStreamType(type)) {
        status.addUnknownStreamTypes(type);
      }
    }
    try {
      ReadChangesResponse next = readNextChange(stored);
      status.setPendingPartitionCount(isPending(stored, next) ? 1 : 0);
      long recordTimeMs =
          next.getChangesCount() == 0 ? 0 : next.getChanges(0).getRecord().getTimeMs();
      // A writer of a plain stream need not set the time.
      status.setLagMs(recordTimeMs == 0 ? 0 : Math.max(0, query.getTimeMs() - recordTimeMs));
    } catch (PinlogException e) {
      status.setProblem(e.getFailure().getMessage());
    }
    return status.addAllApplications(applications).build();
  }

  /**
   * A checkpoint within a page's window holds deletions and names a stream, even if a split has
   * left the rest of that window to the other half.
   */
  private static boolean isPending(StoredConsumerGroup stored, ReadChangesResponse next) {
    return next.getChangesCount() > 0
        || !next.getCaughtUp()
        || !stored.getCheckpoint().getLastKey().isEmpty()
        || !stored.getCheckpoint().getDeletedStreamId().isEmpty();
  }

  /** A lease from a clock that was far ahead counts as expired. */
  private long getLeaseRemainingMs(StoredConsumerGroup stored) {
    long remainingMs = stored.getLease().getExpiryTimeMs() - query.getTimeMs();
    return stored.hasLease() && remainingMs <= stored.getGroup().getAckTimeoutMs() + 60_000L
        ? Math.max(0, remainingMs)
        : 0;
  }

  private ReadChangesResponse readNextChange(StoredConsumerGroup stored) {
    try {
      return Subscriptions.readChanges(
          view,
          catalog,
          slots,
          ReadChangesRequest.newBuilder()
              .setCursor(stored.getCheckpoint())
              .addAllStreamTypes(stored.getGroup().getStreamTypesList())
              .setMaxRecordCount(1)
              .build());
    } catch (PinlogException e) {
      if (!e.getFailure().getReason().equals(RetentionPolicies.DELETIONS_MISSED)) {
        throw e;
      }
      throw new PinlogException(
          e.getFailure().toBuilder()
              .setMessage(
                  "Consumer group %s has missed deletions whose notice period has ended; delete it and create it again"
                      .formatted(stored.getGroup().getName()))
              .build());
    }
  }
}
