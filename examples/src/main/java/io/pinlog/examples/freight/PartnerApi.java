package io.pinlog.examples.freight;

import io.pinlog.sdk.NonRetryableException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;

/**
 * A partner's HTTP endpoint, which answers a POST with a reference. Without a URL it acts as a
 * sandbox that accepts everything, so that the example runs with no external service.
 */
public final class PartnerApi implements AutoCloseable {
  private record Connection(URI uri, HttpClient client) {}

  private final Optional<Connection> connection;

  public PartnerApi(Optional<String> url) {
    connection = url.map(text -> new Connection(URI.create(text), HttpClient.newHttpClient()));
  }

  public String submitOrder(String idempotencyKey, String body)
      throws IOException, InterruptedException {
    if (connection.isEmpty()) {
      return "sandbox-" + idempotencyKey;
    }
    HttpRequest request =
        HttpRequest.newBuilder(connection.get().uri())
            .header("Idempotency-Key", idempotencyKey)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    HttpResponse<String> response =
        connection.get().client().send(request, HttpResponse.BodyHandlers.ofString());
    return switch (response.statusCode()) {
      case 200, 201 -> response.body();
      case 400, 402, 422 -> throw new NonRetryableException(response.body());
      default -> throw new IOException("Expected HTTP 200, found " + response.statusCode());
    };
  }

  @Override
  public void close() {
    connection.ifPresent(open -> open.client().shutdownNow());
  }
}
