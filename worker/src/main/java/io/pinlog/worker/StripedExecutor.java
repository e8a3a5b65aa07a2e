package io.pinlog.worker;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.FanOutRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Distributes requests by slot. Those without a slot use the first of {@code stripes}. */
record StripedExecutor(List<? extends RequestExecutor> stripes) implements RequestExecutor {
  @Override
  public CompletableFuture<Response> execute(Request request) {
    return stripes.get(Math.floorMod(request.getSlot(), stripes.size())).execute(request);
  }

  @Override
  public List<CompletableFuture<Response>> executeAll(FanOutRequest fanOut) {
    return stripes.getFirst().executeAll(fanOut);
  }
}
