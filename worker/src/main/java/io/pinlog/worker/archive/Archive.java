package io.pinlog.worker.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ArchiveLocation;
import io.pinlog.api.v1.ArchivePart;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.objectstore.ObjectStore;
import io.pinlog.objectstore.ObjectStores;
import io.pinlog.objectstore.Retries;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's histories and releases under an archive URL; docs/internals/formats/archive.md has
 * the format. Every object is read back when it is written, and checked when it is read.
 * Thread-safe; every method blocks.
 *
 * <p>No store fences an upload, so one can be stored after its stream's deletion. Each upload of a
 * part therefore has a key of its own, which is discarded unless that upload is acknowledged.
 */
public final class Archive {
  static final int FORMAT_VERSION = 1;

  private static final String MARKER_NAME = "pinlog-archive";
  private static final String MARKER = "Pinlog archive, format version " + FORMAT_VERSION;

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
    store = ObjectStores.openStore(url, variables);
  }

  public static Archive openLocation(ArchiveLocation location) {
    return new Archive(location.getUrl(), location.getClusterId(), System.getenv());
  }

  /** Returns whether both URLs name one directory, or one bucket and prefix. */
  public boolean hasSameLocation(String otherUrl) {
    return ObjectStores.parseLocation(url).equals(ObjectStores.parseLocation(otherUrl));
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

  /** Returns the part's key. */
  ByteString writePart(ArchivePart part) {
    byte[] compressed = callStore(() -> compressBytes(part.toByteArray()));
    return retryUpload(
        () -> {
          ByteString key = PartCipher.createKey();
          uploadObject(
              getHistoryPrefix(part.getHead().getStreamId()) + getEncryptedSuffix(key),
              PartCipher.encryptBytes(key, compressed));
          return key;
        });
  }

  /**
   * Makes histories readable without their cluster. Only the keys in tombstones may be written,
   * because a deletion is certain to find their parts.
   */
  void writeKeys(Map<String, ByteString> keysByStreamId) {
    StringBuilder lines = new StringBuilder();
    keysByStreamId.forEach(
        (streamId, key) ->
            lines.append(
                getHistoryPrefix(streamId)
                    + getEncryptedSuffix(key)
                    + " "
                    + Hashes.formatHex(key)
                    + "\n"));
    byte[] content = lines.toString().getBytes(UTF_8);
    writeObject(
        clusterId + "/keys/" + Hashes.formatHex(Hashes.computeSha256(content)) + ".txt", content);
  }

  /** {@code key} is the hash of a part that was written below feature level 4. */
  ArchivePart readPart(String streamId, ByteString key) {
    return readPrefixedPart(getHistoryPrefix(streamId), key);
  }

  /** Like {@link #readPart}, for a stream of which only the start of the ID's hash is known. */
  ArchivePart readPartByIdHash(String streamType, ByteString idHashPrefix, ByteString key) {
    String prefix = getHistoryPrefix(streamType, idHashPrefix);
    return readPrefixedPart(
        callStore(() -> store.listObjects(prefix)).stream()
            .map(name -> name.substring(0, name.indexOf('.', prefix.length())))
            .findAny()
            .orElse(prefix + "*"),
        key);
  }

  private ArchivePart readPrefixedPart(String historyPrefix, ByteString key) {
    String encryptedName = historyPrefix + getEncryptedSuffix(key);
    String plainName = historyPrefix + "." + Hashes.formatHex(key) + ".gz";
    Optional<byte[]> encrypted = callStore(() -> store.findObject(encryptedName));
    String name = encrypted.isPresent() ? encryptedName : plainName;
    byte[] stored =
        encrypted
            .or(() -> callStore(() -> store.findObject(plainName)))
            .orElseThrow(
                () -> createError("expected the object " + encryptedName + ", found none", null));
    try (InputStream input =
        new GZIPInputStream(
            new ByteArrayInputStream(
                encrypted.isPresent() ? PartCipher.decryptBytes(key, stored) : stored))) {
      byte[] content = input.readNBytes(Protocol.MAX_MESSAGE_BYTES);
      if (encrypted.isEmpty()) {
        checkHash(name, key, computeShortHash(content));
      }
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
    retryUpload(
        () -> {
          uploadObject(name, content);
          return true;
        });
  }

  private <T> T retryUpload(Retries.Attempt<T> upload) {
    return callStore(() -> Retries.retryRequest(upload));
  }

  private void uploadObject(String name, byte[] content) throws IOException {
    store.putObjectOnce(name, content);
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

  private static String getEncryptedSuffix(ByteString key) {
    return "." + Hashes.formatHex(computeShortHash(key.toByteArray())) + ".gz.aes";
  }

  private String getReleaseName(ByteString release) {
    return clusterId + "/releases/" + Hashes.formatHex(release) + ".jar";
  }

  private <T> T callStore(StoreCall<T> call) {
    try {
      return call.call();
    } catch (IOException e) {
      throw createError(ObjectStores.describeError(e), e);
    }
  }

  /**
   * Not retryable, so that a client learns the cause at once. The request has been retried already.
   */
  private PinlogException createError(String problem, @Nullable Throwable cause) {
    return new PinlogException(ErrorCode.CONFLICT, "Archive " + url + ": " + problem, cause);
  }

  private static ByteString computeShortHash(byte[] content) {
    return Hashes.computeSha256(content).substring(0, RetentionPolicies.ARCHIVE_HASH_BYTES);
  }

  private static byte[] compressBytes(byte[] content) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(content);
    }
    return compressed.toByteArray();
  }
}
