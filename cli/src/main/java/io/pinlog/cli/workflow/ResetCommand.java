package io.pinlog.cli.workflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.ResetActions;
import io.pinlog.api.WorkflowRequests;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FindRecordRequest;
import io.pinlog.api.v1.FindRecordResponse;
import io.pinlog.api.v1.ResetAction;
import io.pinlog.api.v1.ResetSummary;
import io.pinlog.api.v1.ResetTask;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.ResetWorkflowResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.cli.TextTable;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.engine.reset.ResetPlanner;
import io.pinlog.server.http.RepairJson;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "reset",
    description =
        "Restore an earlier state of open, parked or closed workflows, by appending a record. It creates, re-arms or drops no task unless --run or --skip names it; --dry-run prints those flags.",
    footer =
        "Example: pinlog workflow reset --type claim --undo-signal Rejected --since 2030-01-31T14:00Z --dry-run")
final class ResetCommand extends BulkCommand {
  static final class TargetOptions {
    @Option(
        names = "--to",
        paramLabel = "POSITION",
        description = "Restore the state after this record. Later signals are discarded.")
    @Nullable Long position;

    @Option(
        names = "--undo-signal",
        paramLabel = "SIGNAL",
        description = "Discard the last signal of this type. Later signals are applied again.")
    @Nullable String signalType;

    @Option(
        names = "--undo-migration",
        description = "Discard the last migration. Later signals are applied again.")
    boolean migration;

    @Option(
        names = "--undo-close",
        description = "Discard the record that completed or cancelled the workflow.")
    boolean close;
  }

  @ArgGroup(multiplicity = "1")
  private TargetOptions target = new TargetOptions();

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "Undo every match from this time on, such as 2030-01-31T14:00Z, and no earlier one.")
  private @Nullable String sinceTime;

  @Option(
      names = "--exact",
      description =
          "Apply no later record again, not even the result of an effect that the restored state waits for.")
  private boolean exact;

  @Option(
      names = "--run",
      paramLabel = "TASK",
      split = ",",
      description =
          "Let this task of the restored state run: an ID from --dry-run, or timer:NAME, effect:HANDLER or signal:RECEIVER_TYPE. Repeatable.")
  private List<String> runSelectors = new ArrayList<>();

  @Option(
      names = "--skip",
      paramLabel = "TASK",
      split = ",",
      description = "Restore the state without this task. Repeatable.")
  private List<String> skipSelectors = new ArrayList<>();

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description =
          "A workflow is reset once per ID. Default: random, but derived from the target for several workflows.")
  private @Nullable String requestId;

  private final String randomRequestId = UUID.randomUUID().toString();

  /** A stored reset of one of these workflows is this command's own. */
  private final Set<String> startedWorkflowIds = ConcurrentHashMap.newKeySet();

  /** By the flags that a dry run lacks, the number of workflows that need them. */
  private final Map<String, Integer> workflowCountsByFlags = new ConcurrentSkipListMap<>();

  @Override
  void runForOne(PinlogClient client, String workflowId) {
    ResetWorkflowRequest request = createRequest(workflowId, randomRequestId);
    Future<ResetWorkflowResponse> reset = new WorkflowClient(client).resetWorkflow(request);
    ResetWorkflowResponse response =
        dryRun ? Futures.await(reset) : WorkflowOutput.awaitStep(reset, request.getRequestId());
    StreamRecord record = response.getRecord();
    TextTable table = new TextTable("State:", record.getPayload().getData().toStringUtf8());
    table.addRow(
        "Previous state:", WorkflowOutput.formatState(record.getReset().getPreviousState()));
    for (Decision decision : record.getDecisionsList()) {
      table.addRow(
          "Decision:",
          decision.getKind()
              + " "
              + decision.getName()
              + (decision.getKind() == DecisionKind.START_TIMER
                  ? ", due " + Instant.ofEpochMilli(decision.getDueTimeMs())
                  : ""));
    }
    for (ResetTask task : record.getReset().getTasksList()) {
      String flags =
          switch (task.getAction()) {
            case RESET_RUN -> "--run " + task.getId();
            case RESET_SKIP -> "--skip " + task.getId();
            case RESET_UNDECIDED, UNRECOGNIZED ->
                ResetActions.formatFlags(task, /* isBulk= */ false);
          };
      table.addRow(isUndecided(task) ? "Needs:" : "Named:", flags + ": " + task.getDescription());
    }
    if (record.getReset().getOmittedTaskCount() > 0) {
      table.addRow("Not listed:", record.getReset().getOmittedTaskCount() + " more tasks");
    }
    printResult(
        RepairJson.formatReset(response),
        "%s %s %s\n%s"
            .formatted(
                response.getDuplicate() ? "Already reset" : describeAction(),
                workflowId,
                describeReset(record),
                table));
  }

  @Override
  Outcome changeWorkflow(PinlogClient client, String workflowId) {
    ResetWorkflowRequest base = createRequest(workflowId, createBulkRequestId());
    String derivedId =
        DerivedRequestIds.selectRequestId(new StoreClient(client), workflowId, base.getRequestId());
    ResetWorkflowRequest request =
        base.toBuilder().setRequestId(derivedId).setIgnoreUnmatched(true).build();
    try {
      if (!startedWorkflowIds.contains(workflowId) && isAlreadyReset(client, request)) {
        return Outcome.SKIPPED;
      }
      startedWorkflowIds.add(workflowId);
      if (!dryRun) {
        // Otherwise each workflow with nothing to undo, or with an undecided task, would store a
        // refusal.
        ResetWorkflowRequest preview = request.toBuilder().setDryRun(true).build();
        checkDecided(Futures.await(new WorkflowClient(client).resetWorkflow(preview)).getRecord());
      }
      return describeOutcome(
          Futures.await(new WorkflowClient(client).resetWorkflow(request)).getRecord());
    } catch (PinlogException e) {
      if (e.getFailure().getReason().equals(WorkflowRequests.NOTHING_TO_UNDO)) {
        return Outcome.SKIPPED;
      }
      throw e;
    }
  }

  @Override
  void checkBulkOptions() {
    for (String selector : ResetActions.listSelectors(createRequest("", ""))) {
      if (ResetActions.isPositional(selector)) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "--run and --skip for several workflows: expected timer:NAME, effect:HANDLER or signal:RECEIVER_TYPE, found %s, whose position differs between workflows"
                .formatted(selector));
      }
    }
  }

  @Override
  List<String> listNotes() {
    return workflowCountsByFlags.entrySet().stream()
        .map(entry -> "Needs %s for %,d workflows".formatted(entry.getKey(), entry.getValue()))
        .toList();
  }

  /**
   * Depends only on the target, so that a repeated command, also with more of {@code --run} and
   * {@code --skip}, finds what its first run has done.
   */
  private String createBulkRequestId() {
    if (target.position != null) {
      return "reset-to-" + target.position;
    }
    String operation = WorkflowRequests.describeReset(createRequest("", ""));
    return "reset-" + Hashes.formatHex(Hashes.computeSha256(operation.getBytes(UTF_8)));
  }

  /**
   * Returns whether an earlier command has stored {@code request}. Without {@code --request-id}, it
   * throws {@code CONFLICT} if this command could as well mean another reset.
   */
  private boolean isAlreadyReset(PinlogClient client, ResetWorkflowRequest request) {
    StoreClient store = new StoreClient(client);
    WorkflowClient workflows = new WorkflowClient(client);
    FindRecordRequest lookup =
        FindRecordRequest.newBuilder()
            .setStreamId(request.getStreamId())
            .setRequestId(request.getRequestId())
            .build();
    FindRecordResponse found = Futures.await(store.findRecord(lookup));
    if (!found.hasRecord()) {
      return false;
    }
    // Fails if the ID belongs to another operation.
    long position = Futures.await(workflows.resetWorkflow(request)).getRecord().getPosition();
    if (requestId != null || found.getNextPosition() == position + 1) {
      return true;
    }
    if (!request.hasToPosition()) {
      // Fails with NOTHING_TO_UNDO unless there is a new match.
      Futures.await(
          workflows.resetWorkflow(
              request.toBuilder().setRequestId(randomRequestId).setDryRun(true).build()));
    }
    // The restored tasks' outcomes belong to the first reset, if the arguments identify it.
    if ((request.hasToPosition() || request.hasSinceTimeMs())
        && store
            .scanRecords(request.getStreamId(), position + 1)
            .noneMatch(record -> record.getTaskId().isEmpty())) {
      return true;
    }
    throw new PinlogException(
        ErrorCode.CONFLICT,
        "The same command has reset the workflow at position %d, and it has changed since; to reset it again, pass a new --request-id"
            .formatted(position));
  }

  /** The summary lists the undecided tasks first. */
  private void checkDecided(StreamRecord preview) {
    String needs = describeNeeds(preview);
    if (!needs.isEmpty()) {
      throw new PinlogException(
          Failure.newBuilder()
              .setCode(ErrorCode.CONFLICT)
              .setReason(ResetActions.UNDECIDED_REASON)
              .setMessage(
                  "Expected an action for each task that the reset creates, re-arms or drops"
                      + needs)
              .build());
    }
  }

  private static boolean isUndecided(ResetTask task) {
    return task.getAction() == ResetAction.RESET_UNDECIDED;
  }

  /** Counts and returns the flags that {@code record} lacks. */
  private String describeNeeds(StreamRecord record) {
    Map<String, String> descriptionsByFlags = new LinkedHashMap<>();
    for (ResetTask task : record.getReset().getTasksList()) {
      if (isUndecided(task)) {
        descriptionsByFlags.putIfAbsent(
            ResetActions.formatFlags(task, /* isBulk= */ true), task.getDescription());
      }
    }
    StringBuilder description = new StringBuilder();
    descriptionsByFlags.forEach(
        (flags, taskDescription) -> {
          workflowCountsByFlags.merge(flags, 1, Integer::sum);
          description.append("; needs %s (%s)".formatted(flags, taskDescription));
        });
    return description.toString();
  }

  private Outcome describeOutcome(StreamRecord record) {
    return new Outcome(
        "%s%s; state %.200s"
            .formatted(
                describeReset(record),
                describeNeeds(record),
                record.getPayload().getData().toStringUtf8()),
        record.getReset().getRejectedPositionsCount()
                + record.getReset().getIrreversibleTaskIdsCount()
            > 0);
  }

  @Override
  String describeAction() {
    return dryRun ? "Would reset" : "Reset";
  }

  private ResetWorkflowRequest createRequest(String workflowId, String defaultRequestId) {
    var request =
        ResetWorkflowRequest.newBuilder()
            .setStreamId(workflowId)
            .setRequestId(Objects.requireNonNullElse(requestId, defaultRequestId))
            .setExact(exact)
            .addAllRun(runSelectors)
            .addAllSkip(skipSelectors)
            .setReason(reason)
            .setDryRun(dryRun);
    if (target.position != null) {
      request.setToPosition(target.position);
    } else if (target.signalType != null) {
      request.setUndoSignal(target.signalType);
    } else if (target.migration) {
      request.setUndoMigration(true);
    } else {
      request.setUndoClose(target.close);
    }
    if (sinceTime != null) {
      request.setSinceTimeMs(parseTimeMs(sinceTime));
    }
    return request.build();
  }

  /** Also accepts a time as the console shows it. */
  private static long parseTimeMs(String text) {
    try {
      return OffsetDateTime.parse(text.strip().replaceFirst("(?i) ?UTC$", "Z").replace(' ', 'T'))
          .toInstant()
          .toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "--since: expected a time with an offset, such as 2030-01-31T14:00Z, found " + text,
          e);
    }
  }

  private static String describeReset(StreamRecord record) {
    ResetSummary reset = record.getReset();
    return "to position %d, at position %d: %s on logic version %d; later records applied again: %d"
            .formatted(
                reset.getTargetPosition(),
                record.getPosition(),
                RepairJson.formatStatusAfter(record),
                record.getPin().getLogicVersion(),
                reset.getReappliedCount())
        + (reset.getRejectedPositionsCount() == 0
            ? ""
            : "; the restored state rejects the signals at positions "
                + formatList(
                    reset.getRejectedPositionsList(), reset.getOmittedRejectedCount(), reset))
        + (reset.getIrreversibleTaskIdsCount() == 0
            ? ""
            : "; already finished, and not undone: "
                + formatList(
                    reset.getIrreversibleTaskIdsList(), reset.getOmittedIrreversibleCount(), reset)
                + (reset.getIrreversibleTaskIdsList().stream()
                        .anyMatch(id -> id.startsWith("signal:"))
                    ? " (a finished signal was delivered or refused; its record says which)"
                    : ""));
  }

  /** A record from before feature level 3 has no operation, and does not count omitted entries. */
  private static String formatList(List<?> entries, long omittedCount, ResetSummary reset) {
    if (omittedCount > 0) {
      return entries + " and " + omittedCount + " more";
    }
    return reset.getOperation().isEmpty() && entries.size() >= ResetPlanner.MAX_LISTED_COUNT
        ? entries + " and possibly more"
        : entries.toString();
  }
}
