package io.pinlog.worker.logic;

import io.pinlog.api.v1.HistoryStart;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.logic.LogicRunner.CallKey;
import io.pinlog.worker.logic.LogicRunner.CallKind;
import java.util.List;

/** Advances a state that was kept while another worker appended to its stream. */
public final class KeptStates {
  private KeptStates() {}

  /**
   * Replays to {@code head} from {@code kept} or from the stored snapshot, whichever is later. So
   * the replay is never longer than without {@code kept}, which is not modified. Blocks.
   *
   * @param kept must follow the pin position of {@code head}
   * @return a state after {@code head} if the snapshot is later than that too
   */
  public static HydratedState advanceState(
      HistoryReplayer replayer, HydratedState kept, StreamHead head) {
    long nextPosition = kept.getInstance().getNextPosition();
    if (nextPosition >= head.getNextPosition()) {
      return kept.copyState();
    }
    HistoryStart start =
        HistoryReplayer.createStart(head.getStreamId(), kept.getRelease()).toBuilder()
            .setFromPosition(nextPosition)
            .build();
    return replayer
        .replayStreams(
            List.of(start),
            (_, page, runner) -> {
              Snapshot snapshot = page.snapshot();
              HydratedState restored =
                  snapshot == null
                      ? null
                      : replayer.restoreSnapshot(snapshot, head, kept.getRelease(), runner);
              HydratedState state = restored != null ? restored : kept.copyState();
              // The records after an unusable snapshot do not continue the kept state.
              if (restored != null || snapshot == null) {
                applyRecords(state, page.records(), head, runner);
              }
              return replayer.resumeRehydration(state, head);
            })
        .getFirst()
        .replayToHead();
  }

  private static void applyRecords(
      HydratedState state, List<StreamRecord> page, StreamHead head, LogicRunner runner) {
    List<StreamRecord> records =
        page.stream().filter(record -> record.getPosition() < head.getNextPosition()).toList();
    if (!records.isEmpty()) {
      WorkflowInstance instance = state.getInstance();
      state.advanceTo(
          runner.runLogicPerItem(
              new CallKey(CallKind.REPLAY, state.getRelease()),
              records,
              items -> instance.replayRecords(items, _ -> null)),
          HydratedState.computeCost(records));
    }
  }
}
