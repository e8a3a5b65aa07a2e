package io.pinlog.server.http;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.pinlog.server.forward.ForwarderFactory;
import io.pinlog.server.limits.RequestBudgets;
import io.pinlog.server.security.AccessControl;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Serves a route table over HTTP/1.1. */
public final class HttpApi {
  /** Fits the longest stream key when every character is percent-encoded. */
  private static final int MAX_REQUEST_LINE_BYTES = 32 << 10;

  private static final int MAX_HEADER_BYTES = 32 << 10;
  private static final int IDLE_TIMEOUT_SECONDS = 120;

  private final RouteTable routes;
  private final RequestGuard guard;
  private final ForwarderFactory forwarders;
  private final RequestBudgets budgets;

  /** Creates the API. {@code budgets} bound the request and response bodies in memory. */
  public HttpApi(
      RouteTable routes,
      List<String> allowedHosts,
      AccessControl access,
      ForwarderFactory forwarders,
      RequestBudgets budgets) {
    this.routes = routes;
    this.guard = new RequestGuard(allowedHosts, access, forwarders);
    this.forwarders = forwarders;
    this.budgets = budgets;
  }

  public void initializePipeline(ChannelPipeline pipeline) {
    // One read at a time, so that many uploads do not keep the event loop from its other work.
    pipeline
        .channel()
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(1));
    pipeline.addLast(
        new IdleStateHandler(true, 0, 0, IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS),
        new HttpServerCodec(
            new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)),
        new HalfCloseHandler(),
        new FlowControlHandler(),
        new HttpConnection(routes, guard, budgets, forwarders, pipeline.channel()));
  }
}
