package io.pinlog.worker.handler;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Starts one process for each name on demand, and replaces it when it has ended. */
public final class HandlerProcesses implements HandlerExecutors {
  private final Function<ByteString, CompletableFuture<byte[]>> downloader;
  private final Duration stepTimeout;
  private final Map<String, HandlerProcess> processesByName = new HashMap<>();
  private boolean closed;

  public HandlerProcesses(
      Function<ByteString, CompletableFuture<byte[]>> downloader, Duration stepTimeout) {
    this.downloader = downloader;
    this.stepTimeout = stepTimeout;
  }

  @Override
  public synchronized HandlerExecutor getExecutor(String name) {
    if (closed) {
      throw new PinlogException(ErrorCode.UNAVAILABLE, "The worker is closed");
    }
    return processesByName.compute(
        name,
        (_, previous) ->
            previous != null && !previous.hasEnded()
                ? previous
                : HandlerProcess.start(
                    name,
                    stepTimeout,
                    downloader,
                    previous == null ? Duration.ZERO : previous.getRestartDelay()));
  }

  @Override
  public synchronized void close() {
    closed = true;
    processesByName.values().forEach(HandlerProcess::stopProcess);
  }
}
