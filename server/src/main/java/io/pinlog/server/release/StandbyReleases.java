package io.pinlog.server.release;

import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.WriteChunkRequest;
import io.pinlog.backup.StandbyLocation;
import io.pinlog.backup.StandbyTokens;
import io.pinlog.client.Futures;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.server.cluster.ClusterNode;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * In a standby, stores the JARs of the primary's latest cut on this node, so that a promotion does
 * not have to copy them. It also copies that cut's {@link StandbyTokens}, because the two clusters
 * may share their token key. Not thread-safe; blocks.
 */
final class StandbyReleases {
  static final int INTERVAL_SECONDS = 5;

  private static final Logger LOG = LoggerFactory.getLogger(StandbyReleases.class);

  private final ClusterNode node;
  private final ReleaseFiles files;
  private final ReleaseCollector collector;
  private final MetadataClient metadata;
  private final Set<String> copiedKeys = new HashSet<>();
  private @Nullable StandbyLocation location;
  private @Nullable StandbyTokens tokens;

  StandbyReleases(
      ClusterNode node, ReleaseFiles files, ReleaseCollector collector, MetadataClient metadata) {
    this.metadata = metadata;
    this.node = node;
    this.files = files;
    this.collector = collector;
  }

  /** After a failure, the next call or the promotion copies the JAR. */
  void fetchReleases() {
    try {
      Optional<String> url = node.findStandbyUrl();
      if (url.isEmpty()) {
        return;
      } else if (location == null || tokens == null) {
        location = StandbyLocation.openLocation(url.get());
        tokens = new StandbyTokens(location);
      }
      BackupManifest cut = location.readLatestCut();
      copyEntries(tokens.listEntries(cut));
      for (BackupFile file : cut.getReleaseFilesList()) {
        collector.markUsed(file.getSha256());
        if (!files.containsRelease(file.getSha256())) {
          files.writeChunk(
              file.getSha256(),
              WriteChunkRequest.newBuilder()
                  .setUploadId(ThreadLocalRandom.current().nextLong())
                  .setTotalSize(file.getSizeBytes())
                  .setData(UnsafeByteOperations.unsafeWrap(location.readFile(file)))
                  .build());
        }
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("Cannot fetch the primary's releases", e);
    }
  }

  private void copyEntries(List<MetadataEntry> entries) {
    for (MetadataEntry entry : entries) {
      if (!copiedKeys.contains(entry.getKey())) {
        // A conflict means that another node has copied it.
        Futures.await(metadata.writeUnlessChanged(List.of(entry)));
        copiedKeys.add(entry.getKey());
      }
    }
  }
}
