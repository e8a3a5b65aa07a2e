package io.pinlog.objectstore;

import static io.pinlog.objectstore.Retries.retryRequest;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.MaxAttemptsExceededException;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.google.common.base.Throwables;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.objectstore.Retries.TransientException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Stores objects in an S3-compatible bucket, which it addresses in path style. */
final class S3Store implements ObjectStore {
  private static final String VARIABLE_PREFIX = "PINLOG_S3_";

  /** S3 answers a conditional upload that races with another with 409, and asks for a retry. */
  private static final Set<Integer> TRANSIENT_STATUSES = Set.of(408, 409, 429, 500, 502, 503, 504);

  /** {@code nextMarkers} is empty on the last page. */
  private record Page<T>(List<T> versions, Map<String, String> nextMarkers) {}

  private record Version(String key, String id) {}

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
            .retryMaxAttempts(1)
            // The library would otherwise replace a response of status 5xx with an exception.
            .retryCondition(_ -> false)
            .build();
  }

  /** The request's signature covers the SHA-256 of {@code content}, which the server checks. */
  @Override
  public void putObjectOnce(String name, byte[] content) throws IOException {
    checkStatus(sendRequest(createUpload(name, content)));
  }

  @Override
  public boolean createObject(String name, byte[] content) throws IOException {
    Response response =
        retryRequest(() -> sendRequest(createUpload(name, content).header("If-None-Match", "*")));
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
        .header("Content-Type", "application/octet-stream")
        .requestBody(content);
  }

  @Override
  public Optional<byte[]> findObjectOnce(String name) throws IOException {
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
    return listVersions(namePrefix, this::getName);
  }

  @Override
  public List<ObjectInfo> describeObjects(String directory) throws IOException {
    return listVersions(directory.isEmpty() ? "" : directory + "/", this::describeIfLatest).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  @Override
  public boolean hasObjects(String namePrefix) throws IOException {
    return !listObjects(namePrefix).isEmpty();
  }

  /** Deletes every version, because a versioned bucket keeps the content of a deleted key. */
  @Override
  public void deleteObjects(String namePrefix) throws IOException {
    for (Version version :
        listVersions(
            namePrefix, found -> new Version(found.content("Key"), found.content("VersionId")))) {
      checkStatus(
          retryRequest(
              () ->
                  sendRequest(
                      client
                          .path(bucket, version.key())
                          .query("versionId", version.id())
                          .method(HttpMethod.DELETE))));
    }
  }

  private String getName(XmlElement version) {
    return version.content("Key").substring(keyPrefix.length());
  }

  private Optional<ObjectInfo> describeIfLatest(XmlElement version) {
    return getContent(version, "IsLatest").equals("true")
        ? Optional.of(
            new ObjectInfo(
                getName(version),
                Long.parseLong(version.content("Size")),
                Instant.parse(version.content("LastModified"))))
        : Optional.empty();
  }

  /** Reads every page, because a truncated one may be empty or have only delete markers. */
  private <T> List<T> listVersions(String namePrefix, Function<XmlElement, T> parser)
      throws IOException {
    List<T> versions = new ArrayList<>();
    Map<String, String> markers = Map.of();
    while (true) {
      Map<String, String> pageMarkers = markers;
      Page<T> page = retryRequest(() -> readPage(namePrefix, pageMarkers, parser));
      versions.addAll(page.versions());
      if (page.nextMarkers().isEmpty()) {
        return versions;
      } else if (page.nextMarkers().equals(markers)) {
        throw new IOException("expected new markers in a truncated listing, found " + markers);
      }
      markers = page.nextMarkers();
    }
  }

  private <T> Page<T> readPage(
      String namePrefix, Map<String, String> markers, Function<XmlElement, T> parser)
      throws IOException {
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
    String problem = "expected a listing of versions, found %.300s".formatted(body);
    try {
      XmlElement page = XmlElement.parse(body);
      String truncated = getContent(page, "IsTruncated");
      // A server that ignores ?versions lists the objects instead.
      if (page.name().equals("ListBucketResult")) {
        throw new IOException(problem);
      } else if (truncated.isEmpty()) {
        throw new TransientException(problem);
      }
      return new Page<>(
          page.childrenWithName("Version").stream().map(parser).toList(),
          truncated.equals("true")
              ? Map.of(
                  "key-marker",
                  getContent(page, "NextKeyMarker"),
                  "version-id-marker",
                  getContent(page, "NextVersionIdMarker"))
              : Map.of());
    } catch (RuntimeException e) {
      // S3 documents that a response with status 200 can have invalid XML.
      throw new TransientException(problem, e);
    }
  }

  private static String getContent(XmlElement parent, String childName) {
    return parent.childrenWithName(childName).isEmpty() ? "" : parent.content(childName);
  }

  /** Makes one attempt, which includes reading the body. */
  private static Response sendRequest(Request request) throws IOException {
    Response response;
    try {
      response = request.response();
    } catch (UncheckedIOException | MaxAttemptsExceededException e) {
      throw new TransientException(Throwables.getRootCause(e).toString(), e);
    }
    if (TRANSIENT_STATUSES.contains(response.statusCode())
        || (response.statusCode() == HttpURLConnection.HTTP_BAD_REQUEST
            && response.contentUtf8().contains("<Code>RequestTimeout</Code>"))) {
      throw new TransientException(describeStatus(response));
    }
    return response;
  }

  private static Response checkStatus(Response response) throws IOException {
    if (!response.isOk()) {
      throw new IOException(describeStatus(response));
    }
    return response;
  }

  private static String describeStatus(Response response) {
    return "HTTP status %d: %.300s".formatted(response.statusCode(), response.contentUtf8());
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
