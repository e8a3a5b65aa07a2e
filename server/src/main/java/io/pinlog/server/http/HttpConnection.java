package io.pinlog.server.http;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.server.forward.ForwarderFactory;
import io.pinlog.server.forward.ReleaseUpload;
import io.pinlog.server.limits.MemoryBudget;
import io.pinlog.server.limits.RequestBudgets;
import io.pinlog.server.limits.RequestScope;
import io.pinlog.server.limits.StallTimer;
import io.pinlog.server.security.NodeSecurity;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one connection's requests and runs each on a virtual thread, unless it does not block. The
 * next request waits until the response is written, which keeps pipelined responses in order and
 * bounds their memory.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_BODY_BYTES = Protocol.MAX_MESSAGE_BYTES;
  private static final int SPOOL_CHUNK_BYTES = 1 << 20;
  private static final int LINGER_SECONDS = 5;

  private final RouteTable routes;
  private final RequestGuard guard;
  private final RequestBudgets budgets;
  private final StallTimer stallTimer;
  private final LargeBodyPacer pacer;

  /** The request whose body is being read. */
  private @Nullable AdmittedRequest request;

  /** The scope of the request that is {@link #executing}, until it has a response. */
  private @Nullable RequestScope executingScope;

  private ByteString body = ByteString.EMPTY;
  private long chargedBytes;
  private int unreportedBytes;
  private boolean executing;
  private boolean writing;
  private boolean refused;
  private boolean inputClosed;

  /** Parts of pipelined requests, which stop the reads. Stopping always costs two system calls. */
  private final Queue<HttpObject> heldMessages = new ArrayDeque<>(1);

  // After a refusal: the input that may still be discarded at the paced rate, and the pauses so
  // far.
  private long pacedDiscardBytes;
  private long lingerExtensionNanos;

  HttpConnection(
      RouteTable routes,
      RequestGuard guard,
      RequestBudgets budgets,
      ForwarderFactory forwarders,
      Channel channel) {
    this.routes = routes;
    this.guard = guard;
    this.budgets = budgets;
    pacer = new LargeBodyPacer(budgets, channel, this::restartStallTimer);
    stallTimer =
        new StallTimer(
            channel.eventLoop(),
            () ->
                budgets.selectBudget(chargedBytes).isScarce()
                    || pacer.isShareScarce()
                    || (request != null
                        && request.upload() != null
                        && forwarders.areUploadsScarce()),
            _ -> channel.close());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (executing || writing) {
      heldMessages.add(ReferenceCountUtil.retain(message));
      context.channel().config().setAutoRead(false);
      return;
    }
    if (refused) {
      if (pacedDiscardBytes > 0 && message instanceof HttpContent content) {
        pacedDiscardBytes -= content.content().readableBytes();
        lingerExtensionNanos += pacer.paceRead(content.content().readableBytes());
      }
      return;
    }
    try {
      checkDecoding(message);
      if (message instanceof HttpRequest head) {
        startRequest(context, head);
      }
      if (message instanceof HttpContent content && request != null) {
        appendContent(context, request, content);
      }
    } catch (PinlogException e) {
      refuseRequest(context, e);
    }
  }

  /** A request that has arrived in one read needs no timer. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (request != null && context.channel().config().isAutoRead()) {
      stallTimer.startTimer();
    }
    context.fireChannelReadComplete();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      closeInput();
    } else if (event instanceof IdleStateEvent && !executing) {
      context.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeInput();
    stallTimer.stopTimer();
    heldMessages.forEach(ReferenceCountUtil::release);
    heldMessages.clear();
    discardRequest();
    if (!executing) {
      releaseBody();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("HTTP connection failed", cause);
    context.close();
  }

  private void closeInput() {
    inputClosed = true;
    if (executingScope != null) {
      executingScope.abandonRequest();
    }
  }

  private void startRequest(ChannelHandlerContext context, HttpRequest head) {
    // The task precedes that of the response, which the wait delays.
    RequestScope scope =
        new RequestScope(budgets, () -> context.executor().execute(this::releaseBody));
    request = guard.admitRequest(head, NodeSecurity.findSession(context.pipeline()), scope);
    if (request.upload() == null) {
      reserveBody(HttpUtil.getContentLength(head, 0L));
    }
    // Only received bytes stay charged, so a stalled upload does not hold its declared size.
    setChargedBytes(0);

    if (HttpUtil.is100ContinueExpected(head)) {
      context.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void appendContent(
      ChannelHandlerContext context, AdmittedRequest admitted, HttpContent content) {
    reserveBody((long) body.size() + content.content().readableBytes());
    body = body.concat(ByteString.copyFrom(content.content().nioBuffer()));
    if (admitted.upload() == null) {
      pacer.reserveShare(admitted.head(), body.size());
    }
    unreportedBytes += content.content().readableBytes();
    if (unreportedBytes >= StallTimer.PROGRESS_BYTES) {
      unreportedBytes = 0;
      stallTimer.recordProgress();
    }
    if (content instanceof LastHttpContent) {
      stallTimer.stopTimer();
      ByteString completeBody = body;
      request = null;
      body = ByteString.EMPTY;
      executing = true;
      executingScope = admitted.scope();
      if (inputClosed) {
        admitted.scope().abandonRequest();
      }
      startExecution(admitted, completeBody)
          .thenAcceptAsync(
              response -> {
                executingScope = null;
                try (RequestScope _ = admitted.scope()) {
                  writeResponse(context, admitted.head(), response);
                }
              },
              context.executor());
    } else if (admitted.upload() == null) {
      if (pacer.paceRead(content.content().readableBytes()) > 0) {
        stallTimer.stopTimer();
      }
    } else if (body.size() >= SPOOL_CHUNK_BYTES) {
      spoolBody(context, admitted.upload());
    }
  }

  private CompletableFuture<FullHttpResponse> startExecution(
      AdmittedRequest admitted, ByteString completeBody) {
    CompletableFuture<FullHttpResponse> started =
        completeBody.size() <= RequestBudgets.MAX_INLINE_BYTES
            ? routes.startRequest(admitted, completeBody)
            : null;
    return started != null
        ? started
        : CompletableFuture.supplyAsync(
                () -> executeRequest(admitted, completeBody), Thread::startVirtualThread)
            .thenCompose(response -> response)
            .exceptionally(error -> RouteTable.createErrorResponse(admitted, error))
            .whenComplete((_, _) -> admitted.closeUpload());
  }

  /** Blocks until the response, or until a signal waits for its reply. */
  private CompletableFuture<FullHttpResponse> executeRequest(
      AdmittedRequest admitted, ByteString completeBody) {
    Supplier<FullHttpResponse> operation = () -> routes.executeRequest(admitted, completeBody);
    String streamType = LargeBodyPacer.findStreamType(admitted.head());
    if (admitted.head().method().equals(HttpMethod.GET) && !streamType.isEmpty()) {
      // The forwarder takes the turn after the wait.
      return CompletableFuture.completedFuture(
          isWaiting(admitted.head())
              ? operation.get()
              : admitted
                  .scope()
                  .executeRead(
                      streamType, operation, response -> response.content().readableBytes()));
    }
    return admitted
        .scope()
        .executeRequest(
            streamType,
            admitted.upload() == null ? completeBody.size() : 0,
            () ->
                Objects.requireNonNullElseGet(
                    routes.startRequest(admitted, completeBody),
                    () -> CompletableFuture.completedFuture(operation.get())));
  }

  private static boolean isWaiting(HttpRequest head) {
    try {
      return new QueryStringDecoder(head.uri())
          .parameters().getOrDefault("waitMs", List.of()).stream()
              .anyMatch(waitMs -> !waitMs.matches("0*"));
    } catch (IllegalArgumentException e) {
      return false; // The route refuses the query.
    }
  }

  private void releaseBody() {
    pacer.finishBody();
    setChargedBytes(0);
  }

  /** Stops reading until the buffered part of the body is on disk. */
  private void spoolBody(ChannelHandlerContext context, ReleaseUpload upload) {
    stallTimer.stopTimer();
    ByteString chunk = body;
    body = ByteString.EMPTY;
    context.channel().config().setAutoRead(false);
    CompletableFuture.runAsync(() -> upload.appendBytes(chunk), Thread::startVirtualThread)
        .whenCompleteAsync(
            (_, error) -> {
              if (error != null) {
                refuseRequest(context, PinlogException.from(error));
              } else if (request != null) {
                stallTimer.startTimer();
              }
              context.channel().config().setAutoRead(true);
            },
            context.executor());
  }

  private void restartStallTimer() {
    if (request != null) {
      stallTimer.startTimer();
    }
  }

  private void discardRequest() {
    if (request != null) {
      request.closeUpload();
      request = null;
    }
  }

  private void writeResponse(
      ChannelHandlerContext context, HttpRequest head, FullHttpResponse response) {
    if (response instanceof EventStream events) {
      startEvents(context, head, events);
      return;
    }
    executing = false;
    writing = true;
    pacer.finishBody();
    boolean keepAlive = HttpUtil.isKeepAlive(head);
    HttpUtil.setKeepAlive(response.headers(), head.protocolVersion(), keepAlive);
    setChargedBytes(response.content().readableBytes());
    ChannelFuture written = writeInSlices(context, response);
    if (!written.isDone()) {
      stallTimer.startTimer();
    }
    written.addListener(
        write -> {
          stallTimer.stopTimer();
          setChargedBytes(0);
          if (keepAlive && write.isSuccess()) {
            resumeReading(context);
          } else {
            context.close();
          }
        });
  }

  /** The connection stays {@link #executing}, and ends with the events. */
  private void startEvents(ChannelHandlerContext context, HttpRequest head, EventStream events) {
    releaseBody();
    HttpResponse start =
        new DefaultHttpResponse(events.protocolVersion(), events.status(), events.headers());
    HttpUtil.setTransferEncodingChunked(start, head.protocolVersion().isKeepAliveDefault());
    context.write(start);
    if (head.method().equals(HttpMethod.HEAD)) {
      writeEvents(context, events, null);
    } else {
      readEvents(context, events);
    }
  }

  private void readEvents(ChannelHandlerContext context, EventStream events) {
    CompletableFuture.supplyAsync(events::readEvents, Thread::startVirtualThread)
        .whenCompleteAsync((text, _) -> writeEvents(context, events, text), context.executor());
  }

  private void writeEvents(
      ChannelHandlerContext context, EventStream events, @Nullable String text) {
    if (text == null) {
      context.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).addListener(_ -> context.close());
      return;
    }
    ByteBuf content = Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.UTF_8));
    setChargedBytes(content.readableBytes());
    writeLeadingSlices(context, content);
    ChannelFuture written = context.writeAndFlush(new DefaultHttpContent(content));
    if (!written.isDone()) {
      stallTimer.startTimer();
    }
    written.addListener(
        write -> {
          stallTimer.stopTimer();
          setChargedBytes(0);
          if (write.isSuccess()) {
            readEvents(context, events);
          } else {
            context.close();
          }
        });
  }

  private void resumeReading(ChannelHandlerContext context) {
    writing = false;
    while (!heldMessages.isEmpty() && !executing) {
      HttpObject message = heldMessages.remove();
      channelRead0(context, message);
      ReferenceCountUtil.release(message);
    }
    context.channel().config().setAutoRead(heldMessages.isEmpty());
  }

  /** Each slice that the socket accepts is progress. */
  private ChannelFuture writeInSlices(ChannelHandlerContext context, FullHttpResponse response) {
    ByteBuf content = response.content();
    if (content.readableBytes() <= StallTimer.PROGRESS_BYTES) {
      return context.writeAndFlush(response);
    }
    context.write(
        new DefaultHttpResponse(response.protocolVersion(), response.status(), response.headers()));
    writeLeadingSlices(context, content);
    return context.writeAndFlush(new DefaultLastHttpContent(content));
  }

  private void writeLeadingSlices(ChannelHandlerContext context, ByteBuf content) {
    while (content.readableBytes() > StallTimer.PROGRESS_BYTES) {
      context
          .write(new DefaultHttpContent(content.readRetainedSlice(StallTimer.PROGRESS_BYTES)))
          .addListener(_ -> stallTimer.recordProgress());
    }
  }

  /**
   * Responds without reading the body, and ends the connection. Input is discarded for a while,
   * because closing a socket with unread input resets it, and the client would lose the response.
   */
  private void refuseRequest(ChannelHandlerContext context, PinlogException error) {
    refused = true;
    pacer.finishBody();
    pacedDiscardBytes = error.getCode() == ErrorCode.OVERLOADED ? MAX_BODY_BYTES : 0;
    stallTimer.stopTimer();
    discardRequest();
    body = ByteString.EMPTY;
    setChargedBytes(0);
    FullHttpResponse response = HttpResponses.createErrorResponse(error.getFailure());
    if (error.getCode() == ErrorCode.UNAUTHENTICATED
        && NodeSecurity.findSession(context.pipeline()) != null) {
      // Makes a browser prompt for the token, which it must not send in plaintext.
      response.headers().add(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Pinlog\"");
    }
    HttpUtil.setKeepAlive(response, false);
    context
        .writeAndFlush(response)
        .addListener(write -> ((DuplexChannel) context.channel()).shutdownOutput());
    lingerExtensionNanos = TimeUnit.SECONDS.toNanos(LINGER_SECONDS);
    closeAfterLinger(context);
  }

  private void closeAfterLinger(ChannelHandlerContext context) {
    if (lingerExtensionNanos == 0) {
      context.close();
    } else {
      context
          .executor()
          .schedule(() -> closeAfterLinger(context), lingerExtensionNanos, TimeUnit.NANOSECONDS);
      lingerExtensionNanos = 0;
    }
  }

  private void reserveBody(long bodyBytes) {
    if (bodyBytes > MAX_BODY_BYTES) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "Expected a request body of at most %d bytes, found at least %d"
              .formatted(MAX_BODY_BYTES, bodyBytes));
    }
    long requiredBytes = MemoryBudget.computeRequestCost(bodyBytes);
    if (requiredBytes > chargedBytes) {
      // A body is not refused for the bytes that it holds itself.
      setChargedBytes(0);
      // Requests without a body, such as health checks, are always admitted.
      if (bodyBytes > 0 && budgets.selectBudget(requiredBytes).isExhausted()) {
        throw new PinlogException(ErrorCode.OVERLOADED, "The node's forwarding buffer is full");
      }
      setChargedBytes(requiredBytes);
    }
  }

  private void setChargedBytes(long byteCount) {
    budgets.selectBudget(chargedBytes).releaseBytes(chargedBytes);
    budgets.selectBudget(byteCount).chargeBytes(byteCount);
    chargedBytes = byteCount;
  }

  private static void checkDecoding(HttpObject message) {
    if (message.decoderResult().isFailure()) {
      Throwable cause = message.decoderResult().cause();
      throw new PinlogException(
          cause instanceof TooLongFrameException
              ? ErrorCode.LIMIT_EXCEEDED
              : ErrorCode.INVALID_ARGUMENT,
          "Invalid HTTP request: " + cause.getMessage());
    }
  }
}
