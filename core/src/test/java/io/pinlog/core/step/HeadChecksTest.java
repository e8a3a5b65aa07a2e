package io.pinlog.core.step;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Failures;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class HeadChecksTest {
  private static final AppendRequest EXPECTED =
      AppendRequest.newBuilder().setEpoch(7).setExpectedPosition(3).build();

  @Test
  void confirmsOnlyTheExpectedHeadAfterAReadBarrier() {
    Map<String, Response> responsesByStream =
        Map.of(
            "current", createResponse(_ -> {}),
            "fenced", createResponse(stored -> stored.getOwnershipBuilder().setEpoch(8)),
            "advanced", createResponse(stored -> stored.getHeadBuilder().setNextPosition(4)),
            "parked", createResponse(stored -> stored.getHeadBuilder().getParkingBuilder()),
            "importing", createResponse(stored -> stored.setImporting(true)),
            "deposed", Failures.createResponse(ErrorCode.NOT_LEADER, "Another node leads"));
    HeadChecks<String> checks = new HeadChecks<>();
    responsesByStream
        .keySet()
        .forEach(id -> checks.addCheck(id, 0, EXPECTED.toBuilder().setStreamId(id).build()));

    checks
        .startReads(
            requests -> {
              assertThat(requests)
                  .noneMatch(request -> request.getStoreQuery().getLoadStream().getSpeculative());
              return requests.stream()
                  .map(Request::getStoreQuery)
                  .map(
                      query ->
                          requireNonNull(
                              responsesByStream.get(query.getLoadStream().getStreamId())))
                  .map(CompletableFuture::completedFuture)
                  .toList();
            })
        .join();
    List<String> confirmedIds = new ArrayList<>();
    checks.visitResults(
        (id, isConfirmed) -> {
          if (isConfirmed) {
            confirmedIds.add(id);
          }
        });

    assertThat(confirmedIds).containsExactly("current");
  }

  private static Response createResponse(Consumer<LoadStreamResponse.Builder> editor) {
    LoadStreamResponse.Builder stored = LoadStreamResponse.newBuilder();
    stored.getOwnershipBuilder().setEpoch(EXPECTED.getEpoch());
    stored.getHeadBuilder().setNextPosition(EXPECTED.getExpectedPosition());
    editor.accept(stored);
    return Response.newBuilder().setStore(StoreResponse.newBuilder().setLoadStream(stored)).build();
  }
}
