package io.pinlog.core.partition;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.EffectRequests;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Hashes;
import io.pinlog.api.StreamIds;
import io.pinlog.api.TaskKind;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.EffectName;
import io.pinlog.api.v1.EffectQueuePage;
import io.pinlog.api.v1.QueuedEffect;
import io.pinlog.api.v1.ReadEffectQueueRequest;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.UpdateEffectCommand;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.core.replica.CorruptDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * The remote effects that wait for a poll. A key is the handler's name, the log index that queued
 * the effect, and the task's key. So a queue grows at its end, and a reader with a cursor neither
 * misses an effect nor passes deleted keys again. Only an effect with a {@code former_queue_index}
 * returns to its position, and the worker that queues it rewinds its cursor.
 *
 * <p>From feature level 5, one command queues all effects that a step has scheduled for a handler,
 * and a key has the decision's position and index before the task ID, whose text has another order.
 */
final class EffectQueues {
  /** Precedes a decision's position. No task ID starts with it. */
  private static final ByteString DECISION_MARKER = ByteString.copyFrom(new byte[] {1});

  private EffectQueues() {}

  static ByteString createKey(StreamKey stream, Task task) {
    KeyBuilder key =
        startKey(EffectRequests.getName(task))
            .addLong(task.getRemote().getQueueIndex())
            .addBytes(stream.toBytes());
    if (task.getRemote().getHasDecisionKey()) {
      key.addBytes(DECISION_MARKER)
          .addLong(task.getPosition())
          .addInt(Tasks.parseDecisionIndex(task.getTaskId()));
    }
    return key.addBytes(ByteString.copyFromUtf8(task.getTaskId())).build();
  }

  /** {@code suffix} is the part of a queue's key after the log index. */
  private static ByteString parseTaskKey(ByteString suffix) {
    ByteString stream = StreamKey.fromPrefix(suffix).toBytes();
    ByteString rest = suffix.substring(stream.size());
    return rest.startsWith(DECISION_MARKER)
        ? stream.concat(rest.substring(DECISION_MARKER.size() + Long.BYTES + Integer.BYTES))
        : suffix;
  }

  private static KeyBuilder startKey(EffectName effect) {
    return new KeyBuilder().addString(EffectRequests.formatName(effect));
  }

  static Task updateEffect(CommandContext context, StreamKey stream, UpdateEffectCommand command) {
    Task update = command.getTask();
    Task task =
        context.transaction.getMessage(
            Table.TASKS, PendingTasks.createTaskKey(stream, update.getTaskId()), Task.parser());
    if (task == null
        || task.getPosition() != update.getPosition()
        || TaskKind.getKind(task) != TaskKind.EFFECT) {
      return Task.getDefaultInstance();
    }
    if (task.getRemote().getRevision() != update.getRemote().getRevision()
        || task.getAttempts().getFailedCount() != command.getExpectedFailedCount()) {
      return task;
    }
    Task.Builder next = update.toBuilder().setDecision(task.getDecision());
    boolean keepsOrder = context.featureLevel >= FeatureLevels.FIFTH_LEVEL;
    if (Tasks.isQueued(update)) {
      // A new owner lists the queues once, so a former one must not add to them.
      Values.checkOwner(context, command.getApplication(), command.getOwner(), stream.getSlot());
      long formerIndex = keepsOrder ? task.getRemote().getFormerQueueIndex() : 0;
      next.getRemoteBuilder()
          .setQueueIndex(formerIndex == 0 ? context.logIndex : formerIndex)
          .setHasDecisionKey(keepsOrder);
      if (keepsOrder && command.getQueuesStep() && isUnstarted(task)) {
        queueOtherEffects(context, stream, next.build());
      }
    }
    if (keepsOrder && next.getRemote().hasLease()) {
      next.getRemoteBuilder().clearFormerQueueIndex();
    } else if (keepsOrder && Tasks.isQueued(task) && !Tasks.isQueued(update)) {
      next.getRemoteBuilder().setFormerQueueIndex(task.getRemote().getQueueIndex());
    }
    return PendingTasks.replaceRemoteEffect(context.transaction, stream, task, next);
  }

  /** Queues the unstarted effects that share the step and the handler of {@code queued}. */
  private static void queueOtherEffects(CommandContext context, StreamKey stream, Task queued) {
    String taskId = queued.getTaskId();
    List<Task> effects = new ArrayList<>();
    context.transaction.scanPrefix(
        Table.TASKS,
        PendingTasks.createTaskKey(stream, taskId.substring(0, taskId.lastIndexOf(':') + 1)),
        (_, value) -> {
          Task effect = StoredMessages.parseMessage(Task.parser(), value);
          if (!effect.getTaskId().equals(taskId)
              && isUnstarted(effect)
              && haveSameHandler(effect.getDecision(), queued.getDecision())) {
            effects.add(effect);
          }
          return true;
        });
    for (Task effect : effects) {
      PendingTasks.replaceRemoteEffect(
          context.transaction,
          stream,
          effect,
          effect.toBuilder().setDueTimeMs(queued.getDueTimeMs()).setRemote(queued.getRemote()));
    }
  }

  private static boolean isUnstarted(Task task) {
    return !task.hasRemote() && !task.hasAttempts();
  }

  private static boolean haveSameHandler(Decision first, Decision second) {
    return first.getName().equals(second.getName())
        && first.getPayload().getType().equals(second.getPayload().getType())
        && first.getPayload().getSchemaVersion() == second.getPayload().getSchemaVersion();
  }

  static EffectQueuePage readPage(HistoryView view, ReadEffectQueueRequest request) {
    if (!request.hasEffect()) {
      return EffectQueuePage.newBuilder().addAllQueues(listQueues(view)).build();
    }
    EffectQueuePage.Builder page = EffectQueuePage.newBuilder().setCursor(request.getCursor());
    PageLimit limit = new PageLimit(request.getMaxCount());
    ByteString prefix = startKey(request.getEffect()).build();
    view.scanRange(
        Table.EFFECT_QUEUES,
        prefix.concat(request.getCursor()),
        Keys.getPrefixEnd(prefix),
        (key, _) -> {
          Task task =
              view.getMessage(
                  Table.TASKS,
                  parseTaskKey(key.substring(prefix.size() + Long.BYTES)),
                  Task.parser());
          if (task == null) {
            throw new CorruptDataException(
                "Expected a task for the queue key " + Hashes.formatHex(key) + ", found none");
          }
          if (!limit.tryAdd(task)) {
            page.setHasMore(true);
            return false;
          }
          Task.Builder header = task.toBuilder();
          header.getDecisionBuilder().getPayloadBuilder().clearData();
          page.addEffects(
                  QueuedEffect.newBuilder()
                      .setTask(header)
                      .setRequestBytes(task.getSerializedSize()))
              .setCursor(Keys.getSuccessor(key.substring(prefix.size())));
          return true;
        });
    return page.build();
  }

  /** Reads one key of each queue. */
  private static List<EffectName> listQueues(HistoryView view) {
    List<EffectName> queues = new ArrayList<>();
    boolean isEnd = false;
    while (!isEnd) {
      isEnd =
          view.scanRange(
              Table.EFFECT_QUEUES,
              queues.isEmpty()
                  ? ByteString.EMPTY
                  : requireNonNull(Keys.getPrefixEnd(startKey(queues.getLast()).build())),
              null,
              (key, _) -> {
                String text = key.toStringUtf8();
                String name = text.substring(0, text.indexOf('\0'));
                queues.add(
                    EffectRequests.createName(StreamIds.getType(name), StreamIds.getKey(name)));
                return false;
              });
    }
    return queues;
  }
}
