package io.pinlog.transfers;

import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.PinlogException;
import io.pinlog.api.TaskTable;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** The model of one invoice's history, which predicts the result or the refusal of any reset. */
final class Invoice {
  static final String PAYMENT = "effect:pay";
  static final String TIMER = "timer:due";
  static final String OVERDUE_TIMER = "timer:due:overdue";

  final List<StreamRecord> records;

  private final String invoiceId;
  private final TransferEnvironment environment;

  /** The state after each record. */
  private final List<InvoiceState> states = new ArrayList<>();

  /** The pending tasks after each record. */
  private final List<List<Task>> taskLists = new ArrayList<>();

  private final TaskTable storedTasks = new TaskTable();
  private final Set<String> decidedIds = new HashSet<>();

  /** The payments whose timer an operator has re-armed, and which has not fired since. */
  private final Set<String> rearmedIds = new HashSet<>();

  private StreamStatus status = StreamStatus.STREAM_OPEN;

  /** Compares each record with the model. */
  Invoice(String invoiceId, List<StreamRecord> records, TransferEnvironment environment) {
    this.invoiceId = invoiceId;
    this.records = records;
    this.environment = environment;
    records.forEach(this::checkRecord);
  }

  /** Stores the request in its own reason, from which the model reads it. */
  static ResetWorkflowRequest addReason(ResetWorkflowRequest request) {
    ResetWorkflowRequest options = request.toBuilder().clearStreamId().clearRequestId().build();
    return request.toBuilder().setReason(HexFormat.of().formatHex(options.toByteArray())).build();
  }

  InvoiceState getState() {
    return states.isEmpty() ? new InvoiceState() : states.getLast();
  }

  /**
   * Returns whether {@code request} must fail with {@code code} after {@code recordCount} records.
   */
  boolean isRefused(ResetWorkflowRequest request, int recordCount, ErrorCode code) {
    try {
      restoreState(request, recordCount);
      return false;
    } catch (PinlogException e) {
      return e.getCode() == code;
    }
  }

  private void checkRecord(StreamRecord record) {
    String location = invoiceId + " at position " + record.getPosition();
    boolean isReset = record.getKind() == RecordKind.RESET;
    checkRepetitions(record, location);
    InvoiceState state = isReset ? checkReset(record, location) : checkInput(record, location);
    states.add(state);
    Tasks.deriveChanges(invoiceId, record, storedTasks);
    status = Tasks.deriveStatus(status, record);
    List<Task> tasks = storedTasks.listTasks();
    taskLists.add(tasks);
    environment.checkEqual(
        isReset ? TransferInvariant.RESET_MATCHES_THE_MODEL : TransferInvariant.PAYMENT_ENDS_ONCE,
        location,
        List.of(
            List.copyOf(state.pendingTimesMs.keySet()),
            state.timer.stream().toList(),
            state.closed),
        List.of(
            tasks.stream()
                .filter(task -> !TaskTable.isTimer(task))
                .map(Invoice::parsePaymentId)
                .sorted()
                .toList(),
            tasks.stream()
                .filter(TaskTable::isTimer)
                .map(task -> new InvoiceState.Timer(parsePaymentId(task), task.getDueTimeMs()))
                .toList(),
            status != StreamStatus.STREAM_OPEN));
  }

  /** Uses only the stored decisions and requests, and not the model of a reset. */
  private void checkRepetitions(StreamRecord record, String location) {
    List<String> runSelectors = record.hasReset() ? parseRequest(record).getRunList() : List.of();
    for (Task task : TaskTable.listCreatedTasks(invoiceId, List.of(record))) {
      String id = parsePaymentId(task);
      if (!TaskTable.isTimer(task)) {
        boolean isNamed =
            record.hasReset() ? runSelectors.contains(PAYMENT) : rearmedIds.remove(id);
        boolean isFirst = decidedIds.add(id);
        environment.checkCondition(
            TransferInvariant.RESET_REPEATS_ONLY_NAMED_TASKS,
            isFirst || isNamed,
            () -> location + " decides payment " + id + " again");
        if (!isFirst) {
          environment.countPath(TransferPath.RESET_REPEATED_A_NAMED_TASK);
        }
      } else if (runSelectors.contains(TIMER)) {
        rearmedIds.add(id);
      }
    }
  }

  private InvoiceState checkInput(StreamRecord record, String location) {
    if (record.getKind() != RecordKind.SIGNAL) {
      environment.checkEqual(
          TransferInvariant.PAYMENT_ENDS_ONCE,
          location,
          Optional.ofNullable(storedTasks.findTask(record.getTaskId()))
              .filter(task -> !TaskTable.isTimer(task) || task.getDueTimeMs() <= record.getTimeMs())
              .map(Invoice::parsePaymentId),
          Optional.of(InvoiceState.parseId(record.getPayload())));
    }
    InvoiceState state = getState().copyState();
    state.applyInput(record);
    return state;
  }

  private InvoiceState checkReset(StreamRecord record, String location) {
    ResetWorkflowRequest request = parseRequest(record);
    int position = (int) record.getPosition();
    InvoiceState state;
    try {
      state = restoreState(request, position);
    } catch (PinlogException e) {
      environment.checkCondition(
          TransferInvariant.RESET_MATCHES_THE_MODEL,
          false,
          () -> location + ": expected a refusal, because " + e.getMessage());
      return getState();
    }
    environment.checkEqual(
        TransferInvariant.RESET_MATCHES_THE_MODEL,
        location,
        state.encodeState(),
        Entry.parseJson(record.getPayload().getData()));
    if (request.getExact()) {
      environment.countPath(TransferPath.RESET_WAS_EXACT);
    }
    if (findUndonePositions(request, position).size() > 1) {
      environment.countPath(TransferPath.RESET_UNDID_SEVERAL_SIGNALS);
    }
    if (records.subList((int) record.getReset().getTargetPosition() + 1, position).stream()
        .anyMatch(StreamRecord::hasReset)) {
      environment.countPath(TransferPath.RESET_CROSSED_A_RESET);
    }
    if (!getState().pendingTimesMs.keySet().containsAll(state.pendingTimesMs.keySet())) {
      environment.countPath(TransferPath.RESET_DECIDED_A_PAYMENT);
    }
    return state;
  }

  /** Throws the refusal that {@code request} must get after {@code recordCount} records, if any. */
  private InvoiceState restoreState(ResetWorkflowRequest request, int recordCount) {
    NavigableSet<Integer> undonePositions = findUndonePositions(request, recordCount);
    if (!request.hasToPosition() && undonePositions.isEmpty()) {
      throw new PinlogException(ErrorCode.REJECTED, "no record matches");
    }
    int targetPosition =
        request.hasToPosition() ? (int) request.getToPosition() : undonePositions.first() - 1;
    InvoiceState state = states.get(targetPosition).copyState();
    if (state.closed) {
      throw new PinlogException(ErrorCode.CONFLICT, "the invoice is closed at the target");
    }
    // The stored tasks that are also the restored state's.
    List<Task> sharedTasks = new ArrayList<>(taskLists.get(targetPosition));
    for (int position = targetPosition + 1; position < recordCount; position++) {
      StreamRecord record = records.get(position);
      boolean isReapplied =
          !request.getExact()
              && (record.getKind() == RecordKind.SIGNAL
                  ? !request.hasToPosition() && !undonePositions.contains(position)
                  : sharedTasks.stream().map(Task::getTaskId).anyMatch(record.getTaskId()::equals));
      if (isReapplied) {
        Optional<InvoiceState.Timer> timer = state.timer;
        state.applyInput(record);
        if (timer.filter(ended -> ended.dueTimeMs() <= record.getTimeMs()).isPresent()
            && !timer.equals(state.timer)
            && sharedTasks.stream().noneMatch(TaskTable::isTimer)
            && isRun(request, OVERDUE_TIMER, TIMER)) {
          throw new PinlogException(ErrorCode.CONFLICT, "an overdue timer can only be skipped");
        }
      }
      sharedTasks.retainAll(taskLists.get(position));
      if (isReapplied || record.hasReset()) {
        for (Task task : TaskTable.listCreatedTasks(invoiceId, List.of(record))) {
          if (isAwaited(state, task) && !hasPayment(sharedTasks, task)) {
            sharedTasks.add(task);
          }
        }
      }
    }
    List<String> sharedIds =
        sharedTasks.stream()
            .filter(task -> !TaskTable.isTimer(task))
            .map(Invoice::parsePaymentId)
            .toList();
    state
        .pendingTimesMs
        .keySet()
        .removeIf(id -> !sharedIds.contains(id) && !isRun(request, PAYMENT));
    state.timer =
        state.timer.filter(
            _ -> sharedTasks.stream().anyMatch(TaskTable::isTimer) || isRun(request, TIMER));
    return state;
  }

  private static boolean isAwaited(InvoiceState state, Task task) {
    String id = parsePaymentId(task);
    return TaskTable.isTimer(task)
        ? state.timer.equals(Optional.of(new InvoiceState.Timer(id, task.getDueTimeMs())))
        : state.pendingTimesMs.getOrDefault(id, -1L) == task.getDueTimeMs();
  }

  private static boolean hasPayment(List<Task> tasks, Task task) {
    return tasks.stream().map(Task::getDecision).anyMatch(task.getDecision()::equals);
  }

  /** Returns the action of the first of {@code selectors} that has one, or throws the refusal. */
  private static boolean isRun(ResetWorkflowRequest request, String... selectors) {
    for (String selector : selectors) {
      if (request.getRunList().contains(selector) || request.getSkipList().contains(selector)) {
        return request.getRunList().contains(selector);
      }
    }
    throw new PinlogException(ErrorCode.CONFLICT, selectors[0] + " lacks an action");
  }

  private NavigableSet<Integer> findUndonePositions(ResetWorkflowRequest request, int recordCount) {
    String type = request.getUndoClose() ? "Close" : request.getUndoSignal();
    NavigableSet<Integer> positions = new TreeSet<>();
    for (int position = recordCount - 1;
        position > 0 && !records.get(position).hasReset();
        position--) {
      StreamRecord record = records.get(position);
      if (record.getPayload().getType().equals(type)
          && (request.hasSinceTimeMs()
              ? record.getTimeMs() >= request.getSinceTimeMs()
              : positions.isEmpty())) {
        positions.add(position);
      }
    }
    return positions;
  }

  private static String parsePaymentId(Task task) {
    return InvoiceState.parseId(task.getDecision().getPayload());
  }

  private static ResetWorkflowRequest parseRequest(StreamRecord reset) {
    try {
      return ResetWorkflowRequest.parseFrom(HexFormat.of().parseHex(reset.getReset().getReason()));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Expected a request in the reason of " + reset, e);
    }
  }
}
