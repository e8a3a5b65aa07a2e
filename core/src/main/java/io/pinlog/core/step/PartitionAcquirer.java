package io.pinlog.core.step;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pinlog.api.Deployments;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.Acquisition;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Hands each partition that the node begins to lead off to its worker. The worker could do so
 * itself, but both round trips would wait behind the backlog of the failover. These are ordinary
 * handoffs, so a failed or late one is only a delay. Not thread-safe, like its {@link StepDriver}.
 */
final class PartitionAcquirer {
  private record Leadership(int groupId, long term, SlotRange slots) {}

  private final StepHost host;
  private final Consumer<Acquisition> sender;
  // The number of each leadership's acquisition, or 0 before it has started.
  private Map<Leadership, Long> acquisitionNumbers = new LinkedHashMap<>();
  private long lastAcquisitionNumber;
  private String owner = "";

  /** {@code sender} gets one result for each leadership, unless that has ended first. */
  PartitionAcquirer(StepHost host, Consumer<Acquisition> sender) {
    this.host = host;
    this.sender = sender;
  }

  void forgetWorker() {
    owner = "";
    acquisitionNumbers.clear();
  }

  void setOwner(String workerOwner) {
    owner = workerOwner;
    startAcquisitions();
  }

  /** Call it with exactly the assignments that the worker gets. */
  void setAssignment(Assignment assignment) {
    Map<Leadership, Long> current = new LinkedHashMap<>();
    for (LedGroup group : assignment.getGroupsList()) {
      if (group.getGroupId() != Protocol.METADATA_GROUP_ID) {
        Leadership leadership =
            new Leadership(group.getGroupId(), group.getTerm(), group.getSlots());
        current.put(leadership, acquisitionNumbers.getOrDefault(leadership, 0L));
      }
    }
    acquisitionNumbers = current;
    startAcquisitions();
  }

  private void startAcquisitions() {
    acquisitionNumbers.replaceAll(
        (leadership, number) ->
            number == 0 && !owner.isEmpty() ? startAcquisition(leadership) : number);
  }

  private long startAcquisition(Leadership leadership) {
    long number = ++lastAcquisitionNumber;
    int groupId = leadership.groupId();
    Request query =
        Request.newBuilder()
            .setGroupId(groupId)
            .setStoreQuery(
                StoreQuery.newBuilder()
                    .setGetPartitionState(Empty.getDefaultInstance())
                    .setOmitsVersionCounts(true))
            .build();
    continueAfter(
        host.executeWithoutBarrier(groupId, query),
        number,
        state -> {
          if (state.hasFailure()) {
            sender.accept(Acquisition.newBuilder().setGroupId(groupId).setFailed(true).build());
          } else {
            proposeHandoffs(
                groupId, number, state.getStore().getPartitionState().getApplicationsList());
          }
        });
    return number;
  }

  private void proposeHandoffs(int groupId, long number, List<ApplicationOwnership> applications) {
    List<Request> requests = new ArrayList<>();
    for (ApplicationOwnership application : applications) {
      String name = owner + "/" + number + "/" + application.getApplication();
      String requestId = UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).toString();
      requests.add(
          Request.newBuilder()
              .setGroupId(groupId)
              .setStoreCommand(
                  StoreCommand.newBuilder()
                      .setHandoff(
                          Deployments.createHandoff(application, owner).setRequestId(requestId)))
              .build());
    }
    List<CompletableFuture<Response>> responses = host.executeRequests(groupId, requests);
    continueAfter(
        CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new)),
        number,
        _ -> {
          Acquisition.Builder result = Acquisition.newBuilder().setGroupId(groupId);
          for (int index = 0; index < responses.size(); index++) {
            Response response = responses.get(index).resultNow();
            result
                .setFailed(result.getFailed() || response.hasFailure())
                .addApplicationsBuilder()
                .setDeployment(applications.get(index).getDeploymentsList().getLast())
                .setEpoch(response.getStore().getHandoff().getEpoch());
          }
          sender.accept(result.build());
        });
  }

  private <T> void continueAfter(
      CompletableFuture<T> result, long number, Consumer<T> continuation) {
    var _ =
        result.thenAccept(
            value ->
                host.runOnDriver(
                    () -> {
                      if (acquisitionNumbers.containsValue(number)) {
                        continuation.accept(value);
                      }
                    }));
  }
}
