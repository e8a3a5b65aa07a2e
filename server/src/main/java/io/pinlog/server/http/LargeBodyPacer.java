package io.pinlog.server.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.pinlog.api.Protocol;
import io.pinlog.server.limits.RequestBudgets;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Applies {@link RequestBudgets} to the large bodies of one connection, on its event loop. */
final class LargeBodyPacer {
  private static final Pattern STREAM_TYPE =
      Pattern.compile("/v1/(?:streams|workflows|signals)/([^/?]{1,128})(?:/|$)");

  /** The input between two pauses. */
  private static final int READ_BYTES = 64 << 10;

  private final RequestBudgets budgets;
  private final Channel channel;
  private final Runnable resumeListener;
  private String streamType = "";
  private long reservedBytes;
  private int unpacedBytes;

  /** {@code resumeListener} runs at the end of each pause. */
  LargeBodyPacer(RequestBudgets budgets, Channel channel, Runnable resumeListener) {
    this.resumeListener = resumeListener;
    this.budgets = budgets;
    this.channel = channel;
  }

  /** Returns an empty string if the path names no stream. */
  static String findStreamType(HttpRequest head) {
    Matcher matcher = STREAM_TYPE.matcher(head.uri());
    return matcher.lookingAt() ? matcher.group(1) : "";
  }

  /**
   * Reserves the whole body of a large request once its transfer has begun, so that an excess is
   * refused early. Throws {@code OVERLOADED}.
   */
  void reserveShare(HttpRequest head, long receivedBytes) {
    if (reservedBytes > 0 || receivedBytes < READ_BYTES) {
      return;
    }
    long declaredBytes = HttpUtil.getContentLength(head, 0L);
    if (Math.max(declaredBytes, receivedBytes) >= RequestBudgets.MIN_PACED_BYTES) {
      streamType = findStreamType(head);
      long bodyBytes = declaredBytes > 0 ? declaredBytes : Protocol.MAX_EVENT_BYTES;
      budgets.reserveShare(streamType, bodyBytes);
      reservedBytes = bodyBytes;
    }
  }

  /** Returns whether this body's reservation gets others refused. */
  boolean isShareScarce() {
    return reservedBytes > 0 && budgets.isShareExhausted(streamType);
  }

  void finishBody() {
    if (reservedBytes > 0) {
      budgets.releaseShare(streamType, reservedBytes);
    }
    reservedBytes = 0;
    unpacedBytes = 0;
  }

  /** Counts a part of a body other than its last, and returns for how long reading now pauses. */
  long paceRead(int byteCount) {
    unpacedBytes += byteCount;
    if (unpacedBytes < READ_BYTES) {
      return 0;
    }
    long delayNanos = budgets.reserveReadDelayNanos(unpacedBytes);
    unpacedBytes = 0;
    channel.config().setAutoRead(false);
    channel.eventLoop().schedule(this::resumeReading, delayNanos, TimeUnit.NANOSECONDS);
    return delayNanos;
  }

  private void resumeReading() {
    resumeListener.run();
    channel.config().setAutoRead(true);
  }
}
