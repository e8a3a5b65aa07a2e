package io.pinlog.server.disk;

import com.google.common.collect.Lists;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.FindRequestsRequest;
import io.pinlog.api.v1.FindRequestsResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Executes the commands of a partition that lacks disk space. A command that adds data gets {@code
 * refusal}, unless one of its request IDs is decided. The state machine then stores nothing, and
 * answers as it answers any retry.
 */
public record FullDiskAdmission(
    Function<List<Request>, CompletableFuture<List<Response>>> commandExecutor,
    Function<List<Request>, CompletableFuture<List<Response>>> queryExecutor,
    Response refusal) {

  public CompletableFuture<List<Response>> executeCommands(List<Request> commands) {
    List<Request> admitted = new ArrayList<>();
    List<Request> lookups = new ArrayList<>();
    // The lookups of command i are those from lookupOffsets[i] to lookupOffsets[i + 1].
    int[] lookupOffsets = new int[commands.size() + 1];
    for (int index = 0; index < commands.size(); index++) {
      Request command = commands.get(index);
      if (FullDiskPolicy.addsData(command)) {
        lookups.addAll(createLookups(command.getStoreCommand()));
      } else {
        admitted.add(command);
      }
      lookupOffsets[index + 1] = lookups.size();
    }
    // The admitted commands do not wait for the lookups, so they keep their order.
    CompletableFuture<List<Response>> executed = commandExecutor.apply(admitted);
    CompletableFuture<List<Response>> found =
        lookups.isEmpty()
            ? CompletableFuture.completedFuture(List.of())
            : queryExecutor.apply(lookups);
    return executed
        .thenCombine(
            found,
            (responses, lookupResponses) -> {
              var remaining = responses.iterator();
              List<CompletableFuture<Response>> results = new ArrayList<>();
              for (int index = 0; index < commands.size(); index++) {
                Request command = commands.get(index);
                results.add(
                    FullDiskPolicy.addsData(command)
                        ? executeIfDecided(
                            command,
                            lookupResponses.subList(lookupOffsets[index], lookupOffsets[index + 1]))
                        : CompletableFuture.completedFuture(remaining.next()));
              }
              return results;
            })
        .thenCompose(
            results ->
                CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                    .thenApply(_ -> results.stream().map(CompletableFuture::join).toList()));
  }

  private CompletableFuture<Response> executeIfDecided(Request command, List<Response> lookups) {
    // An outcome refuses only the steps of a workflow.
    boolean isBoundByOutcomes =
        command.getStoreCommand().getAppend().getRecordsList().stream()
            .noneMatch(record -> record.getKind() == RecordKind.EVENT);
    for (Response lookup : lookups) {
      FindRequestsResponse found = lookup.getStore().getFindRequests();
      if (lookup.hasFailure()) {
        return CompletableFuture.completedFuture(lookup);
      } else if (found.getRequestsCount() > 0
          || (isBoundByOutcomes && found.getOutcomesCount() > 0)) {
        return commandExecutor.apply(List.of(command)).thenApply(List::getFirst);
      }
    }
    return CompletableFuture.completedFuture(refusal);
  }

  private static List<Request> createLookups(StoreCommand command) {
    if (command.hasStoreOutcome()) {
      return createLookups(
          command.getStoreOutcome().getStreamId(),
          List.of(command.getStoreOutcome().getRequestId()));
    }
    AppendRequest append = command.getAppend();
    return createLookups(
        append.getStreamId(), Lists.transform(append.getRecordsList(), StreamRecord::getRequestId));
  }

  private static List<Request> createLookups(String streamId, List<String> requestIds) {
    return Lists.partition(requestIds, Protocol.MAX_LOOKUP_COUNT).stream()
        .map(
            page ->
                Request.newBuilder()
                    .setSlot(Slots.computeSlot(streamId))
                    .setStoreQuery(
                        StoreQuery.newBuilder()
                            .setFindRequests(
                                FindRequestsRequest.newBuilder()
                                    .setStreamId(streamId)
                                    .addAllRequestIds(page)))
                    .build())
        .toList();
  }
}
