package io.pinlog.client.internal.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.client.Addresses;
import io.pinlog.client.ScriptedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class NodeConnectionTest {
  private static final long IDLE_TIMEOUT_MS = 100;
  private static final Request APPEND =
      Request.newBuilder()
          .setStoreCommand(StoreCommand.newBuilder().setAppend(AppendRequest.getDefaultInstance()))
          .build();

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private ScriptedNode node;
  private NodeConnection connection;

  @BeforeEach
  void startNode() throws IOException {
    node = new ScriptedNode();
    node.handler = request -> completedFuture(Response.getDefaultInstance());
    Router router =
        new Router(
            List.of(node.address),
            loops,
            Duration.ofMinutes(1),
            ClientEnvironment.createForNetwork(Addresses::createChannelBuilder));
    connection = new NodeConnection(node.address, loops.next(), router, IDLE_TIMEOUT_MS);
  }

  @AfterEach
  void stopNode() throws InterruptedException {
    connection.closeConnection().join();
    node.stopNode();
    loops.shutdownGracefully(0, 1, SECONDS).await();
  }

  @Test
  void idleConnectionClosesAndReopensForTheNextCall() {
    for (int streamCount = 1; streamCount <= 3; streamCount++) {
      assertThat(sendAppend().join().hasFailure()).isFalse();
      assertThat(node.openedStreamCount).hasValue(streamCount);
      await().until(() -> node.cancelledStreamCount.get() == node.openedStreamCount.get());
      assertThat(connection.isResponsive()).isTrue();
      assertThat(connection.isDisconnected()).isFalse();
    }
  }

  @Test
  void pendingCallKeepsTheConnectionOpen() {
    node.handler =
        request ->
            new CompletableFuture<Response>()
                .completeOnTimeout(
                    Response.getDefaultInstance(), 5 * IDLE_TIMEOUT_MS, MILLISECONDS);
    assertThat(sendAppend().join().hasFailure()).isFalse();
    assertThat(node.openedStreamCount).hasValue(1);
  }

  @Test
  void singleAttemptBehindALongBacklogIsRefusedWithoutQueueing() {
    node.handler = request -> new CompletableFuture<>();
    List<CompletableFuture<Response>> responses =
        Stream.generate(this::sendAppend).limit(50_000).toList();

    Throwable error =
        responses.get(responses.size() - 1).handle((result, failure) -> failure).join();
    assertThat(error).hasMessageContaining("was not sent");
    assertThat(PinlogException.from(error).getCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(node.requestCount.get()).isLessThanOrEqualTo(8_192);
  }

  @Test
  void pacedClientRarelyDialsANodeThatRefusesConnections() throws Exception {
    node.stopNode();
    AtomicInteger dialCount = new AtomicInteger();
    ClientEnvironment network = ClientEnvironment.createForNetwork(Addresses::createChannelBuilder);
    ClientEnvironment environment =
        (address, loop) ->
            () -> {
              dialCount.incrementAndGet();
              return network.createChannelFactory(address, loop).get();
            };
    Router router = new Router(List.of(node.address), loops, Duration.ofMinutes(1), 1, environment);
    long startNanos = System.nanoTime();
    router.pacer.recordBatch(100, startNanos - Duration.ofHours(1).toNanos(), startNanos);
    router.pacer.recordBatch(1, startNanos, startNanos + MessagePacer.WINDOW_NANOS);
    connection = router.getConnection(node.address);

    for (int count = 0; count < 50; count++) {
      connection.connectInAdvance();
      connection.requestProbe();
      Thread.sleep(10);
    }

    assertThat((long) dialCount.get())
        .isLessThanOrEqualTo(2 + Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
    await().until(connection::isDisconnected);
    node.restartNode();
    await()
        .until(
            () -> {
              connection.requestProbe();
              return connection.isResponsive();
            });
  }

  @Test
  void lateCallsFailInSlicesBetweenOtherTasks() {
    EventLoop loop = loops.next();
    LateCalls lateCalls = new LateCalls(loop, Failures.createFailure(ErrorCode.OVERLOADED, "late"));
    List<Call> calls =
        Stream.generate(() -> new Call(APPEND, Duration.ZERO, 0))
            .limit(10L * LateCalls.SLICE_CALL_COUNT)
            .toList();

    long firstSliceCount =
        CompletableFuture.supplyAsync(
                () -> {
                  lateCalls.addCalls(calls);
                  return calls.stream().filter(call -> call.future.isDone()).count();
                },
                loop)
            .join();

    assertThat(firstSliceCount).isEqualTo(LateCalls.SLICE_CALL_COUNT);
    await().until(() -> calls.stream().allMatch(call -> call.future.isCompletedExceptionally()));
  }

  private CompletableFuture<Response> sendAppend() {
    Call call = new Call(APPEND, Duration.ofMinutes(1), System.nanoTime());
    connection.sendCall(call);
    return call.future;
  }
}
