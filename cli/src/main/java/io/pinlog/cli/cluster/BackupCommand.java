package io.pinlog.cli.cluster;

import com.google.auto.service.AutoService;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.PartitionBackup;
import io.pinlog.backup.BackupDirectory;
import io.pinlog.backup.BackupRestorer;
import io.pinlog.backup.BackupWriter;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.client.PinlogClient;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pinlog backup}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "backup",
    description = "Back up a running cluster, and restore it into a new one.",
    subcommands = {
      BackupCommand.Create.class,
      BackupCommand.Verify.class,
      BackupCommand.Restore.class
    })
public final class BackupCommand implements TopLevelCommand {
  /** The counts include what the backup shares with earlier ones. */
  record Summary(
      int number,
      String backupId,
      String clusterId,
      long startTimeMs,
      int partitionCount,
      long recordCount,
      int releaseCount,
      long sizeBytes) {
    Summary(BackupManifest manifest) {
      this(
          manifest.getNumber(),
          manifest.getBackupId(),
          manifest.getClusterId(),
          manifest.getStartTimeMs(),
          manifest.getPartitionsCount(),
          manifest.getPartitionsList().stream().mapToLong(PartitionBackup::getRecordCount).sum(),
          manifest.getReleaseFilesCount(),
          BackupDirectory.listFiles(manifest).stream().mapToLong(BackupFile::getSizeBytes).sum());
    }

    String formatText(String action) {
      return String.format(
          Locale.ROOT,
          "%s backup %d of cluster %s, taken at %s: %,d records, %,d releases, %d partitions, %,d bytes.",
          action,
          number,
          clusterId,
          Instant.ofEpochMilli(startTimeMs),
          recordCount,
          releaseCount,
          partitionCount,
          sizeBytes);
    }
  }

  static final class Selection {
    @Parameters(paramLabel = "DIRECTORY", description = "Written by `pinlog backup create`.")
    private Path path = Path.of("");

    @Option(
        names = "--number",
        paramLabel = "N",
        description = "The backup's number. Default: the latest.")
    private int number;
  }

  @Command(
      name = "create",
      description =
          "Add a backup to a directory. It copies only the records and releases that the directory lacks.")
  static final class Create extends ClientCommand {
    @Parameters(paramLabel = "DIRECTORY", description = "Created if it does not exist.")
    private Path path = Path.of("");

    @Override
    protected void runCommand(PinlogClient client) throws IOException, InterruptedException {
      BackupDirectory directory = new BackupDirectory(path);
      try (FileChannel _ = directory.lockDirectory()) {
        Summary summary = new Summary(new BackupWriter(client, directory).writeBackup(loadToken()));
        printResult(summary, summary.formatText("Created"));
      }
    }
  }

  @Command(name = "verify", description = "Check every file of a backup. Needs no cluster.")
  static final class Verify implements Callable<Integer> {
    @Mixin private Selection selection = new Selection();

    @Override
    public Integer call() throws IOException {
      BackupDirectory directory = new BackupDirectory(selection.path);
      BackupManifest manifest = directory.readManifest(selection.number);
      directory.verifyFiles(manifest);
      System.out.println(new Summary(manifest).formatText("Verified"));
      return 0;
    }
  }

  @Command(
      name = "restore",
      description = "Restore a backup into an empty cluster. Repeat it to resume.")
  static final class Restore extends ClientCommand {
    @Mixin private Selection selection = new Selection();

    @Override
    protected void runCommand(PinlogClient client) throws IOException {
      BackupDirectory directory = new BackupDirectory(selection.path);
      BackupManifest manifest = directory.readManifest(selection.number);
      new BackupRestorer(client, directory, manifest).restoreBackup(this::printProgress);
      Summary summary = new Summary(manifest);
      printResult(summary, summary.formatText("Restored"));
    }
  }
}
