package io.pinlog.benchmarks.interfaces;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.pinlog.local.cluster.NodeHttp;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** The HTTP routes of one node. */
final class HttpApi implements Api {
  private final HttpClient client = NodeHttp.createClient();
  private final String address;

  HttpApi(String address) {
    this.address = address;
  }

  @Override
  public long sendSignal(String streamId, String requestId, String json) throws Exception {
    return postJson("workflows/" + streamId + "/signals", formatEvent(requestId, "Add", json))
        .required("position")
        .asLong();
  }

  @Override
  public long queryTotal(String streamId) throws Exception {
    return getJson("workflows/" + streamId).at("/state/total").asLong();
  }

  @Override
  public long acquireStream(String streamId) throws Exception {
    return postJson("streams/" + streamId + "/handoff", "{\"owner\":\"bench\"}")
        .path("epoch")
        .asLong();
  }

  @Override
  public long appendEvent(String streamId, long epoch, long position, String json)
      throws Exception {
    String body =
        "{\"epoch\":%d,\"expectedPosition\":%d,\"records\":[%s]}"
            .formatted(epoch, position, formatEvent(Long.toString(position), "Event", json));
    return postJson("streams/" + streamId + "/records", body).required("position").asLong();
  }

  @Override
  public long readStream(String streamId) throws Exception {
    long hash = 0;
    JsonNode page = Messages.JSON.createObjectNode();
    do {
      page = getJson("streams/" + streamId + "?from=" + page.path("next").asLong());
      hash += hashPayloads(page.path("records"));
    } while (page.hasNonNull("next"));
    return hash;
  }

  @Override
  public long readType(String streamType) throws Exception {
    JsonNode page = getJson("changes?types=" + streamType);
    long hash = hashPayloads(page.path("changes"));
    while (!page.path("caughtUp").asBoolean()) {
      page = getJson("changes?cursor=" + page.path("cursor").asText());
      hash += hashPayloads(page.path("changes"));
    }
    return hash;
  }

  @Override
  public long listWorkflows(String streamType) throws Exception {
    String path = "workflows?limit=10000&type=" + streamType;
    JsonNode page = getJson(path);
    long workflowCount = page.path("workflows").size();
    while (page.hasNonNull("cursor")) {
      page = getJson(path + "&cursor=" + page.path("cursor").asText());
      workflowCount += page.path("workflows").size();
    }
    return workflowCount;
  }

  @Override
  public long readProjection(String name) throws Exception {
    return sumClaimCounts(getJson("projections/" + name + "/rows"));
  }

  @Override
  public long countNodes() throws Exception {
    return getJson("cluster").path("nodes").size();
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  static long hashPayloads(Iterable<JsonNode> records) {
    return Streams.stream(records)
        .mapToLong(record -> record.path("data").toString().hashCode())
        .sum();
  }

  static long sumClaimCounts(JsonNode projection) {
    return projection
        .path("rows")
        .valueStream()
        .mapToLong(row -> row.at("/value/claimCount").asLong())
        .sum();
  }

  private static String formatEvent(String requestId, String type, String json) {
    return "{\"requestId\":\"%s\",\"type\":\"%s\",\"schemaVersion\":1,\"data\":%s}"
        .formatted(requestId, type, json);
  }

  private JsonNode getJson(String path) throws IOException, InterruptedException {
    return sendRequest(path, HttpRequest.newBuilder());
  }

  private JsonNode postJson(String path, String body) throws IOException, InterruptedException {
    return sendRequest(
        path, HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private JsonNode sendRequest(String path, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response =
        client.send(
            request.uri(URI.create("http://" + address + "/v1/" + path)).build(),
            HttpResponse.BodyHandlers.ofByteArray());
    JsonNode body = Messages.JSON.readTree(response.body());
    if (response.statusCode() != HttpURLConnection.HTTP_OK) {
      throw new IOException(
          "/v1/%s: expected status 200, found %d: %s".formatted(path, response.statusCode(), body));
    }
    return body;
  }
}
