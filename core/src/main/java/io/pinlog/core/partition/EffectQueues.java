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
import java.util.Comparator;
import java.util.List;

/**
 * The remote effects that wait for a poll. A key is the handler's name, the log index that queued
 * the effect, and the task's key. So a queue grows at its end, and a reader with a cursor neither
 * misses an effect nor passes deleted keys again. Only an effect with a {@code former_queue_index}
 * returns to its position, and the worker that queues it rewinds its cursor.
 *
 * <p>From feature level 5, one command queues all effects that a step has scheduled for a handler,
 * and their ranks within that step follow the log index.
 */
final class EffectQueues {
  /** A stream has fewer pending tasks than this many bits can number. */
  private static final int RANK_BITS = 21;

  private EffectQueues() {}

  static ByteString createKeyPrefix(Task task) {
    return startKey(EffectRequests.getName(task)).addLong(task.getRemote().getQueueIndex()).build();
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
      long newIndex = keepsOrder ? context.logIndex << RANK_BITS : context.logIndex;
      next.getRemoteBuilder().setQueueIndex(formerIndex == 0 ? newIndex : formerIndex);
      if (keepsOrder && command.getQueuesStep() && isUnstarted(task)) {
        queueOtherEffects(context, stream, task, next);
      }
    }
    if (keepsOrder && next.getRemote().hasLease()) {
      next.getRemoteBuilder().clearFormerQueueIndex();
    } else if (keepsOrder && Tasks.isQueued(task) && !Tasks.isQueued(update)) {
      next.getRemoteBuilder().setFormerQueueIndex(task.getRemote().getQueueIndex());
    }
    return PendingTasks.replaceRemoteEffect(context.transaction, stream, task, next);
  }

  /** Also adds the rank of {@code task} to the queue index of {@code next}. */
  private static void queueOtherEffects(
      CommandContext context, StreamKey stream, Task task, Task.Builder next) {
    Task template = next.build();
    List<Task> effects = listUnstartedEffects(context, stream, task);
    for (int rank = 0; rank < effects.size(); rank++) {
      Task effect = effects.get(rank);
      long queueIndex = template.getRemote().getQueueIndex() + rank;
      if (effect.getTaskId().equals(task.getTaskId())) {
        next.getRemoteBuilder().setQueueIndex(queueIndex);
      } else {
        Task.Builder queued =
            effect.toBuilder()
                .setDueTimeMs(template.getDueTimeMs())
                .setRemote(template.getRemote().toBuilder().setQueueIndex(queueIndex));
        PendingTasks.replaceRemoteEffect(context.transaction, stream, effect, queued);
      }
    }
  }

  /** Returns those with the step and the handler of {@code task}, in the order of the decisions. */
  private static List<Task> listUnstartedEffects(
      CommandContext context, StreamKey stream, Task task) {
    String stepPrefix = task.getTaskId().substring(0, task.getTaskId().lastIndexOf(':') + 1);
    List<Task> effects = new ArrayList<>();
    context.transaction.scanPrefix(
        Table.TASKS,
        PendingTasks.createTaskKey(stream, stepPrefix),
        (_, value) -> {
          Task effect = StoredMessages.parseMessage(Task.parser(), value);
          if (isUnstarted(effect) && haveSameHandler(effect.getDecision(), task.getDecision())) {
            effects.add(effect);
          }
          return true;
        });
    effects.sort(Comparator.comparingInt(effect -> Tasks.parseDecisionIndex(effect.getTaskId())));
    return effects;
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
                  Table.TASKS, key.substring(prefix.size() + Long.BYTES), Task.parser());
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
