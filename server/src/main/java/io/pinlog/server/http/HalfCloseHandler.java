package io.pinlog.server.http;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;

/**
 * Keeps a connection whose client has closed its output open until every complete request has its
 * response (RFC 9112, section 9.6).
 */
final class HalfCloseHandler extends ChannelDuplexHandler {
  private int unansweredCount;
  private boolean inputClosed;

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof LastHttpContent) {
      unansweredCount++;
    }
    context.fireChannelRead(message);
  }

  /** Netty has removed a closed input from epoll, so another read would fail the connection. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (!inputClosed) {
      context.read();
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof FullHttpResponse response
        && response.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
      promise.addListener(
          _ -> {
            unansweredCount--;
            closeIfAnswered(context);
          });
    }
    context.write(message, promise);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputClosed = true;
      closeIfAnswered(context);
    }
    context.fireUserEventTriggered(event);
  }

  private void closeIfAnswered(ChannelHandlerContext context) {
    if (inputClosed && unansweredCount <= 0) {
      context.close();
    }
  }
}
