package io.pinlog.cli.cluster;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.auto.service.AutoService;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.PartitionBackup;
import io.pinlog.backup.BackupLocation;
import io.pinlog.backup.BackupRestorer;
import io.pinlog.backup.BackupVerifier;
import io.pinlog.backup.BackupWriter;
import io.pinlog.backup.CutShipper;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.client.PinlogClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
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
  /** Also matches a mistyped URL, which must not become a directory on this machine. */
  private static final Pattern URL_START =
      Pattern.compile("(?i)\\s*([a-z][a-z0-9+.-]*:/|s3:|s3//|file:)");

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
          BackupVerifier.sumSizes(manifest));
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

  /** The traffic of one {@code create}, in the nodes and in the command. */
  record CreationJson(@JsonUnwrapped Summary summary, long readBytes, long writtenBytes) {}

  static BackupLocation openLocation(String text) {
    return URL_START.matcher(text).lookingAt()
        ? new BackupLocation(text, System.getenv())
        : new BackupLocation(Path.of(text));
  }

  static final class Selection {
    @Parameters(paramLabel = "LOCATION", description = "As in `pinlog backup create`.")
    private String location = "";

    @Option(
        names = "--number",
        paramLabel = "N",
        description = "The backup's number. Default: the latest.")
    private int number;
  }

  @Command(
      name = "create",
      description =
          "Add a backup to a location. It copies only what changed since the previous one. Repeat it to resume.")
  static final class Create extends ClientCommand {
    @Parameters(
        paramLabel = "LOCATION",
        description = "s3://BUCKET/PREFIX, or a directory, which is created if it does not exist.")
    private String location = "";

    @Option(
        names = "--continuous",
        description =
            "Keep running, and add a cut every second for a standby to follow. Ends when that standby is promoted.")
    private boolean isContinuous;

    // Makes an increment's cost follow its own size. It is off because the new backup can then be
    // unrestorable; turn it on if `backup verify` runs regularly (journal/backup-layers.md).
    @Option(
        names = "--skip-verification",
        description =
            "Do not read the earlier files that the new backup needs. Only `pinlog backup verify` then finds silent corruption.")
    private boolean skipsVerification;

    @Override
    protected void runCommand(PinlogClient client) throws IOException, InterruptedException {
      if (isContinuous) {
        Summary summary =
            new Summary(
                new CutShipper(client, openLocation(location), loadToken(), this::printProgress)
                    .shipUntilFenced());
        printResult(summary, summary.formatText("The cluster is fenced. Created the final"));
        return;
      }
      BackupWriter.Result result =
          new BackupWriter(client, openLocation(location), skipsVerification)
              .writeBackup(loadToken(), this::printProgress);
      Summary summary = new Summary(result.manifest());
      printResult(
          new CreationJson(summary, result.readBytes(), result.writtenBytes()),
          summary.formatText("Created"));
    }
  }

  @Command(name = "verify", description = "Check every file of a backup. Needs no cluster.")
  static final class Verify implements Callable<Integer> {
    @Mixin private Selection selection = new Selection();

    @Override
    public Integer call() throws IOException {
      BackupLocation location = openLocation(selection.location).selectManifests();
      BackupManifest manifest = location.readManifest(selection.number);
      new BackupVerifier(location).verifyBackup(manifest);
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
      BackupLocation location = openLocation(selection.location).selectManifests();
      BackupManifest manifest =
          location.readManifestForRestore(selection.number, this::printProgress);
      new BackupRestorer(client, location, manifest).restoreBackup(this::printProgress);
      Summary summary = new Summary(manifest);
      printResult(summary, summary.formatText("Restored"));
    }
  }
}
