package io.pinlog.server.security;

import com.google.common.util.concurrent.Uninterruptibles;
import io.pinlog.api.DurableFiles;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.MetadataResponse;
import io.pinlog.client.Futures;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.wal.ChecksummedFile;
import io.pinlog.storage.wal.DiskDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's durable copy of the metadata entries on which authorization depends: issued and revoked
 * tokens, whether the cluster was restored, and the applications of stream types and projections.
 * What it uses of them never changes once written, so the copy can be incomplete but not wrong.
 * Thread-safe.
 */
final class AccessCache implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AccessCache.class);
  private static final int FORMAT_VERSION = 1;
  private static final long MIN_POLL_INTERVAL_MS = 1_000;

  /** Limits the metadata group's load to 100 polls a second, at any cluster size. */
  private static final long POLL_INTERVAL_MS_PER_NODE = 10;

  private final Map<String, String> values = new ConcurrentHashMap<>();
  private final Set<String> revokedNames = ConcurrentHashMap.newKeySet();
  private final String revocationPrefix;
  private final String recordPrefix;
  private final Map<String, Identity> identitiesByName = new ConcurrentHashMap<>();
  private final Set<Identity> primaryIdentities = ConcurrentHashMap.newKeySet();
  private final ChecksummedFile file;
  private final MetadataClient metadata;
  private final IntSupplier nodeCount;
  private final Consumer<Throwable> fatalErrorHandler;
  private final List<String> keyPrefixes;
  private final Thread poller =
      Thread.ofVirtual().name("access-cache").unstarted(this::pollEntries);
  private volatile boolean loaded;
  private volatile boolean refreshed;
  private long polledRevision = -1;
  private int savedCount = -1;

  AccessCache(
      Path dataDirectory,
      MetadataClient metadata,
      TokenKey key,
      IntSupplier nodeCount,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    this.fatalErrorHandler = fatalErrorHandler;
    this.nodeCount = nodeCount;
    this.metadata = metadata;
    revocationPrefix = key.getRevocationPrefix();
    recordPrefix = key.getRecordPrefix();
    keyPrefixes =
        List.of(
            revocationPrefix,
            recordPrefix,
            Protocol.PRIMARY_TOKEN_KEY_PREFIX + recordPrefix,
            Protocol.LISTED_TOKENS_ONLY_KEY,
            Protocol.RESTORE_ID_KEY,
            Protocol.STREAM_TYPE_KEY_PREFIX,
            Protocol.PROJECTION_KEY_PREFIX);
    file = new ChecksummedFile(DiskDirectory.open(dataDirectory), "access", FORMAT_VERSION);
    try {
      byte[] content = file.loadContent();
      if (content != null) {
        MetadataResponse.parseFrom(content).getEntriesList().forEach(this::addEntry);
        loaded = true;
      }
    } catch (CorruptDataException e) {
      LOG.warn("{}; its content will be read from the metadata group", e.getMessage());
    }
    poller.start();
  }

  /** Returns whether the node has ever read all entries, in this process or an earlier one. */
  boolean isLoaded() {
    return loaded;
  }

  /** Returns whether this process has read all entries. A stored copy may be of any age. */
  boolean isRefreshed() {
    return refreshed;
  }

  /**
   * A restored cluster, and its standby, may share their key with tokens that the backup did not
   * list. The primary's records count only until a promotion, which may choose an earlier cut.
   */
  boolean isUnlisted(Identity token) {
    return (values.containsKey(Protocol.RESTORE_ID_KEY)
            || (values.containsKey(Protocol.LISTED_TOKENS_ONLY_KEY)
                && !primaryIdentities.contains(token)))
        && !token.equals(Identities.FIRST_ADMIN)
        && !token.equals(identitiesByName.get(token.getName()));
  }

  boolean isRevoked(String tokenName) {
    return revokedNames.contains(tokenName);
  }

  @Nullable String findValue(String key) {
    return values.get(key);
  }

  /** Reads {@code key} from the metadata group, and caches it if it exists. */
  CompletableFuture<?> fetchEntry(String key) {
    return metadata.getEntry(key).thenAccept(entry -> entry.ifPresent(this::addEntry));
  }

  @Override
  public void close() {
    poller.interrupt();
    Uninterruptibles.joinUninterruptibly(poller);
  }

  private void addEntry(MetadataEntry entry) {
    if (entry.getKey().startsWith(revocationPrefix)) {
      revokedNames.add(entry.getKey().substring(revocationPrefix.length()));
    } else if (entry.getKey().startsWith(recordPrefix)) {
      Identity identity = TokenService.parseRecord(entry).getIdentity();
      identitiesByName.put(identity.getName(), identity);
    } else if (entry.getKey().startsWith(Protocol.PRIMARY_TOKEN_KEY_PREFIX)) {
      primaryIdentities.add(TokenService.parseRecord(entry).getIdentity());
    } else {
      values.put(entry.getKey(), entry.getValue().toStringUtf8());
    }
  }

  private void pollEntries() {
    try {
      while (true) {
        try {
          refreshEntries();
        } catch (PinlogException e) {
          LOG.debug("Cannot read the token revocations: {}", e.getMessage());
        } catch (RuntimeException e) {
          LOG.warn("Cannot save the token revocations: {}", e.toString());
        }
        Thread.sleep(
            Math.max(MIN_POLL_INTERVAL_MS, POLL_INTERVAL_MS_PER_NODE * nodeCount.getAsInt()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Reads and saves the current entries. Blocks. */
  synchronized void refreshEntries() {
    long revision = Futures.await(metadata.getRevision());
    if (revision == polledRevision) {
      return;
    }
    List<MetadataEntry> entries = new ArrayList<>();
    keyPrefixes.forEach(prefix -> entries.addAll(Futures.await(metadata.listEntries(prefix))));
    entries.forEach(this::addEntry);
    loaded = true;
    refreshed = true;
    if (entries.size() != savedCount) {
      saveEntries(entries);
      savedCount = entries.size();
    }
    polledRevision = revision;
  }

  private void saveEntries(List<MetadataEntry> entries) {
    try {
      file.saveContent(MetadataResponse.newBuilder().addAllEntries(entries).build().toByteArray());
    } catch (RuntimeException e) {
      if (DurableFiles.isSyncFailure(e)) {
        fatalErrorHandler.accept(e);
      }
      throw e;
    }
  }
}
