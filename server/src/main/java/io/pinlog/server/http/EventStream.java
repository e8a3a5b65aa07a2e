package io.pinlog.server.http;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FollowStreamRequest;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.client.StreamFollower;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The response that sends one stream's records as server-sent events. It is only the head: {@link
 * HttpConnection} reads the body with {@link #readEvents}, after each write has finished.
 */
final class EventStream extends DefaultFullHttpResponse {
  /** Keeps proxies from closing an idle connection, and detects a client that is gone. */
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(5);

  private static final String MEDIA_TYPE = "text/event-stream";
  private static final String LAST_EVENT_ID = "Last-Event-ID";

  private final String firstPart;

  /** Null after a failure. */
  private @Nullable StreamFollower follower;

  private boolean hasStarted;

  private EventStream(String firstPart, @Nullable StreamFollower follower) {
    super(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    this.firstPart = firstPart;
    this.follower = follower;
    headers()
        .set(HttpResponses.createResponse(MEDIA_TYPE, ByteString.EMPTY).headers())
        .remove(HttpHeaderNames.CONTENT_LENGTH)
        .set(HttpHeaderNames.CONNECTION, "close")
        .set("x-accel-buffering", "no");
  }

  /** Returns whether the request cannot be a read of a stream whose key ends with /events. */
  static boolean isRequested(HttpCall call) {
    return call.headers().get(HttpHeaderNames.ACCEPT, "").contains(MEDIA_TYPE)
        || call.headers().contains(LAST_EVENT_ID)
        || call.query().getString("from", "").matches("(?i)latest|earliest");
  }

  /** A client that reconnects keeps its URL, so its last event's ID overrides {@code from}. */
  static EventStream open(HttpCall call, String streamId) {
    InputFields query = call.query();
    if (query.hasField("limit") || query.hasField("archived")) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected only the query parameters from and upcast for events, found limit or archived");
    }
    FollowStreamRequest.Builder request =
        FollowStreamRequest.newBuilder().setStreamId(streamId).setUpcast(query.getFlag("upcast"));
    String lastId = call.headers().get(LAST_EVENT_ID, "");
    if (!lastId.isEmpty()) {
      if (!lastId.matches("-1|[0-9]{1,18}")) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "Header %s: expected a position, found \"%.100s\"".formatted(LAST_EVENT_ID, lastId));
      }
      request.setFromPosition(Long.parseLong(lastId) + 1);
    } else if (query.getString("from", "").matches("-?[0-9]+")) {
      request.setFromPosition(query.getLong("from"));
    } else {
      request.setFromLatest(StreamRoutes.isFromLatest(query));
    }
    return open(() -> call.forwarder().openFollower(request.build()), lastId);
  }

  /**
   * An EventSource stops for good at any status other than 200, so a reconnection gets that status
   * during an outage too. A fenced primary never has another record.
   *
   * @param lastId empty unless the request is a reconnection
   */
  static EventStream open(Supplier<StreamFollower> opener, String lastId) {
    try {
      StreamFollower follower = opener.get();
      // Without an event, this still gives a reconnection its position.
      return new EventStream("id: " + (follower.getNextPosition() - 1) + "\n\n", follower);
    } catch (PinlogException e) {
      if (lastId.isEmpty() || !e.isRetryable() || Failures.isFenced(e.getFailure())) {
        throw e;
      }
      // A first message without an ID may clear the client's last event ID.
      return new EventStream("id: " + lastId + "\n\n" + formatFailure(e), null);
    }
  }

  /** Blocks until the next part of the body is known. Returns null after the last. */
  @Nullable String readEvents() {
    if (!hasStarted) {
      hasStarted = true;
      return firstPart;
    } else if (follower == null) {
      return null;
    }
    StringBuilder events = new StringBuilder();
    try {
      for (StreamChange change : follower.pollChanges(HEARTBEAT_INTERVAL)) {
        events.append("id: ").append(change.getRecord().getPosition());
        events.append("\ndata: ").append(ApiJson.formatChange(change)).append("\n\n");
      }
    } catch (PinlogException e) {
      follower = null;
      return formatFailure(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return null;
    }
    return events.isEmpty() ? ":\n\n" : events.toString();
  }

  /** After a comment, the end of the response makes a client reconnect, perhaps to another node. */
  private static String formatFailure(PinlogException error) {
    return (error.isRetryable() ? ": " : "event: failure\ndata: ")
        + ApiJson.formatError(error.getFailure())
        + "\n\n";
  }
}
