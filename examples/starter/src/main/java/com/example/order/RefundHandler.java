package com.example.order;

import io.pinlog.sdk.Effect;
import io.pinlog.sdk.EffectContext;
import io.pinlog.sdk.EffectHandler;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** Posts a refund to PINLOG_SECRET_REFUND_URL, until that accepts it. The order gets no event. */
@Effect(type = "order", name = "refund", maxAttempts = Integer.MAX_VALUE)
public final class RefundHandler implements EffectHandler<RefundHandler.Refund, OrderEvent> {
  public record Refund(long cents) {}

  private static final HttpClient CLIENT = HttpClient.newHttpClient();

  @Override
  public OrderEvent runEffect(Refund refund, EffectContext context)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(context.getSecret("REFUND_URL")))
            .header("Idempotency-Key", context.getIdempotencyKey())
            .header("Order-Id", context.getStreamId())
            .POST(HttpRequest.BodyPublishers.ofString("{\"cents\":" + refund.cents() + "}"))
            .build();
    int statusCode = CLIENT.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    if (statusCode / 100 != 2) {
      throw new IOException("Refund: expected status 2xx, found " + statusCode);
    }
    return null;
  }

  @Override
  public OrderEvent createFailureEvent(Refund refund, String message) {
    return null;
  }
}
