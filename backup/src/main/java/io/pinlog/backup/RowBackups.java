package io.pinlog.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RowFragments;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ReadRowsQuery;
import io.pinlog.api.v1.RestoreBatch;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.RowsBackup;
import io.pinlog.api.v1.RowsResponse;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.api.v1.WriteRowsCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Copies one partition's keyed rows, each projection's with the checkpoint that describes them.
 * That must precede the choice of the cut, so that no cursor is ahead of the copied records.
 *
 * <p>Every page comes with the checkpoint, and a copy is kept only if all have the same. The worker
 * pauses the projection meanwhile; only the backup's progress depends on that.
 */
record RowBackups(ClusterReader reader, BackupDirectory directory, GroupInfo partition) {
  private static final int MAX_ATTEMPT_COUNT = 20;

  /** Renewed before each page, so a projection resumes soon after this process dies. */
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(10);

  /** The projection has advanced between two pages. */
  private static final class CheckpointChangedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Keeps the files of {@code earlier} whose projections have not advanced since. */
  List<RowsBackup> writeRows(StoredCatalog catalog, List<RowsBackup> earlier, String filePrefix)
      throws IOException {
    List<RowsBackup> backups = new ArrayList<>();
    for (ApplicationOwnership application : catalog.getApplicationsList()) {
      for (ProjectionManifest projection :
          application.getDeploymentsList().getLast().getProjectionsList()) {
        WriteRowsCommand header =
            WriteRowsCommand.newBuilder()
                .setApplication(application.getApplication())
                .setProjection(projection.getName())
                .build();
        writeProjection(header, earlier, filePrefix).ifPresent(backups::add);
      }
    }
    return backups;
  }

  private Optional<RowsBackup> writeProjection(
      WriteRowsCommand header, List<RowsBackup> earlier, String filePrefix) throws IOException {
    String name = header.getProjection();
    ByteString checkpoint = readCheckpoint(name);
    Optional<RowsBackup> unchanged =
        earlier.stream()
            .filter(rows -> rows.getProjection().equals(name))
            .filter(rows -> rows.getCheckpointHash().equals(hashCheckpoint(checkpoint)))
            .findAny();
    if (checkpoint.isEmpty() || unchanged.isPresent()) {
      return unchanged;
    }
    // Names of projections differ in case, which those of files may not.
    String fileName =
        filePrefix + Hashes.formatHex(Hashes.computeSha256(name.getBytes(UTF_8)).substring(0, 8));
    try {
      for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
        reader.pauseProjection(partition, name, PAUSE_DURATION);
        WriteRowsCommand command = header.toBuilder().setCheckpoint(readCheckpoint(name)).build();
        ProjectionCheckpoint builds = ProjectionCheckpoint.parseFrom(command.getCheckpoint());
        try {
          BackupFile file =
              directory.writeCommands(fileName, output -> copyBuilds(command, builds, output));
          return Optional.of(
              RowsBackup.newBuilder()
                  .setProjection(name)
                  .setCheckpointHash(hashCheckpoint(command.getCheckpoint()))
                  .setFile(file)
                  .build());
        } catch (CheckpointChangedException _) {
          // A page was being committed when the pause began, or another worker has taken over.
        }
      }
    } finally {
      reader.pauseProjection(partition, name, Duration.ZERO);
    }
    throw new PinlogException(
        ErrorCode.UNAVAILABLE,
        "Projection %s advanced in partition %d during each of %d attempts to copy its rows; repeat the backup"
            .formatted(name, partition.getGroupId(), MAX_ATTEMPT_COUNT));
  }

  private void copyBuilds(
      WriteRowsCommand header,
      ProjectionCheckpoint builds,
      Consumer<RestoreCommand.Builder> output) {
    Consumer<WriteRowsCommand.Builder> writer =
        rows ->
            output.accept(
                RestoreCommand.newBuilder().setLoad(RestoreBatch.newBuilder().setRows(rows)));
    writer.accept(header.toBuilder());
    for (ProjectionBuild build : List.of(builds.getLive(), builds.getPending())) {
      ReadRowsQuery.Builder query =
          ReadRowsQuery.newBuilder()
              .setProjection(header.getProjection())
              .setRows(RowFragments.getRowSet(build));
      for (boolean hasMore = build.hasCursor(); hasMore; ) {
        RowsResponse page = reader.readRows(partition, query);
        if (!page.getCheckpoint().equals(header.getCheckpoint())) {
          throw new CheckpointChangedException();
        }
        writer.accept(
            header.toBuilder().setRows(query.getRows()).addAllFragments(page.getFragmentsList()));
        hasMore = page.hasNext();
        query.setStart(page.getNext());
        if (hasMore) {
          reader.pauseProjection(partition, header.getProjection(), PAUSE_DURATION);
        }
      }
    }
  }

  private ByteString readCheckpoint(String projection) {
    return reader
        .readRows(partition, ReadRowsQuery.newBuilder().setProjection(projection))
        .getCheckpoint();
  }

  private static ByteString hashCheckpoint(ByteString checkpoint) {
    return Hashes.computeSha256(checkpoint.toByteArray());
  }
}
