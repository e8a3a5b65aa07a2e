package io.pinlog.worker;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.worker.extension.ReplaySummary;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.logic.ComparingReplayer;
import io.pinlog.worker.logic.ComparingReplayer.Result;
import io.pinlog.worker.logic.HistoryReplayer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Implements {@link WorkerContext#verifyStreams}. Blocks. */
record HistoryVerifier(
    HistoryReplayer replayer,
    ComparingReplayer comparingReplayer,
    BiConsumer<StreamHead, ByteString> storedStateCheck) {
  private record SegmentStart(Pin pin, ByteString release) {}

  private record Segment(StreamHead head, ByteString release) {}

  List<ReplaySummary> verifyStreams(
      List<String> streamIds,
      BiFunction<String, StreamRecord, ByteString> releaseBySegment,
      Function<StreamHead, Baselines> baselinesByHead) {
    List<NavigableMap<Long, SegmentStart>> starts = new ArrayList<>();
    streamIds.forEach(_ -> starts.add(new ConcurrentSkipListMap<>()));
    List<Result> results =
        comparingReplayer.replayStreams(
            Lists.transform(
                streamIds, streamId -> HistoryReplayer.createStart(streamId, ByteString.EMPTY)),
            (index, page, runner) ->
                replayer.startVerification(
                    page,
                    start -> {
                      ByteString release = releaseBySegment.apply(streamIds.get(index), start);
                      starts
                          .get(index)
                          .put(start.getPosition(), new SegmentStart(start.getPin(), release));
                      return release;
                    },
                    runner),
            baselinesByHead);
    List<Segment> compared = new ArrayList<>();
    for (int index = 0; index < streamIds.size(); index++) {
      compared.addAll(checkEarlierSegments(streamIds.get(index), starts.get(index)));
    }
    compared.removeIf(segment -> baselinesByHead.apply(segment.head()).listShadows().isEmpty());
    Map<String, List<Result>> earlierResults = compareSegments(compared, baselinesByHead);
    return results.stream()
        .map(
            result ->
                createSummary(
                    result, earlierResults.getOrDefault(result.head().getStreamId(), List.of())))
        .toList();
  }

  /** Returns the replayed segments that a migration ends. Its undo restores their results. */
  private List<Segment> checkEarlierSegments(
      String streamId, NavigableMap<Long, SegmentStart> starts) {
    List<Segment> migrated = new ArrayList<>();
    starts.forEach(
        (position, start) -> {
          Map.Entry<Long, SegmentStart> next = starts.higherEntry(position);
          if (next != null && !start.release().isEmpty()) {
            StreamHead head =
                HistoryReplayer.createHead(streamId, start.pin(), position, next.getKey());
            storedStateCheck.accept(head, start.release());
            if (next.getValue().pin().getLogicVersion() != start.pin().getLogicVersion()) {
              migrated.add(new Segment(head, start.release()));
            }
          }
        });
    return migrated;
  }

  private Map<String, List<Result>> compareSegments(
      List<Segment> segments, Function<StreamHead, Baselines> baselinesByHead) {
    Map<String, List<Result>> resultsByStreamId = new HashMap<>();
    // The batch of one stream must not fail because of its size.
    boolean isOneStream =
        segments.stream().map(segment -> segment.head().getStreamId()).distinct().count() <= 1;
    for (List<Segment> batch : isOneStream ? Lists.partition(segments, 1) : List.of(segments)) {
      comparingReplayer
          .replayStreams(
              Lists.transform(
                  batch,
                  segment ->
                      HistoryReplayer.createStart(segment.head().getStreamId(), ByteString.EMPTY)),
              (index, page, runner) ->
                  replayer.startSegment(
                      page, batch.get(index).head(), batch.get(index).release(), runner),
              baselinesByHead)
          .forEach(
              result ->
                  resultsByStreamId
                      .computeIfAbsent(result.head().getStreamId(), _ -> new ArrayList<>())
                      .add(result));
    }
    return resultsByStreamId;
  }

  private static ReplaySummary createSummary(Result last, List<Result> earlier) {
    List<Result> results = Stream.concat(Stream.of(last), earlier.stream()).toList();
    List<FieldChange> changes =
        results.stream().flatMap(result -> result.fieldChanges().stream()).toList();
    return new ReplaySummary(
        last.head(),
        last.state().getTailRecordCount(),
        null,
        changes,
        results.stream()
            .map(HistoryVerifier::describeMismatch)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null));
  }

  static @Nullable String describeMismatch(Result result) {
    return result.unacceptedChanges().isEmpty()
        ? null
        : FieldChanges.describeQueryMismatch(result.head(), result.unacceptedChanges());
  }
}
