package io.pinlog.cli.workflow;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Booleans;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.FilterOptions;
import io.pinlog.cli.StreamIdFile;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * A command that changes one workflow, those in a file, or those that match a filter. It keeps no
 * checkpoint: a workflow that it has changed is skipped when the command is repeated.
 */
abstract class BulkCommand extends ClientCommand {
  private static final int MAX_CONCURRENT_COUNT = 64;
  private static final int MAX_LISTED_COUNT = 20;
  private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * The result for one workflow.
   *
   * @param description empty if the workflow is skipped
   * @param needsReview the description is printed however many workflows there are
   */
  record Outcome(String description, boolean needsReview) {
    static final Outcome SKIPPED = new Outcome("", false);
  }

  record Entry(String streamId, String message) {}

  record Result(
      int selectedCount,
      int changedCount,
      int skippedCount,
      int failureCount,
      boolean dryRun,
      List<Entry> changes,
      List<Entry> failures,
      List<String> notes) {}

  private record Attempt(String streamId, Outcome outcome, @Nullable PinlogException error) {}

  @Parameters(
      paramLabel = "STREAM",
      arity = "0..1",
      description = "The workflow, as TYPE/KEY. For several, use --type or --ids-from instead.")
  private String streamId = "";

  @Option(names = "--ids-from", paramLabel = "FILE", description = StreamIdFile.OPTION_DESCRIPTION)
  private @Nullable Path idFile;

  @Spec private @Nullable CommandSpec command;

  @Mixin private WorkflowFilter filter = new WorkflowFilter();

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "A reason to store in the history.")
  String reason = "";

  @Option(names = "--dry-run", description = "Show what would change, but store nothing.")
  boolean dryRun;

  /** Changes the only selected workflow, and prints the result. */
  abstract void runForOne(PinlogClient client, String workflowId);

  /** Changes one of several workflows. It is called concurrently. */
  abstract Outcome changeWorkflow(PinlogClient client, String workflowId);

  /** Returns the verb of the summary, such as "Cancelled" or "Would cancel". */
  abstract String describeAction();

  /** Throws if an option has a meaning only for one workflow. */
  void checkBulkOptions() {}

  /** Returns the lines that precede the summary of several workflows. */
  List<String> listNotes() {
    return List.of();
  }

  @Override
  protected final void runCommand(PinlogClient client) throws IOException {
    FilterOptions.requireValues(requireNonNull(command));
    if (Booleans.countTrue(!streamId.isEmpty(), idFile != null, !filter.isEmpty()) != 1
        || (!filter.isEmpty() && !filter.hasType())) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected exactly one of STREAM, --ids-from, and --type with optional filters");
    }
    if (!streamId.isEmpty()) {
      runForOne(client, streamId);
    } else {
      checkBulkOptions();
      runForAll(
          client,
          idFile != null
              ? StreamIdFile.readStreamIds(client, idFile)
              : new StoreClient(client)
                  .scanStreams(filter.createRequest(client).build())
                  .filter(filter::matchesWorkflow)
                  .map(StreamHead::getStreamId)
                  .toList());
    }
  }

  private void runForAll(PinlogClient client, List<String> streamIds) {
    printProgress(
        "Selected %,d workflows. After an interruption, repeat the command to resume."
            .formatted(streamIds.size()));
    List<Entry> changes = new ArrayList<>();
    List<Entry> failures = new ArrayList<>();
    PinlogException lastError = null;
    int changedCount = 0;
    int skippedCount = 0;
    long progressNanos = System.nanoTime();
    Iterator<Attempt> attempts =
        streamIds.stream()
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_COUNT, id -> attemptChange(client, id, /* isRetry= */ false)))
            .iterator();
    while (attempts.hasNext()) {
      Attempt attempt = attempts.next();
      if (attempt.error() != null) {
        lastError = attempt.error();
        failures.add(
            new Entry(attempt.streamId(), lastError.getCode() + ": " + lastError.getMessage()));
      } else if (attempt.outcome().equals(Outcome.SKIPPED)) {
        skippedCount++;
      } else if (++changedCount <= MAX_LISTED_COUNT || attempt.outcome().needsReview()) {
        changes.add(new Entry(attempt.streamId(), attempt.outcome().description()));
      }
      if (System.nanoTime() - progressNanos >= PROGRESS_INTERVAL_NANOS) {
        progressNanos = System.nanoTime();
        printProgress(
            "%,d of %,d workflows, %,d skipped, %,d failures"
                .formatted(
                    changedCount + skippedCount + failures.size(),
                    streamIds.size(),
                    skippedCount,
                    failures.size()));
      }
    }
    printResult(
        new Result(
            streamIds.size(),
            changedCount,
            skippedCount,
            failures.size(),
            dryRun,
            changes,
            failures,
            listNotes()),
        formatEntries(changes)
            + (changedCount > changes.size()
                ? "... and %,d more\n".formatted(changedCount - changes.size())
                : "")
            + formatEntries(failures)
            + listNotes().stream().map(note -> note + "\n").collect(Collectors.joining())
            + "%s %,d of %,d workflows: %,d skipped, %,d failed."
                .formatted(
                    describeAction(),
                    changedCount,
                    streamIds.size(),
                    skippedCount,
                    failures.size()));
    if (lastError != null) {
      throw new PinlogException(
          lastError.getCode(),
          "%,d of %,d workflows failed".formatted(failures.size(), streamIds.size()));
    }
  }

  private Attempt attemptChange(PinlogClient client, String workflowId, boolean isRetry) {
    try {
      return new Attempt(workflowId, changeWorkflow(client, workflowId), null);
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.UNAVAILABLE) {
        // A failover makes one call inconclusive. In an outage, every other workflow would time out
        // too.
        if (isRetry) {
          throw e;
        }
        return attemptChange(client, workflowId, /* isRetry= */ true);
      }
      return new Attempt(workflowId, Outcome.SKIPPED, e);
    }
  }

  private static String formatEntries(List<Entry> entries) {
    return entries.stream()
        .map(entry -> entry.streamId() + ": " + entry.message() + "\n")
        .collect(Collectors.joining());
  }
}
