package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Hashes;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.MetadataCommand;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ReleaseClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The metadata at one time. A backup holds it, with the releases that it names. */
record MetadataCopy(List<MetadataEntry> entries) {
  /** Returns whether {@code later} differs at most in what a running import keeps rewriting. */
  boolean matchesCopy(MetadataCopy later) {
    return listStableEntries().equals(later.listStableEntries());
  }

  /** Adds the files to {@code manifest}, and writes those that {@code previous} lacks. */
  void writeFiles(
      PinlogClient client,
      BackupLocation location,
      List<BackupResponse> catalogs,
      BackupManifest previous,
      BackupManifest.Builder manifest)
      throws IOException {
    Set<ByteString> releases = listReleases(catalogs);
    manifest.clearReleaseFiles();
    for (BackupFile file : previous.getReleaseFilesList()) {
      if (releases.remove(file.getSha256())) {
        manifest.addReleaseFiles(file);
      }
    }
    manifest.addAllReleaseFiles(
        Parallel.mapAll(
            List.copyOf(releases),
            release ->
                location.writeContent(
                    "", await(new ReleaseClient(client).downloadRelease(release)), ".jar")));
    byte[] content = encodeEntries();
    manifest
        .setMetadataFile(
            Hashes.computeSha256(content).equals(previous.getMetadataFile().getSha256())
                ? previous.getMetadataFile()
                : location.writeContent("", content, ".metadata"))
        .clearTokenEntries()
        .addAllTokenEntries(
            entries.stream()
                .filter(ClusterReader::isTokenEntry)
                .filter(entry -> !StandbyTokens.isStandbyKey(entry.getKey()))
                .toList());
  }

  /** Older releases would fail on a token in the metadata file. */
  private byte[] encodeEntries() throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    CommandFiles.encodeCommands(
        content,
        output ->
            entries.stream()
                .filter(entry -> !ClusterReader.isTokenEntry(entry))
                .map(entry -> MetadataCommand.newBuilder().addEntries(entry))
                .map(command -> RestoreCommand.newBuilder().setWriteMetadata(command))
                .forEach(output));
    return content.toByteArray();
  }

  private Set<ByteString> listReleases(List<BackupResponse> catalogs) throws IOException {
    Set<ByteString> releases =
        catalogs.stream()
            .flatMap(response -> response.getCatalog().getApplicationsList().stream())
            .flatMap(application -> application.getDeploymentsList().stream())
            .flatMap(deployment -> Deployments.getReferencedReleases(deployment).stream())
            .collect(Collectors.toCollection(HashSet::new));
    for (MetadataEntry entry : entries) {
      if (entry.getKey().startsWith(Protocol.APPLICATION_STATE_KEY_PREFIX)) {
        releases.addAll(
            Deployments.getStoredReleases(ApplicationState.parseFrom(entry.getValue())));
      }
    }
    return releases;
  }

  private List<MetadataEntry> listStableEntries() {
    return entries.stream()
        .filter(entry -> !entry.getKey().startsWith(Protocol.IMPORT_PROGRESS_KEY_PREFIX))
        .filter(entry -> !entry.getKey().startsWith(Protocol.IMPORT_VERIFICATION_KEY_PREFIX))
        .toList();
  }
}
