package io.pinlog.server.grpc;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoop;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ReleaseChunk;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.server.forward.ForwarderFactory;
import io.pinlog.server.forward.ReleaseUpload;
import io.pinlog.server.limits.StallTimer;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Receives one UploadRelease call. Chunks are written in order, off the event loop, and the next
 * one is requested only when the last is on disk.
 */
final class UploadReceiver implements StreamObserver<ReleaseChunk> {
  private final Executor tasks = MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);
  private final ServerCallStreamObserver<ReleaseManifest> call;

  private final EventLoop loop = ClientConnections.getChannel().eventLoop();
  private final StallTimer stallTimer;

  /** Null once the call has ended. */
  private volatile @Nullable ReleaseUpload upload;

  // Confined to the event loop.
  private boolean inputEnded;

  UploadReceiver(ForwarderFactory forwarders, ServerCallStreamObserver<ReleaseManifest> call) {
    this.call = call;
    stallTimer =
        new StallTimer(
            loop,
            forwarders::areUploadsScarce,
            error ->
                runStep(
                    _ -> {
                      throw error;
                    }));
    call.disableAutoRequest();
    call.setOnCancelHandler(() -> runStep(_ -> closeUpload()));
    try {
      upload = forwarders.startUpload(CallAuthenticator.getCaller());
      requestChunk();
    } catch (PinlogException e) {
      call.onError(GrpcErrors.convertError(e));
    }
  }

  @Override
  public void onNext(ReleaseChunk chunk) {
    stallTimer.stopTimer();
    runStep(
        current -> {
          current.appendBytes(chunk.getData());
          loop.execute(this::requestChunk);
        });
  }

  @Override
  public void onError(Throwable error) {
    runStep(_ -> closeUpload());
  }

  @Override
  public void onCompleted() {
    inputEnded = true;
    stallTimer.stopTimer();
    runStep(
        current -> {
          ReleaseManifest manifest = current.storeRelease();
          closeUpload();
          call.onNext(manifest);
          call.onCompleted();
        });
  }

  private void requestChunk() {
    if (!inputEnded) {
      stallTimer.startTimer();
      call.request(1);
    }
  }

  private void runStep(Consumer<ReleaseUpload> step) {
    tasks.execute(
        () -> {
          try {
            Optional.ofNullable(upload).ifPresent(step);
          } catch (RuntimeException e) {
            closeUpload();
            call.onError(GrpcErrors.convertError(e));
          }
        });
  }

  private void closeUpload() {
    Optional.ofNullable(upload).ifPresent(ReleaseUpload::close);
    upload = null;
  }
}
