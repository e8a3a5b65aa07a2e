package io.pinlog.backup;

import com.google.protobuf.ByteString;
import io.pinlog.api.BackupPieces;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupLayer;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.PartitionBackup;
import io.pinlog.api.v1.PartitionIndex;
import io.pinlog.objectstore.ObjectStore.ObjectInfo;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Refuses a backup with a missing or damaged file. Thread-safe; blocks. */
public record BackupVerifier(BackupLocation location) {
  /** Lists the files that the manifest itself names, which excludes the pieces. */
  static List<BackupFile> listFiles(BackupManifest manifest) {
    List<BackupFile> files = new ArrayList<>(manifest.getReleaseFilesList());
    files.add(manifest.getMetadataFile());
    for (PartitionBackup partition : manifest.getPartitionsList()) {
      files.addAll(partition.getRecordFilesList());
      files.addAll(
          partition.hasIndexFile()
              ? List.of(partition.getIndexFile())
              : List.of(partition.getStateFile(), partition.getCatalogFile()));
    }
    return files;
  }

  /** Includes what the backup shares with earlier ones. */
  public static long sumSizes(BackupManifest manifest) {
    return listFiles(manifest).stream().mapToLong(BackupFile::getSizeBytes).sum()
        + manifest.getPartitionsList().stream().mapToLong(PartitionBackup::getPieceBytes).sum();
  }

  /** Reads every file. */
  public void verifyBackup(BackupManifest manifest) throws IOException {
    checkFiles(listFiles(manifest), Instant.MIN);
    for (PartitionBackup partition : manifest.getPartitionsList()) {
      if (partition.hasIndexFile()) {
        checkPieces(LayerChains.listLayers(readIndex(partition)), Instant.MIN);
      }
    }
  }

  PartitionIndex readIndex(PartitionBackup partition) throws IOException {
    return PartitionIndex.parseFrom(location.readFile(partition.getIndexFile()));
  }

  void checkPieces(List<BackupLayer> layers, Instant intactTime) throws IOException {
    checkFiles(listPieceFiles(layers), intactTime);
  }

  static List<BackupFile> listPieceFiles(List<BackupLayer> layers) {
    return layers.stream()
        .flatMap(layer -> layer.getPiecesList().stream())
        .map(BackupPieces::describeFile)
        .toList();
  }

  /** Checks the size of every file, and reads those that were modified after {@code intactTime}. */
  void checkFiles(List<BackupFile> files, Instant intactTime) throws IOException {
    Map<String, ObjectInfo> objects = describeDirectories(files);
    List<BackupFile> modified = new ArrayList<>();
    for (BackupFile file : files) {
      ObjectInfo found = objects.get(file.getName());
      if (found == null || found.sizeBytes() != file.getSizeBytes()) {
        throw location.createDamageError(
            file,
            file.getSizeBytes() + " bytes",
            found == null ? "no file" : found.sizeBytes() + " bytes");
      } else if (found.modificationTime().isAfter(intactTime)) {
        modified.add(file);
      }
    }
    Parallel.runAll(modified, this::checkContent);
  }

  /** Returns the files that are absent or have another size, and reads none. */
  List<BackupFile> listMissingFiles(List<BackupFile> files) {
    Map<String, ObjectInfo> objects = describeDirectories(files);
    return files.stream()
        .filter(
            file -> {
              ObjectInfo found = objects.get(file.getName());
              return found == null || found.sizeBytes() != file.getSizeBytes();
            })
        .toList();
  }

  /** Returns the objects in the directories of {@code files}, by name. */
  private Map<String, ObjectInfo> describeDirectories(List<BackupFile> files) {
    Map<String, ObjectInfo> objects = new HashMap<>();
    Parallel.mapAll(
            files.stream().map(BackupVerifier::getDirectory).distinct().toList(),
            location::describeObjects)
        .forEach(listing -> listing.forEach(found -> objects.put(found.name(), found)));
    return objects;
  }

  private void checkContent(BackupFile file) throws IOException {
    MessageDigest digest = Hashes.createSha256();
    try (InputStream input = new DigestInputStream(location.openFile(file), digest)) {
      input.transferTo(OutputStream.nullOutputStream());
    }
    location.checkHash(file, Hashes.formatHex(ByteString.copyFrom(digest.digest())));
  }

  private static String getDirectory(BackupFile file) {
    String name = BackupLocation.checkName(file.getName());
    return name.substring(0, Math.max(0, name.indexOf('/')));
  }
}
