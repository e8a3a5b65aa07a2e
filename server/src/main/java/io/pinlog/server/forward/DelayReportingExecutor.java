package io.pinlog.server.forward;

import io.pinlog.api.Attempts;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.FanOutRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.server.threads.PauseDetector;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tells the leader how long a forwarded request may have waited for this node to resume. */
record DelayReportingExecutor(RequestExecutor delegate) implements RequestExecutor {
  @Override
  public CompletableFuture<Response> execute(Request request) {
    int maxDelayMs = PauseDetector.getInstance().getMaxDelayMs();
    return delegate.execute(
        maxDelayMs == 0 || Attempts.findKey(request) == null
            ? request
            : request.toBuilder().setMaxDelayMs(maxDelayMs).build());
  }

  @Override
  public List<CompletableFuture<Response>> executeAll(FanOutRequest fanOut) {
    return delegate.executeAll(fanOut);
  }
}
