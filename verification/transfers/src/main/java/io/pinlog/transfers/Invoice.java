package io.pinlog.transfers;

import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.PinlogException;
import io.pinlog.api.TaskTable;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/** The model of one invoice's history, which predicts the result or the refusal of any reset. */
final class Invoice {
  final List<StreamRecord> records;

  private final String invoiceId;
  private final TransferEnvironment environment;

  /** The state after each record. */
  private final List<InvoiceState> states = new ArrayList<>();

  private final TaskTable storedTasks = new TaskTable();
  private final Map<String, String> paymentIdsByTaskId = new HashMap<>();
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
    InvoiceState state = isReset ? checkReset(record, location) : checkInput(record, location);
    states.add(state);
    for (Task task : TaskTable.listCreatedTasks(invoiceId, List.of(record))) {
      if (!TaskTable.isTimer(task)) {
        String id = parsePaymentId(task);
        environment.checkCondition(
            TransferInvariant.PAYMENT_ENDS_ONCE,
            !paymentIdsByTaskId.containsValue(id),
            () -> location + " decides payment " + id + " again");
        paymentIdsByTaskId.put(task.getTaskId(), id);
      }
    }
    Tasks.deriveChanges(invoiceId, record, storedTasks);
    status = Tasks.deriveStatus(status, record);
    List<Task> tasks = storedTasks.listTasks();
    environment.checkEqual(
        isReset ? TransferInvariant.RESET_MATCHES_THE_MODEL : TransferInvariant.PAYMENT_ENDS_ONCE,
        location,
        List.of(List.copyOf(state.pendingIds), state.timer.stream().toList(), state.closed),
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
    if (!getState().pendingIds.containsAll(state.pendingIds)) {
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
    for (int position = targetPosition + 1; position < recordCount; position++) {
      StreamRecord record = records.get(position);
      if (request.getExact()) {
        dropEndedTasks(state, record);
      } else if (record.getKind() != RecordKind.SIGNAL
          || !(request.hasToPosition() || undonePositions.contains(position))) {
        reapplyRecord(state, record);
      }
    }
    return state;
  }

  private void dropEndedTasks(InvoiceState state, StreamRecord record) {
    String id = InvoiceState.parseId(record.getPayload());
    switch (record.getKind()) {
      case EFFECT_FINISHED -> state.pendingIds.remove(id);
      case TIMER_FIRED -> state.timer = state.timer.filter(timer -> !timer.paymentId().equals(id));
      default -> listCancelledIds(record).forEach(state.pendingIds::remove);
    }
  }

  private void reapplyRecord(InvoiceState state, StreamRecord record) {
    if (record.getKind() == RecordKind.RESET) {
      if (listCancelledIds(record).stream().anyMatch(state.pendingIds::contains)) {
        throw new PinlogException(
            ErrorCode.CONFLICT, "an earlier reset cancelled a pending payment");
      }
    } else if (record.getKind() != RecordKind.TIMER_FIRED) {
      state.applyInput(record);
    } else if (state.timer.filter(timer -> timer.dueTimeMs() <= record.getTimeMs()).isPresent()) {
      if (!state
          .timer
          .orElseThrow()
          .paymentId()
          .equals(InvoiceState.parseId(record.getPayload()))) {
        throw new PinlogException(
            ErrorCode.CONFLICT, "the timer's replacement made another payment");
      }
      state.applyInput(record);
    }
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

  private List<String> listCancelledIds(StreamRecord record) {
    return record.getDecisionsList().stream()
        .filter(decision -> decision.getKind() == DecisionKind.CANCEL_TASK)
        .map(decision -> paymentIdsByTaskId.getOrDefault(decision.getName(), decision.getName()))
        .toList();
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
