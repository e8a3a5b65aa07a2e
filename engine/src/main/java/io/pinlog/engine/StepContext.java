package io.pinlog.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pinlog.api.EngineVersions;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.StreamIds;
import io.pinlog.api.WorkflowRequests;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.task.Links;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.ParentClosePolicy;
import io.pinlog.sdk.ReplyId;
import io.pinlog.sdk.SeededRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The context of one step. Each event is encoded at once, so later mutation cannot affect it. */
final class StepContext implements Context {
  private static final int MAX_LOG_MESSAGE_COUNT = 100;
  private static final int MAX_LOG_MESSAGE_LENGTH = 4096;

  private final WorkflowDefinition definition;
  private final String streamId;
  private final long position;
  private final long timeMs;
  private final RecordKind inputKind;
  private final List<Decision> decisions = new ArrayList<>();
  private List<LogMessage> logMessages = List.of();
  private long decisionBytes;
  private boolean completed;
  private boolean hasReplied;
  private boolean hasDeferredReply;
  private @Nullable StepRandom idGenerator;
  private @Nullable StepRandom random;

  StepContext(WorkflowDefinition definition, String streamId, long position, StreamRecord input) {
    this.definition = definition;
    this.streamId = streamId;
    this.position = position;
    timeMs = input.getTimeMs();
    inputKind = input.getKind();
    if (position == 0 && Links.startsChild(input)) {
      decisions.add(input.getDecisions(0));
    }
  }

  @Override
  public String getStreamId() {
    return streamId;
  }

  @Override
  public String getKey() {
    return StreamIds.getKey(streamId);
  }

  @Override
  public Instant getTime() {
    return Instant.ofEpochMilli(timeMs);
  }

  @Override
  public UUID createId() {
    if (idGenerator == null) {
      idGenerator = new StepRandom(StepRandom.ID_DOMAIN, streamId, position, timeMs);
    }
    return idGenerator.nextUuid();
  }

  @Override
  public SeededRandom getRandom() {
    if (random == null) {
      random = new StepRandom(StepRandom.RANDOM_DOMAIN, streamId, position, timeMs);
    }
    return random;
  }

  @Override
  public void logInfo(String message) {
    addLogMessage(/* warning= */ false, message);
  }

  @Override
  public void logWarning(String message) {
    addLogMessage(/* warning= */ true, message);
  }

  private void addLogMessage(boolean warning, @Nullable String message) {
    if (logMessages.isEmpty()) {
      logMessages = new ArrayList<>();
    }
    if (logMessages.size() < MAX_LOG_MESSAGE_COUNT) {
      String text = String.valueOf(message);
      logMessages.add(
          new LogMessage(
              position,
              warning,
              text.substring(0, Math.min(text.length(), MAX_LOG_MESSAGE_LENGTH))));
    }
  }

  List<LogMessage> getLogMessages() {
    return logMessages;
  }

  @Override
  public void emitEvent(Object event) {
    addDecision(DecisionKind.EMIT_EVENT, "", event, 0);
  }

  @Override
  public void startTimer(String name, Instant dueTime, Object event) {
    checkArgument(() -> StreamIds.validateName("timer name", name));
    if (!definition.getEventReader().canReadClass(event.getClass())) {
      throw new IllegalArgumentException(
          "Timer %s: expected an event of this logic, found %s"
              .formatted(name, event.getClass().getName()));
    }
    // Engine version 1 rounds down, which its digests cover.
    boolean roundsUp =
        definition.getPin().getEngineVersion() != EngineVersions.FIRST_VERSION
            && dueTime.isAfter(Instant.ofEpochMilli(dueTime.toEpochMilli()));
    long dueTimeMs = Math.addExact(dueTime.toEpochMilli(), roundsUp ? 1 : 0);
    // The store orders tasks by a due time that is not negative.
    addDecision(DecisionKind.START_TIMER, name, event, Math.max(0, dueTimeMs));
  }

  @Override
  public void cancelTimer(String name) {
    checkArgument(() -> StreamIds.validateName("timer name", name));
    addDecision(Decision.newBuilder().setKind(DecisionKind.CANCEL_TIMER).setName(name).build());
  }

  @Override
  public void scheduleEffect(String handlerName, Object request) {
    checkArgument(() -> StreamIds.validateName("effect name", handlerName));
    addDecision(DecisionKind.SCHEDULE_EFFECT, handlerName, request, timeMs);
  }

  @Override
  public void scheduleEffect(String handlerName, Object request, String businessKey) {
    // Protobuf would store an unpaired surrogate as '?', and so merge distinct keys.
    if (businessKey.isBlank()
        || businessKey.length() > Protocol.MAX_KEY_LENGTH
        || !UTF_8.newEncoder().canEncode(businessKey)) {
      throw new IllegalArgumentException(
          "Effect %s: expected a businessKey of 1 to %d characters that is valid Unicode and not blank, found \"%.100s\""
              .formatted(handlerName, Protocol.MAX_KEY_LENGTH, businessKey));
    }
    checkArgument(() -> StreamIds.validateName("effect name", handlerName));
    addDecision(
        createDecision(DecisionKind.SCHEDULE_EFFECT, handlerName, request, timeMs)
            .setBusinessKey(businessKey)
            .build());
  }

  @Override
  public void sendSignal(String targetStreamId, Object event) {
    checkArgument(() -> StreamIds.validateStreamId(targetStreamId));
    addDecision(DecisionKind.SEND_SIGNAL, targetStreamId, event, timeMs);
  }

  @Override
  public void sendReply(Object reply) {
    checkSignal("sendReply");
    if (!hasReplied) {
      addDecision(DecisionKind.SEND_REPLY, "", reply, 0);
      hasReplied = true;
    }
  }

  @Override
  public ReplyId deferReply() {
    checkSignal("deferReply");
    hasDeferredReply = true;
    return new ReplyId(streamId, position);
  }

  @Override
  public void sendReply(ReplyId id, Object reply) {
    if (!id.streamId().equals(streamId) || id.position() < 0 || id.position() > position) {
      throw new IllegalArgumentException(
          "Expected a ReplyId from deferReply in %s, found %.1200s".formatted(streamId, id));
    }
    if (id.position() == position) {
      sendReply(reply);
    } else {
      addDecision(DecisionKind.SEND_REPLY, Long.toString(id.position()), reply, 0);
    }
  }

  private void checkSignal(String methodName) {
    if (inputKind != RecordKind.SIGNAL) {
      throw new IllegalStateException(
          "%s: expected the step of a signal, found %s. To answer an earlier signal, call deferReply in its step, and pass the ReplyId to sendReply"
              .formatted(methodName, inputKind));
    }
  }

  @Override
  public void startChild(String childId, Object startEvent, ParentClosePolicy policy) {
    checkArgument(() -> StreamIds.validateStreamId(childId));
    Decision start = createDecision(DecisionKind.START_CHILD, childId, startEvent, timeMs).build();
    // A logic that catches the exception must not leave a link without its start.
    Decision link = Links.createChildLink(start, policy);
    checkSize(
        "decisions",
        decisionBytes + link.getSerializedSize() + start.getSerializedSize(),
        Protocol.MAX_APPEND_BYTES);
    addDecision(link);
    addDecision(start);
  }

  @Override
  public void requestCancellation(String targetStreamId, String reason) {
    checkArgument(() -> StreamIds.validateStreamId(targetStreamId));
    if (reason.length() > WorkflowRequests.MAX_REASON_LENGTH) {
      throw new IllegalArgumentException(
          "Expected a reason of at most %d characters, found %d"
              .formatted(WorkflowRequests.MAX_REASON_LENGTH, reason.length()));
    }
    addDecision(
        Decision.newBuilder()
            .setKind(DecisionKind.REQUEST_CANCEL)
            .setName(targetStreamId)
            .setPayload(Links.createCancellationRequest(reason))
            .setDueTimeMs(timeMs)
            .build());
  }

  @Override
  public <S> S completeWorkflow(S finalState) {
    completed = true;
    return finalState;
  }

  @Override
  public RuntimeException rejectSignal(String reason) {
    String boundedReason = "%.1000s".formatted(reason);
    return createRejection(boundedReason, "the workflow rejected the input: " + boundedReason);
  }

  boolean isCompleted() {
    return completed;
  }

  /** Returns the decisions in call order, except that completion is always last. */
  List<Decision> finishDecisions() {
    if (hasDeferredReply && !hasReplied) {
      addDecision(Decision.newBuilder().setKind(DecisionKind.DEFER_REPLY).build());
    }
    if (completed) {
      addDecision(Decision.newBuilder().setKind(DecisionKind.COMPLETE_WORKFLOW).build());
    }
    return decisions;
  }

  private void addDecision(DecisionKind kind, String name, Object event, long dueTimeMs) {
    addDecision(createDecision(kind, name, event, dueTimeMs).build());
  }

  private Decision.Builder createDecision(
      DecisionKind kind, String name, Object event, long dueTimeMs) {
    Payload payload = definition.getCodecs().encodeEvent(event);
    checkSize("an event", payload.getData().size(), Protocol.MAX_EVENT_BYTES);
    return Decision.newBuilder()
        .setKind(kind)
        .setName(name)
        .setPayload(payload)
        .setDueTimeMs(dueTimeMs);
  }

  private void addDecision(Decision decision) {
    decisionBytes += decision.getSerializedSize();
    checkSize("decisions", decisionBytes, Protocol.MAX_APPEND_BYTES);
    decisions.add(decision);
  }

  /** An invalid argument from the logic is its own failure, not that of the signal's sender. */
  private static void checkArgument(Runnable validation) {
    try {
      validation.run();
    } catch (PinlogException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  static void checkSize(String description, long byteCount, int maxBytes) {
    if (byteCount > maxBytes) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "expected %s of at most %s bytes, found %s".formatted(description, maxBytes, byteCount));
    }
  }

  static PinlogException createRejection(String reason, String message) {
    return new PinlogException(
        Failure.newBuilder()
            .setCode(ErrorCode.REJECTED)
            .setReason(reason)
            .setMessage(message)
            .build());
  }
}
