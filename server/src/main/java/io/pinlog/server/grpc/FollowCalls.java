package io.pinlog.server.grpc;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.pinlog.api.v1.FollowStreamRequest;
import io.pinlog.api.v1.FollowStreamResponse;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.client.StreamFollower;
import io.pinlog.server.forward.Forwarder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The calls that follow a stream. Each runs on a virtual thread. */
final class FollowCalls {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

  private FollowCalls() {}

  static void startCall(
      Forwarder forwarder,
      FollowStreamRequest request,
      StreamObserver<FollowStreamResponse> observer) {
    var call = (ServerCallStreamObserver<FollowStreamResponse>) observer;
    Thread thread = Thread.ofVirtual().unstarted(() -> runCall(forwarder, request, call));
    call.setOnCancelHandler(thread::interrupt);
    call.setOnReadyHandler(() -> LockSupport.unpark(thread));
    thread.start();
  }

  private static void runCall(
      Forwarder forwarder,
      FollowStreamRequest request,
      ServerCallStreamObserver<FollowStreamResponse> call) {
    try {
      StreamFollower follower = forwarder.openFollower(request);
      call.onNext(createResponse(follower, List.of()));
      while (!call.isCancelled()) {
        if (!call.isReady()) {
          LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
          continue;
        }
        List<StreamChange> changes = follower.pollChanges(POLL_TIMEOUT);
        if (!changes.isEmpty()) {
          call.onNext(createResponse(follower, changes));
        }
      }
    } catch (RuntimeException | InterruptedException e) {
      call.onError(GrpcErrors.convertError(e));
    }
  }

  private static FollowStreamResponse createResponse(
      StreamFollower follower, List<StreamChange> changes) {
    return FollowStreamResponse.newBuilder()
        .addAllChanges(changes)
        .setNextPosition(follower.getNextPosition())
        .build();
  }
}
