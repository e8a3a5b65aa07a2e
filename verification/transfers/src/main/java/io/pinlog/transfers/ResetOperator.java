package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.TaskKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ResetTask;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.SplitPhase;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Resets accounts, preferably those that have pending tasks, are closed or are being split. */
final class ResetOperator {
  /** The reason of a reset that discards every later signal. Any other discards one record. */
  static final String TO_POSITION_REASON = "to position";

  private static final int CANDIDATE_COUNT = 3;
  private static final int MAX_DISCARDED_RECORD_COUNT = 12;

  /** An undo of {@code Freeze} is absent, so the restored state rejects no later signal. */
  private static final List<String> UNDONE_SIGNALS =
      List.of("Transfer", "Lend", "Purchase", "Credit");

  /** Besides a missing or closed target, a suspended or faulty release can fail a reset. */
  private static final Set<ErrorCode> EXPECTED_FAILURES =
      EnumSet.of(
          ErrorCode.REJECTED,
          ErrorCode.UNKNOWN_VERSION,
          ErrorCode.DIGEST_MISMATCH,
          ErrorCode.LOGIC_FAILED);

  /** The documented conflicts of a reset. Any other is a violation. */
  private static final Pattern EXPECTED_CONFLICT =
      Pattern.compile(
          "expected a running workflow at position|the restored state cannot apply"
              + "|expected an action for each task|there is no earlier state"
              + "|follows the record to undo|found another operation|the two releases of the takeover");

  private final RunContext context;
  private final RequestExecutor executor;

  ResetOperator(RunContext context, RequestExecutor executor) {
    this.context = context;
    this.executor = executor;
  }

  void resetRandomAccount(RandomGenerator random) {
    if (context.accountIds.isEmpty()) {
      return;
    }
    try {
      List<GroupInfo> partitions = await(new ClusterClient(executor).listPartitions());
      for (int count = 1; count <= CANDIDATE_COUNT; count++) {
        Account account = readAccount(context.drawAccountId(random));
        boolean isSplitting = isSplitting(partitions, account);
        if (isSplitting
            || account.isClosed()
            || !account.pendingTransfers.isEmpty()
            || count == CANDIDATE_COUNT) {
          context.resetAccountIds.add(account.getId());
          resetAccount(drawRequest(random, account));
          if (isSplitting) {
            context.environment.countPath(TransferPath.RESET_DURING_SPLIT);
          }
          return;
        }
      }
    } catch (PinlogException e) {
      context.checkFailure(
          "a reset",
          e.getFailure(),
          EXPECTED_FAILURES.contains(e.getCode())
              || (e.getCode() == ErrorCode.CONFLICT
                  && EXPECTED_CONFLICT.matcher(e.getFailure().getMessage()).find()));
    }
  }

  /**
   * Re-arms the timers that a close has cancelled. Any other task, such as a loan in the shape of
   * another logic version, makes the reset fail.
   */
  private void resetAccount(ResetWorkflowRequest request) {
    WorkflowClient workflows = new WorkflowClient(executor);
    ResetWorkflowRequest.Builder decided = request.toBuilder().setIgnoreUnmatched(true);
    await(workflows.resetWorkflow(request.toBuilder().setDryRun(true).build()))
        .getRecord()
        .getReset()
        .getTasksList()
        .stream()
        .filter(task -> task.getDescription().contains("was cancelled"))
        .map(ResetTask::getId)
        .filter(id -> id.startsWith(TaskKind.TIMER.getIdPrefix()))
        .forEach(decided::addRun);
    await(workflows.resetWorkflow(decided.build()));
  }

  private Account readAccount(String accountId) {
    return new Account(
        StreamHead.newBuilder().setStreamId(accountId).build(),
        new StoreClient(executor).scanRecords(accountId, 0).toList(),
        context.releases);
  }

  private static boolean isSplitting(List<GroupInfo> partitions, Account account) {
    int slot = Slots.computeSlot(account.getId());
    return partitions.stream()
        .filter(partition -> Slots.containsSlot(partition.getSlots(), slot))
        .anyMatch(partition -> partition.getSplitPhase() != SplitPhase.SPLIT_NONE);
  }

  /**
   * The model has no reset that discards another. The request ID keeps a delayed request from doing
   * so: it is that of every reset which is based on the same earlier one.
   */
  private static ResetWorkflowRequest drawRequest(RandomGenerator random, Account account) {
    ResetWorkflowRequest.Builder request =
        ResetWorkflowRequest.newBuilder()
            .setStreamId(account.getId())
            .setRequestId("reset-after-" + account.lastResetPosition);
    int recordCount = account.steps.size();
    if (random.nextInt(3) == 0) {
      request
          .setReason(TO_POSITION_REASON)
          .setToPosition(
              random.nextLong(
                  Math.max(account.lastResetPosition, recordCount - MAX_DISCARDED_RECORD_COUNT),
                  recordCount));
    } else if (account.isClosed()) {
      request.setUndoClose(true);
    } else if (random.nextInt(4) == 0) {
      request.setUndoMigration(true);
    } else {
      request.setUndoSignal(RunContext.drawElement(random, UNDONE_SIGNALS));
    }
    return request.build();
  }
}
