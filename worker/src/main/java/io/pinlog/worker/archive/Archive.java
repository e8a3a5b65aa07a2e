package io.pinlog.worker.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ArchiveLocation;
import io.pinlog.api.v1.ArchivePart;
import io.pinlog.api.v1.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's histories and releases under an archive URL; docs/formats/archive.md has the
 * format. Every object is named after its hash, read back when it is written, and checked when it
 * is read. Thread-safe; every method blocks.
 */
public final class Archive {
  static final int FORMAT_VERSION = 1;

  private static final String MARKER_NAME = "pinlog-archive";
  private static final String MARKER = "Pinlog archive, format version " + FORMAT_VERSION;
  private static final Pattern S3_URL =
      Pattern.compile("(?i:s3)://([a-z0-9][a-z0-9.-]+)((?:/[\\w-][\\w.-]*)*)/?");

  private interface StoreCall<T> {
    T call() throws IOException;
  }

  private final String url;
  private final String clusterId;
  private final ObjectStore store;

  /** Does no I/O. {@code variables} are the process's environment variables. */
  public Archive(String url, String clusterId, Map<String, String> variables) {
    this.url = url;
    this.clusterId = clusterId;
    Matcher s3 = S3_URL.matcher(url);
    store =
        s3.matches()
            ? new S3Store(s3.group(1), (s3.group(2) + "/").substring(1), variables)
            : new DirectoryStore(parseDirectory(url));
  }

  public static Archive openLocation(ArchiveLocation location) {
    return new Archive(location.getUrl(), location.getClusterId(), System.getenv());
  }

  /** Returns whether both URLs name one directory, or one bucket and prefix. */
  public boolean hasSameLocation(String otherUrl) {
    return parseLocation(url).equals(parseLocation(otherUrl));
  }

  /** Marks the location as an archive, unless it is one. */
  public void createMarker() {
    if (callStore(() -> store.findObject(MARKER_NAME)).isEmpty()) {
      writeObject(MARKER_NAME, (MARKER + "\n").getBytes(UTF_8));
    }
  }

  /** Tells the archive from a directory that is not mounted, or that only another node has. */
  public void checkMarker() {
    String marker =
        callStore(() -> store.findObject(MARKER_NAME))
            .map(bytes -> new String(bytes, UTF_8).strip())
            .orElse("no such object; every node must reach the same archive");
    if (!marker.equals(MARKER)) {
      throw createError(
          "expected \"%s\" in %s, found %.100s".formatted(MARKER, MARKER_NAME, marker), null);
    }
  }

  /** Returns whether any attempt has left a part of the stream. */
  public boolean hasHistory(String streamId) {
    checkMarker();
    return callStore(() -> store.hasObjects(getHistoryPrefix(streamId)));
  }

  /** Deletes every part that any attempt has written for the stream. */
  public void deleteHistory(String streamId) {
    checkMarker();
    callStore(
        () -> {
          store.deleteObjects(getHistoryPrefix(streamId));
          return true;
        });
  }

  /** Returns the part's hash. */
  ByteString writePart(ArchivePart part) {
    byte[] content = part.toByteArray();
    ByteString hash = computePartHash(content);
    writeObject(
        getPartName(part.getHead().getStreamId(), hash), callStore(() -> compressBytes(content)));
    return hash;
  }

  ArchivePart readPart(String streamId, ByteString hash) {
    return readNamedPart(getPartName(streamId, hash), hash);
  }

  /** Like {@link #readPart}, for a stream of which only the start of the ID's hash is known. */
  ArchivePart readPartByIdHash(String streamType, ByteString idHashPrefix, ByteString hash) {
    String prefix = getHistoryPrefix(streamType, idHashPrefix);
    String suffix = getPartSuffix(hash);
    return readNamedPart(
        callStore(() -> store.listObjects(prefix)).stream()
            .filter(name -> name.endsWith(suffix))
            .findAny()
            .orElse(prefix + "*" + suffix),
        hash);
  }

  private ArchivePart readNamedPart(String name, ByteString hash) {
    byte[] compressed = readObject(name);
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
      byte[] content = input.readNBytes(Protocol.MAX_MESSAGE_BYTES);
      checkHash(name, hash, computePartHash(content));
      return ArchivePart.parseFrom(content);
    } catch (IOException e) {
      throw createError(name + " is damaged: " + e.getMessage(), e);
    }
  }

  /** Calls {@code jar} only if the archive lacks an intact copy. */
  void writeRelease(ByteString release, Supplier<byte[]> jar) {
    String name = getReleaseName(release);
    if (callStore(() -> store.findObject(name))
        .filter(stored -> Hashes.computeSha256(stored).equals(release))
        .isEmpty()) {
      writeObject(name, jar.get());
    } else {
      callStore(
          () -> {
            store.syncObject(name);
            return true;
          });
    }
  }

  byte[] readRelease(ByteString release) {
    byte[] jar = readObject(getReleaseName(release));
    checkHash(getReleaseName(release), release, Hashes.computeSha256(jar));
    return jar;
  }

  private void writeObject(String name, byte[] content) {
    callStore(
        () -> {
          store.putObject(name, content);
          return true;
        });
    if (!Arrays.equals(readObject(name), content)) {
      throw createError(name + " differs from what was just written", null);
    }
  }

  private byte[] readObject(String name) {
    return callStore(() -> store.findObject(name))
        .orElseThrow(() -> createError("expected the object " + name + ", found none", null));
  }

  private void checkHash(String name, ByteString expected, ByteString found) {
    if (!found.equals(expected)) {
      throw createError(
          "%s is damaged: expected the hash %s, found %s"
              .formatted(name, Hashes.formatHex(expected), Hashes.formatHex(found)),
          null);
    }
  }

  /** Returns the prefix of the names of the stream's objects. */
  public String getHistoryPrefix(String streamId) {
    return getHistoryPrefix(
        StreamIds.getType(streamId), Hashes.computeSha256(streamId.getBytes(UTF_8)));
  }

  private String getHistoryPrefix(String streamType, ByteString idHash) {
    String hash = Hashes.formatHex(idHash);
    return String.join("/", clusterId, "streams", streamType, hash.substring(0, 3), hash);
  }

  private String getPartName(String streamId, ByteString hash) {
    return getHistoryPrefix(streamId) + getPartSuffix(hash);
  }

  private static String getPartSuffix(ByteString hash) {
    return "." + Hashes.formatHex(hash) + ".gz";
  }

  private String getReleaseName(ByteString release) {
    return clusterId + "/releases/" + Hashes.formatHex(release) + ".jar";
  }

  private <T> T callStore(StoreCall<T> call) {
    try {
      return call.call();
    } catch (IOException e) {
      throw createError(
          e instanceof FileSystemException ? e.toString() : String.valueOf(e.getMessage()), e);
    }
  }

  /**
   * Not retryable, so that a client learns the cause at once. The S3 client has retried already.
   */
  private PinlogException createError(String problem, @Nullable Throwable cause) {
    return new PinlogException(ErrorCode.CONFLICT, "Archive " + url + ": " + problem, cause);
  }

  private static ByteString computePartHash(byte[] content) {
    return Hashes.computeSha256(content).substring(0, RetentionPolicies.ARCHIVE_HASH_BYTES);
  }

  private static byte[] compressBytes(byte[] content) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(content);
    }
    return compressed.toByteArray();
  }

  /** Returns the same value for every spelling of {@code url}. */
  public static String parseLocation(String url) {
    Matcher s3 = S3_URL.matcher(url);
    return s3.matches() ? s3.group(1) + s3.group(2) : parseDirectory(url).toString();
  }

  private static Path parseDirectory(String url) {
    try {
      URI uri = URI.create(url);
      Preconditions.checkArgument("file".equalsIgnoreCase(uri.getScheme()));
      return Path.of(uri).normalize();
    } catch (IllegalArgumentException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected an archive URL of the form file:///DIRECTORY or s3://BUCKET/PREFIX, found \"%.200s\""
              .formatted(url),
          e);
    }
  }
}
