package io.pinlog.cli.workflow;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FindRequestsRequest;
import io.pinlog.api.v1.FindRequestsResponse;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Selects the request ID of a bulk command for one workflow. A repeated command must find the
 * record of its first run, whatever flags it has gained, but must not get that run's final refusal.
 */
final class DerivedRequestIds {
  private static final int CANDIDATE_COUNT = 16;

  private DerivedRequestIds() {}

  /** Returns the candidate that has a record, or else the first that has not been refused. */
  static String selectRequestId(StoreClient store, String streamId, String baseId) {
    List<String> candidates =
        IntStream.rangeClosed(1, CANDIDATE_COUNT)
            .mapToObj(number -> number == 1 ? baseId : baseId + "#" + number)
            .toList();
    FindRequestsResponse found =
        Futures.await(
            store.findRequests(
                FindRequestsRequest.newBuilder()
                    .setStreamId(streamId)
                    .addAllRequestIds(candidates)
                    .build()));
    if (found.getRequestsCount() > 0) {
      return found.getRequests(0).getRequestId();
    }
    return candidates.stream()
        .filter(candidate -> !found.containsOutcomes(candidate))
        .findFirst()
        .orElseThrow(
            () ->
                new PinlogException(
                    ErrorCode.CONFLICT,
                    "The same command has been refused %d times for this workflow; pass a new --request-id"
                        .formatted(CANDIDATE_COUNT)));
  }
}
