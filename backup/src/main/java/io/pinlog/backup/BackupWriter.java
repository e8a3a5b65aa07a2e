package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.PinlogClient;
import java.io.Closeable;
import java.io.IOException;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Adds backups to a location, in the format of the cluster's feature level.
 *
 * @param skipsVerification from feature level 4, trusts the earlier files that have their sizes and
 *     modification times, so that an increment reads only the new data
 */
public record BackupWriter(
    PinlogClient client, BackupLocation location, boolean skipsVerification) {
  public BackupWriter(PinlogClient client, BackupLocation location) {
    this(client, location, /* skipsVerification= */ false);
  }

  /**
   * A complete backup, and its traffic.
   *
   * @param readBytes what the nodes and this process have read, of their stores and the location
   * @param writtenBytes what they have written to the location
   */
  public record Result(BackupManifest manifest, long readBytes, long writtenBytes) {}

  /** {@code token} is the one with which the client authenticates, or "" without security. */
  public Result writeBackup(String token, Consumer<String> progress)
      throws IOException, InterruptedException {
    ClusterMap map = await(new ClusterClient(client).getClusterMap());
    try (Closeable _ = location.lockLocation()) {
      if (location.selectCuts().findLatestNumber() > 0) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            location + " has a continuous backup; add --continuous, or use another location");
      }
      BackupManifest previous = readPreviousManifest(map);
      BackupManifest.Builder manifest = startManifest(previous, map, token);
      if (manifest.getFeatureLevel() >= FeatureLevels.FOURTH_LEVEL) {
        new LayerWriter(
                client,
                location,
                previous,
                map.getClusterId(),
                skipsVerification ? LayerWriter.Mode.UNVERIFIED : LayerWriter.Mode.VERIFIED,
                progress)
            .writeBackup(manifest);
      } else {
        new ThirdLevelWriter(client, location, previous, manifest).writeBackup();
      }
      return new Result(manifest.build(), location.readBytes.get(), location.writtenBytes.get());
    } finally {
      location.setProbeName("");
    }
  }

  /** Returns the default instance if the location has no backup. */
  BackupManifest readPreviousManifest(ClusterMap map) throws IOException {
    int latestNumber = location.findLatestNumber();
    BackupManifest previous =
        latestNumber == 0
            ? BackupManifest.getDefaultInstance()
            : location.readManifest(latestNumber);
    if (latestNumber > 0 && !previous.getClusterId().equals(map.getClusterId())) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "%s has backups of cluster %s, not of cluster %s; use a new directory"
              .formatted(location, previous.getClusterId(), map.getClusterId()));
    }
    return previous;
  }

  BackupManifest.Builder startManifest(BackupManifest previous, ClusterMap map, String token) {
    BackupManifest.Builder manifest =
        BackupManifest.newBuilder()
            .setBackupId(UUID.randomUUID().toString())
            .setNumber(previous.getNumber() + 1)
            .setClusterId(map.getClusterId())
            .setStartTimeMs(System.currentTimeMillis())
            .setFeatureLevel(FeatureLevels.getActiveLevel(map));
    TokenRevocations.addTokens(client, token, manifest);
    return manifest;
  }
}
