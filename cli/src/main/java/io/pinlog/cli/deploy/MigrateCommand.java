package io.pinlog.cli.deploy;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.MigrationJob;
import io.pinlog.cli.FilterOptions;
import io.pinlog.cli.StreamIdFile;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.http.ApiJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code pinlog workflow migrate}. */
@Command(
    name = "migrate",
    description = "Move open workflows to another logic version. Repeat it to resume.")
public final class MigrateCommand extends ProgressCommand {
  private static final Pattern VERSION_RANGE = Pattern.compile("(\\d{1,9})(?:\\.\\.(\\d{1,9}))?");

  private static final int MAX_ID_COUNT = 100_000;

  record Result(
      long migratedCount,
      long failureCount,
      boolean dryRun,
      JsonNode failures,
      JsonNode fieldChanges,
      List<String> missingFlags) {}

  @Parameters(paramLabel = "TYPE", description = "The stream type.")
  private String streamType = "";

  @Option(
      names = "--from",
      required = true,
      paramLabel = "VERSION[..VERSION]",
      description = "The source version, or an inclusive range.")
  private String sourceVersions = "";

  @Option(
      names = "--to",
      required = true,
      paramLabel = "VERSION",
      description = "The target version, which declares the migration.")
  private int targetVersion;

  @Option(
      names = {"--accept-change", "--drop-field"},
      split = ",",
      paramLabel = "FIELD",
      description =
          "Let the migration change or remove this field of the old state, such as items.note.")
  private List<String> acceptedFields = new ArrayList<>();

  @Option(
      names = "--move",
      split = ",",
      paramLabel = "OLD=NEW",
      description = "Require that the value of field OLD is now in field NEW, such as items=lines.")
  private List<String> moves = new ArrayList<>();

  @Option(
      names = "--accept-state-of",
      split = ",",
      paramLabel = "RELEASE",
      description =
          "Let the migration read the state that this withdrawn release computes for a diverged workflow.")
  private List<String> acceptedSourceReleases = new ArrayList<>();

  @Option(names = "--ids-from", paramLabel = "FILE", description = StreamIdFile.OPTION_DESCRIPTION)
  private @Nullable Path idFile;

  @Option(
      names = "--prefix",
      paramLabel = "TYPE/KEY",
      description = "Only the IDs that start with this text.")
  private String prefix = "";

  @Option(names = "--parked", description = "Only parked workflows.")
  private boolean parked;

  @Option(
      names = "--failing",
      description = "Only workflows with a pending effect or signal that has failed.")
  private boolean failing;

  @Option(names = "--dry-run", description = "Show what the migration changes, but store nothing.")
  private boolean dryRun;

  @Spec private @Nullable CommandSpec command;

  @Override
  protected void runCommand(PinlogClient client) throws IOException {
    FilterOptions.requireValues(requireNonNull(command));
    Matcher range = VERSION_RANGE.matcher(sourceVersions);
    if (!range.matches()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "--from: expected a version or a range such as 200..640, found " + sourceVersions);
    }
    MigrationJob job =
        MigrationJob.newBuilder()
            .setStreamType(streamType)
            .setMinSourceVersion(Integer.parseInt(range.group(1)))
            .setMaxSourceVersion(
                Integer.parseInt(Objects.requireNonNullElse(range.group(2), range.group(1))))
            .setTargetVersion(targetVersion)
            .addAllAcceptedFields(acceptedFields)
            .addAllAcceptedSourceReleases(acceptedSourceReleases)
            .putAllMovedFields(parseMoves())
            .addAllStreamIds(idFile == null ? List.of() : readStreamIds(client, idFile))
            .setStreamIdPrefix(prefix)
            .setParkedOnly(parked)
            .setFailingOnly(failing)
            .setDryRun(dryRun)
            .build();
    JobProgress result =
        await(
            new DeployClient(client)
                .migrateStreams(job, progress -> printJobProgress("Migrating", progress)));
    long migratedCount = result.getStreamCount() - result.getFailureCount();
    List<FieldChange> unnamed = FieldChanges.listUnnamed(result.getFieldChangesList());
    List<String> missingFlags =
        unnamed.isEmpty() ? List.of() : List.of("--accept-change", FieldChanges.joinPaths(unnamed));
    printResult(
        new Result(
            migratedCount,
            result.getFailureCount(),
            dryRun,
            ApiJson.formatMessage(result).path("failures"),
            ApiJson.formatMessage(result).path("fieldChanges"),
            missingFlags),
        "%s %,d %s streams to version %d."
                .formatted(
                    dryRun ? "Would migrate" : "Migrated", migratedCount, streamType, targetVersion)
            + result.getFieldChangesList().stream()
                .map(change -> "\n  " + RolloutText.formatFieldChange("State", change))
                .collect(Collectors.joining())
            + (missingFlags.isEmpty()
                ? ""
                : "\nIf these changes are intended, add: %s\nFor a renamed field, pass --move OLD=NEW instead, which checks that it keeps its value."
                    .formatted(String.join(" ", missingFlags))));
    if (job.getStreamIdsCount() > result.getStreamCount()) {
      printProgress(
          "%,d of the listed workflows do not exist, are closed, or do not match --from and the filters."
              .formatted(job.getStreamIdsCount() - result.getStreamCount()));
    }
    requireNoFailures(result);
  }

  private Map<String, String> parseMoves() {
    Map<String, String> newPaths = new HashMap<>();
    for (String move : moves) {
      List<String> paths = Stream.of(move.split("=", -1)).map(String::strip).toList();
      if (paths.size() != 2 || newPaths.put(paths.getFirst(), paths.getLast()) != null) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "--move: expected OLD=NEW, once for each field OLD, found " + move);
      }
    }
    return newPaths;
  }

  private List<String> readStreamIds(PinlogClient client, Path file) throws IOException {
    List<String> streamIds = StreamIdFile.readStreamIds(client, file);
    if (streamIds.size() > MAX_ID_COUNT) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s: expected at most %,d IDs, found %,d"
              .formatted(file, MAX_ID_COUNT, streamIds.size()));
    }
    for (String streamId : streamIds) {
      if (!StreamIds.getType(streamId).equals(streamType)) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "%s: expected workflows of type %s, found %s".formatted(file, streamType, streamId));
      }
    }
    return streamIds;
  }
}
