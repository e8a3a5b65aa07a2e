package io.pinlog.objectstore;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.MaxAttemptsExceededException;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.google.common.base.Throwables;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Stores objects in an S3-compatible bucket, which it addresses in path style. */
final class S3Store implements ObjectStore {
  private static final String VARIABLE_PREFIX = "PINLOG_S3_";

  private final Client client;
  private final String bucket;
  private final String keyPrefix;

  /** Takes the endpoint and the credentials only from {@code variables}. */
  S3Store(String bucket, String keyPrefix, Map<String, String> variables) {
    this(
        bucket,
        keyPrefix,
        variables,
        new UploadTimeout(/* baseTimeoutMs= */ 40_000, /* minBytesPerSecond= */ 256 << 10));
  }

  S3Store(
      String bucket, String keyPrefix, Map<String, String> variables, UploadTimeout uploadTimeout) {
    this.bucket = bucket;
    this.keyPrefix = keyPrefix;
    String endpoint = getVariable(variables, "ENDPOINT");
    if (!endpoint.matches("https?://[^/\\s]+/?")) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected https://HOST[:PORT] or http://HOST[:PORT] in "
              + VARIABLE_PREFIX
              + "ENDPOINT, found "
              + endpoint);
    }
    client =
        Client.s3()
            .region(variables.getOrDefault(VARIABLE_PREFIX + "REGION", "us-east-1"))
            .accessKey(getVariable(variables, "ACCESS_KEY_ID"))
            .secretKey(getVariable(variables, "SECRET_ACCESS_KEY"))
            .baseUrlFactory((_, _) -> endpoint)
            .httpClient(uploadTimeout)
            .connectTimeout(3, TimeUnit.SECONDS)
            .readTimeout(20, TimeUnit.SECONDS)
            .retryMaxAttempts(3)
            .build();
  }

  /** The request's signature covers the SHA-256 of {@code content}, which the server checks. */
  @Override
  public void putObject(String name, byte[] content) throws IOException {
    checkStatus(sendRequest(createUpload(name, content)));
  }

  @Override
  public boolean createObject(String name, byte[] content) throws IOException {
    Response response = sendRequest(createUpload(name, content).header("If-None-Match", "*"));
    if (response.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED) {
      return false;
    }
    checkStatus(response);
    return true;
  }

  private Request createUpload(String name, byte[] content) {
    return client
        .path(bucket, keyPrefix + name)
        .method(HttpMethod.PUT)
        .retryMaxAttempts(1)
        .header("Content-Type", "application/octet-stream")
        .requestBody(content);
  }

  @Override
  public Optional<byte[]> findObject(String name) throws IOException {
    Response response = sendRequest(client.path(bucket, keyPrefix + name));
    return response.statusCode() == HttpURLConnection.HTTP_NOT_FOUND
        ? Optional.empty()
        : Optional.of(checkStatus(response).content());
  }

  @Override
  public void syncObject(String name) {
    // S3 serves an object only once it is durable.
  }

  @Override
  public List<String> listObjects(String namePrefix) throws IOException {
    return listVersions(namePrefix).stream()
        .map(version -> version.content("Key").substring(keyPrefix.length()))
        .toList();
  }

  @Override
  public List<ObjectInfo> describeObjects(String directory) throws IOException {
    return listVersions(directory.isEmpty() ? "" : directory + "/").stream()
        .filter(version -> getContent(version, "IsLatest").equals("true"))
        .map(
            version ->
                new ObjectInfo(
                    version.content("Key").substring(keyPrefix.length()),
                    Long.parseLong(version.content("Size")),
                    Instant.parse(version.content("LastModified"))))
        .toList();
  }

  @Override
  public boolean hasObjects(String namePrefix) throws IOException {
    return !listVersions(namePrefix).isEmpty();
  }

  /** Deletes every version, because a versioned bucket keeps the content of a deleted key. */
  @Override
  public void deleteObjects(String namePrefix) throws IOException {
    for (XmlElement version : listVersions(namePrefix)) {
      checkStatus(
          sendRequest(
              client
                  .path(bucket, version.content("Key"))
                  .query("versionId", version.content("VersionId"))
                  .method(HttpMethod.DELETE)));
    }
  }

  /** Reads every page, because a truncated one may be empty or have only delete markers. */
  private List<XmlElement> listVersions(String namePrefix) throws IOException {
    List<XmlElement> versions = new ArrayList<>();
    Map<String, String> markers = Map.of();
    while (true) {
      Request request =
          client
              .path(bucket)
              .query("versions", "")
              .query("delimiter", "/")
              .query("prefix", keyPrefix + namePrefix);
      for (Map.Entry<String, String> marker : markers.entrySet()) {
        if (!marker.getValue().isEmpty()) {
          request = request.query(marker.getKey(), marker.getValue());
        }
      }
      String body = checkStatus(sendRequest(request)).contentUtf8();
      XmlElement page = XmlElement.parse(body);
      String truncated = getContent(page, "IsTruncated");
      // A server that ignores ?versions lists the objects instead.
      if (truncated.isEmpty() || page.name().equals("ListBucketResult")) {
        throw new IOException("expected a listing of versions, found %.300s".formatted(body));
      }
      versions.addAll(page.childrenWithName("Version"));
      if (!truncated.equals("true")) {
        return versions;
      }
      Map<String, String> nextMarkers =
          Map.of(
              "key-marker",
              getContent(page, "NextKeyMarker"),
              "version-id-marker",
              getContent(page, "NextVersionIdMarker"));
      if (nextMarkers.equals(markers)) {
        throw new IOException("expected new markers in a truncated listing, found " + markers);
      }
      markers = nextMarkers;
    }
  }

  private static String getContent(XmlElement parent, String childName) {
    return parent.childrenWithName(childName).isEmpty() ? "" : parent.content(childName);
  }

  private static Response sendRequest(Request request) throws IOException {
    try {
      return request.response();
    } catch (UncheckedIOException | MaxAttemptsExceededException e) {
      throw new IOException(Throwables.getRootCause(e).toString(), e);
    }
  }

  private static Response checkStatus(Response response) throws IOException {
    if (!response.isOk()) {
      throw new IOException(
          "HTTP status %d: %.300s".formatted(response.statusCode(), response.contentUtf8()));
    }
    return response;
  }

  private static String getVariable(Map<String, String> variables, String suffix) {
    String value = variables.getOrDefault(VARIABLE_PREFIX + suffix, "").strip();
    if (value.isEmpty()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "S3 needs %s%s in the environment of every node, and of a backup command"
              .formatted(VARIABLE_PREFIX, suffix));
    }
    return value;
  }
}
