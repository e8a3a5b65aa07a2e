package io.pinlog.core.partition;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.pinlog.api.Schedules;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ListSchedulesRequest;
import io.pinlog.api.v1.ScheduleName;
import io.pinlog.api.v1.SchedulePage;
import io.pinlog.api.v1.ScheduleQuery;
import io.pinlog.api.v1.ScheduleRun;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoredSchedule;
import io.pinlog.api.v1.WriteScheduleCommand;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.Table;
import java.util.List;

/**
 * Stores the schedules whose slots the partition has. Their owner's worker decides every change.
 */
final class ScheduleTable {
  private ScheduleTable() {}

  static SchedulePage writeSchedule(CommandContext context, StoreCommand edit) {
    WriteScheduleCommand command = edit.getWriteSchedule();
    ScheduleName name = command.getName();
    StoredSchedule next = command.getSchedule();
    // A new owner reads the schedules once, so a former one must not change them.
    Values.checkOwner(
        context, next.getApplication(), command.getOwner(), Schedules.computeSlot(name));
    ByteString key = createKey(name);
    StoredSchedule stored =
        context.transaction.getMessage(Table.SCHEDULES, key, StoredSchedule.parser());
    long revision = stored == null ? 0 : stored.getRevision();
    if (revision == next.getRevision() && command.getIsEdit()) {
      EditRevisions.advanceRevision(context, edit, Table.SCHEDULES, key);
    }
    if (revision == next.getRevision() && next.hasStatus()) {
      context.transaction.putValue(
          Table.SCHEDULES,
          key,
          next.toBuilder().setRevision(context.logIndex).build().toByteString());
    } else if (revision == next.getRevision()) {
      context.transaction.deleteValue(Table.SCHEDULES, key);
    }
    return readSchedule(context.transaction, context.getCatalog(), name);
  }

  static SchedulePage answerQuery(
      HistoryView view, Catalog catalog, SlotRange slots, ScheduleQuery query) {
    if (query.hasGet()) {
      int slot = Schedules.computeSlot(query.getGet());
      Slots.checkPartitionSlots(slots, Slots.createRange(slot, slot + 1));
      return readSchedule(view, catalog, query.getGet());
    }
    ListSchedulesRequest request = query.getList();
    ByteString prefix =
        ByteString.copyFromUtf8(
            request.getStreamType().isEmpty() ? "" : request.getStreamType() + "/");
    // Byte 1 follows the terminator of the cursor's own key, and precedes every character.
    ByteString startKey = ByteString.copyFromUtf8(request.getCursor() + "\u0001");
    SchedulePage.Builder page = startPage(catalog);
    PageLimit limit = new PageLimit(request.getMaxCount());
    view.scanRange(
        Table.SCHEDULES,
        Comparators.max(prefix, startKey, ByteString.unsignedLexicographicalComparator()),
        null,
        (key, value) -> {
          if (!key.startsWith(prefix)) {
            return false;
          }
          StoredSchedule summary =
              summarizeSchedule(StoredMessages.parseMessage(StoredSchedule.parser(), value));
          if (!limit.tryAdd(summary)) {
            page.setHasMore(true);
            return false;
          }
          page.addSchedules(summary);
          return true;
        });
    return page.build();
  }

  private static StoredSchedule summarizeSchedule(StoredSchedule schedule) {
    List<ScheduleRun> runs = schedule.getStatus().getRecentRunsList();
    StoredSchedule.Builder summary = schedule.toBuilder();
    summary
        .getStatusBuilder()
        .clearRecentRuns()
        .addAllRecentRuns(runs.subList(Math.max(0, runs.size() - 1), runs.size()))
        .getScheduleBuilder()
        .getSignalBuilder()
        .clearData();
    return summary.build();
  }

  private static SchedulePage readSchedule(
      HistoryReader reader, Catalog catalog, ScheduleName name) {
    StoredSchedule stored =
        reader.getMessage(Table.SCHEDULES, createKey(name), StoredSchedule.parser());
    SchedulePage.Builder page = startPage(catalog);
    return (stored == null ? page : page.addSchedules(stored)).build();
  }

  private static SchedulePage.Builder startPage(Catalog catalog) {
    return SchedulePage.newBuilder().setRestoreCount(catalog.getStored().getLogIndexGapsCount());
  }

  private static ByteString createKey(ScheduleName name) {
    return new KeyBuilder()
        .addString(Schedules.formatName(name))
        .addSlot(Schedules.computeSlot(name))
        .build();
  }
}
