package io.pinlog.systemtests.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;

/** Sends HTTP requests to one node. In JSON bodies, a single quote stands for a double quote. */
record HttpTester(String address) {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

  record Result(int status, String body) {
    JsonNode expectSuccess() throws IOException {
      assertThat(status).as("%.500s", body).isEqualTo(200);
      return MAPPER.readTree(body);
    }

    JsonNode expectError(int expectedStatus, String code, String messagePart) throws IOException {
      assertThat(status).as("%.500s", body).isEqualTo(expectedStatus);
      JsonNode error = MAPPER.readTree(body);
      assertThat(error.get("code").textValue()).as("%s", body).isEqualTo(code);
      assertThat(error.get("message").textValue()).contains(messagePart);
      assertThat(error.get("retryable").isBoolean()).isTrue();
      return error;
    }
  }

  Result sendGet(String path) throws IOException, InterruptedException {
    return sendRequest("GET", path, BodyPublishers.noBody());
  }

  Result sendPost(String path, String json) throws IOException, InterruptedException {
    return sendRequest("POST", path, BodyPublishers.ofString(json.replace('\'', '"')));
  }

  /** Sends the Content-Type that {@code curl -d} sends. */
  Result sendRequest(String method, String path, BodyPublisher body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + address + path))
            .method(method, body)
            .header("Content-Type", "application/x-www-form-urlencoded")
            .timeout(TIMEOUT)
            .build();
    HttpResponse<String> response = CLIENT.send(request, BodyHandlers.ofString());
    return new Result(response.statusCode(), response.body());
  }

  /** Writes {@code text} to a new connection, and returns everything until the node closes it. */
  String sendRawText(String text) throws IOException {
    return sendRawText(text, /* halfClose= */ false);
  }

  String sendRawText(String text, boolean halfClose) throws IOException {
    HostAndPort node = HostAndPort.fromString(address);
    try (Socket socket = new Socket(node.getHost(), node.getPort())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.getOutputStream().write(text.getBytes(UTF_8));
      if (halfClose) {
        socket.shutdownOutput();
      }
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  long acquireStream(String streamId) throws IOException, InterruptedException {
    return sendPost("/v1/streams/" + streamId + "/handoff", "{'owner': 'test'}")
        .expectSuccess()
        .get("epoch")
        .longValue();
  }

  Result appendRecord(String streamId, long epoch, long position, String dataField)
      throws IOException, InterruptedException {
    return sendPost(
        "/v1/streams/" + streamId + "/records",
        """
        {'epoch': %d, 'expectedPosition': %d,
         'records': [{'requestId': 'r%d', 'type': 'T', 'schemaVersion': 1, %s}]}
        """
            .formatted(epoch, position, position, dataField));
  }
}
