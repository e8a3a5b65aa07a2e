package io.pinlog.server.http;

import com.google.protobuf.ByteString;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.server.dispatch.MemoryBudget;
import io.pinlog.server.forward.ReleaseUpload;
import io.pinlog.server.security.NodeSecurity;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one connection's requests and runs each on a virtual thread. Reading stops until the
 * response is written, which keeps pipelined responses in order and bounds their memory.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_BODY_BYTES = Protocol.MAX_MESSAGE_BYTES;
  private static final int SPOOL_CHUNK_BYTES = 1 << 20;
  private static final int LINGER_SECONDS = 5;

  private final RouteTable routes;
  private final RequestGuard guard;
  private final MemoryBudget budget;

  /** The request whose body is being read. */
  private @Nullable AdmittedRequest request;

  private ByteString body = ByteString.EMPTY;
  private long chargedBytes;
  private boolean executing;
  private boolean refused;

  HttpConnection(RouteTable routes, RequestGuard guard, MemoryBudget budget) {
    this.routes = routes;
    this.guard = guard;
    this.budget = budget;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (refused) {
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

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && !executing) {
      context.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discardRequest();
    if (!executing) {
      setChargedBytes(0);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("HTTP connection failed", cause);
    context.close();
  }

  private void startRequest(ChannelHandlerContext context, HttpRequest head) {
    request = guard.admitRequest(head, NodeSecurity.findSession(context.pipeline()));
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
    if (content instanceof LastHttpContent) {
      ByteString completeBody = body;
      request = null;
      body = ByteString.EMPTY;
      executing = true;
      context.channel().config().setAutoRead(false);
      Thread.startVirtualThread(
          () -> {
            FullHttpResponse response = routes.executeRequest(admitted, completeBody);
            admitted.closeUpload();
            context.executor().execute(() -> writeResponse(context, admitted.head(), response));
          });
    } else if (admitted.upload() != null && body.size() >= SPOOL_CHUNK_BYTES) {
      spoolBody(context, admitted.upload());
    }
  }

  /** Stops reading until the buffered part of the body is on disk. */
  private void spoolBody(ChannelHandlerContext context, ReleaseUpload upload) {
    ByteString chunk = body;
    body = ByteString.EMPTY;
    context.channel().config().setAutoRead(false);
    CompletableFuture.runAsync(() -> upload.appendBytes(chunk), Thread::startVirtualThread)
        .whenCompleteAsync(
            (_, error) -> {
              if (error != null) {
                refuseRequest(context, PinlogException.from(error));
              }
              context.channel().config().setAutoRead(true);
            },
            context.executor());
  }

  private void discardRequest() {
    if (request != null) {
      request.closeUpload();
      request = null;
    }
  }

  private void writeResponse(
      ChannelHandlerContext context, HttpRequest head, FullHttpResponse response) {
    executing = false;
    boolean keepAlive = HttpUtil.isKeepAlive(head);
    HttpUtil.setKeepAlive(response.headers(), head.protocolVersion(), keepAlive);
    setChargedBytes(response.content().readableBytes());
    context
        .writeAndFlush(response)
        .addListener(
            write -> {
              setChargedBytes(0);
              if (keepAlive && write.isSuccess()) {
                context.channel().config().setAutoRead(true);
              } else {
                context.close();
              }
            });
  }

  /**
   * Responds without reading the body, and ends the connection. Input is discarded for a while,
   * because closing a socket with unread input resets it, and the client would lose the response.
   */
  private void refuseRequest(ChannelHandlerContext context, PinlogException error) {
    refused = true;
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
    context.executor().schedule(() -> context.close(), LINGER_SECONDS, TimeUnit.SECONDS);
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
      if (bodyBytes > 0 && budget.isExhausted()) {
        throw new PinlogException(ErrorCode.OVERLOADED, "The node's forwarding buffer is full");
      }
      setChargedBytes(requiredBytes);
    }
  }

  private void setChargedBytes(long byteCount) {
    budget.chargeBytes(byteCount - chargedBytes);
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
