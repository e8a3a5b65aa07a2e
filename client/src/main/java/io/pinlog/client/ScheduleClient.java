package io.pinlog.client;

import com.google.common.collect.Iterables;
import io.pinlog.api.Edits;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Schedules;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ListSchedulesRequest;
import io.pinlog.api.v1.PauseScheduleRequest;
import io.pinlog.api.v1.PutScheduleRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleList;
import io.pinlog.api.v1.ScheduleName;
import io.pinlog.api.v1.SchedulePage;
import io.pinlog.api.v1.ScheduleQuery;
import io.pinlog.api.v1.ScheduleRequest;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoredSchedule;
import io.pinlog.api.v1.TriggerScheduleRequest;
import io.pinlog.client.internal.Partitions;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Manages schedules (docs/reference/schedules.md). It is thread-safe, and its methods block. Each
 * is safe to repeat.
 */
public final class ScheduleClient {
  private final RequestExecutor executor;
  private volatile boolean hasFeatureLevel;

  public ScheduleClient(RequestExecutor executor) {
    this.executor = executor;
  }

  /** Throws {@code CONFLICT} if the schedule exists with another definition. */
  public ScheduleStatus createSchedule(Schedule schedule) {
    return putSchedule(PutScheduleRequest.newBuilder().setSchedule(schedule).build());
  }

  public ScheduleStatus putSchedule(PutScheduleRequest request) {
    return executeEdit(ScheduleRequest.newBuilder().setPut(request));
  }

  /** A run that was about to start may still do so. No other does, unless it is triggered. */
  public ScheduleStatus pauseSchedule(String streamType, String name, String reason) {
    var request =
        PauseScheduleRequest.newBuilder()
            .setSchedule(Schedules.createName(streamType, name))
            .setReason(reason);
    return executeEdit(ScheduleRequest.newBuilder().setPause(request));
  }

  /** The times that passed during the pause have no runs. */
  public ScheduleStatus resumeSchedule(String streamType, String name) {
    return executeEdit(
        ScheduleRequest.newBuilder().setResume(Schedules.createName(streamType, name)));
  }

  /** Adds the run of {@code time}, which has passed. Each second has at most one workflow. */
  public ScheduleStatus triggerSchedule(String streamType, String name, Instant time) {
    var request =
        TriggerScheduleRequest.newBuilder()
            .setSchedule(Schedules.createName(streamType, name))
            .setTimeMs(time.toEpochMilli());
    return executeEdit(ScheduleRequest.newBuilder().setTrigger(request));
  }

  /** Leaves the schedule's workflows. Also succeeds if there is no such schedule. */
  public void deleteSchedule(String streamType, String name) {
    executeEdit(ScheduleRequest.newBuilder().setDelete(Schedules.createName(streamType, name)));
  }

  /** Throws {@code NOT_FOUND} if there is no such schedule. */
  public ScheduleStatus getSchedule(String streamType, String name) {
    ScheduleName key = Schedules.createName(streamType, name);
    Request.Builder target = Request.newBuilder().setSlot(Schedules.computeSlot(key));
    requireFeatureLevel();
    return Futures.await(executeQuery(target, ScheduleQuery.newBuilder().setGet(key).build()))
        .getSchedulesList()
        .stream()
        .findAny()
        .orElseThrow(() -> Schedules.createNotFoundException(key))
        .getStatus();
  }

  /** Returns one page, for which it asks every partition. */
  public ScheduleList listSchedules(ListSchedulesRequest request) {
    int maxCount =
        request.getMaxCount() == 0 ? Schedules.DEFAULT_PAGE_COUNT : request.getMaxCount();
    ScheduleQuery query =
        ScheduleQuery.newBuilder().setList(request.toBuilder().setMaxCount(maxCount)).build();
    Schedules.validateQuery(query);
    requireFeatureLevel();
    List<SchedulePage> pages =
        Futures.await(
            Partitions.callEach(
                Futures.await(new ClusterClient(executor).listPartitions()),
                partition ->
                    executeQuery(
                        Request.newBuilder()
                            .setGroupId(partition.getGroupId())
                            .setPartitionSlots(partition.getSlots()),
                        query)));
    // Beyond the end of a partial page, its partition's schedules are unknown.
    Optional<String> lastName =
        pages.stream()
            .filter(SchedulePage::getHasMore)
            .map(page -> formatName(Iterables.getLast(page.getSchedulesList()).getStatus()))
            .min(Comparator.naturalOrder());
    List<ScheduleStatus> known =
        pages.stream()
            .flatMap(page -> page.getSchedulesList().stream())
            .map(StoredSchedule::getStatus)
            .filter(
                status -> lastName.isEmpty() || formatName(status).compareTo(lastName.get()) <= 0)
            .sorted(Comparator.comparing(ScheduleClient::formatName))
            .toList();
    List<ScheduleStatus> listed = known.subList(0, Math.min(maxCount, known.size()));
    boolean hasMore = lastName.isPresent() || known.size() > maxCount;
    return ScheduleList.newBuilder()
        .addAllSchedules(listed)
        .setCursor(hasMore ? formatName(Iterables.getLast(listed)) : "")
        .build();
  }

  private static String formatName(ScheduleStatus status) {
    return Schedules.formatName(Schedules.getName(status.getSchedule()));
  }

  private ScheduleStatus executeEdit(ScheduleRequest.Builder edit) {
    int slot = Schedules.validateRequest(edit.build());
    requireFeatureLevel();
    return Futures.await(
            Edits.executeEdit(
                revision ->
                    executor.execute(
                        Request.newBuilder()
                            .setSlot(slot)
                            .setSchedule(edit.setEditRevision(revision))
                            .build())))
        .getSchedule();
  }

  private CompletableFuture<SchedulePage> executeQuery(
      Request.Builder target, ScheduleQuery query) {
    return executor
        .execute(target.setStoreQuery(StoreQuery.newBuilder().setSchedule(query)).build())
        .thenApply(response -> response.getStore().getSchedules());
  }

  /** A node of release 0.3.0 would report an unknown operation. */
  private void requireFeatureLevel() {
    if (!hasFeatureLevel) {
      ClusterMap map = Futures.await(new ClusterClient(executor).getClusterMap());
      FeatureLevels.requireFourthLevel(FeatureLevels.getActiveLevel(map), "Schedules");
      hasFeatureLevel = true;
    }
  }
}
