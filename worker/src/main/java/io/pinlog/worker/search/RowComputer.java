package io.pinlog.worker.search;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.SearchValues;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.IndexRow;
import io.pinlog.api.v1.RowFailure;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.SearchFields;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.logic.ComparingReplayer;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.LogicWatchdog;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes the rows of one logic version, each with the release that would answer a query: the
 * serving one, a shadow whose result it changes, or one that a rollback withdrew. Blocks.
 */
final class RowComputer {
  /** The first backoff of a failed row. It doubles up to {@code MAX_DOUBLING_COUNT} times. */
  private static final long BACKOFF_MS = 500;

  /** For a history that no release replays, and a call whose repetition may restart the worker. */
  private static final long LONG_BACKOFF_MS = 30_000;

  private static final int MAX_DOUBLING_COUNT = 10;

  /** Unless it is empty, {@code baseline} is the release that must compute the row instead. */
  private record Attempt(IndexRow row, ByteString baseline) {}

  private final WorkerContext context;
  private final List<String> fields;
  private final int featureLevel;
  private final VersionAssignment assignment;

  RowComputer(
      WorkerContext context, List<String> fields, int featureLevel, VersionAssignment assignment) {
    this.featureLevel = featureLevel;
    this.context = context;
    this.fields = fields;
    this.assignment = assignment;
  }

  /**
   * Each result has the values of the query result, or a failure, whatever its cause. That of a
   * deleted stream is empty.
   */
  List<IndexRow> computeRows(List<IndexRow> rows) {
    if (assignment.getRelease().isEmpty()) {
      return Lists.transform(
          rows, row -> createFailedRow(row, ErrorCode.UNKNOWN_VERSION, LONG_BACKOFF_MS));
    }
    return computeRows(
        rows,
        assignment.getRelease(),
        this::listFallbacks,
        head -> createBaselines(head.getStreamId(), head.getStatus() == StreamStatus.STREAM_OPEN));
  }

  private Baselines createBaselines(String streamId, boolean isOpen) {
    return Baselines.fromAssignment(assignment, isOpen, () -> scanHistory(streamId));
  }

  private Stream<StreamRecord> scanHistory(String streamId) {
    return new StoreClient(context.getExecutor()).scanRecords(streamId, 0);
  }

  private List<ByteString> listFallbacks(String streamId) {
    return Stream.concat(
            Streams.stream(createBaselines(streamId, /* isOpen= */ false).listCandidates()),
            Baselines.listWithdrawn(assignment, () -> scanHistory(streamId)).stream())
        .distinct()
        .toList();
  }

  /** If a stream has diverged from {@code release}, uses the first fallback that replays it. */
  private List<IndexRow> computeRows(
      List<IndexRow> rows,
      ByteString release,
      Function<String, List<ByteString>> fallbacksByStreamId,
      Function<StreamHead, Baselines> baselinesByHead) {
    Map<String, IndexRow> rowsById = Maps.uniqueIndex(rows, IndexRow::getStreamId);
    List<Attempt> attempts;
    try {
      attempts =
          context.compareStreams(
              Lists.transform(rows, IndexRow::getStreamId),
              assignment.getLogicVersion(),
              release,
              baselinesByHead,
              result ->
                  inspectResult(requireNonNull(rowsById.get(result.head().getStreamId())), result));
    } catch (PinlogException e) {
      boolean isDeleted = e.getCode() == ErrorCode.STREAM_DELETED;
      if (!isDeleted
          && !HistoryReplayer.isReplayFailure(e)
          && e.getCode() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      } else if (rows.size() > 1) {
        return rows.stream()
            .map(
                row ->
                    computeRows(List.of(row), release, fallbacksByStreamId, baselinesByHead)
                        .getFirst())
            .toList();
      } else if (isDeleted) {
        return List.of(IndexRow.getDefaultInstance());
      }
      boolean hasDiverged = HistoryReplayer.isDivergence(e);
      List<ByteString> fallbacks =
          hasDiverged ? fallbacksByStreamId.apply(rows.getFirst().getStreamId()) : List.of();
      if (!fallbacks.isEmpty()) {
        return computeRows(
            rows,
            fallbacks.getFirst(),
            _ -> fallbacks.subList(1, fallbacks.size()),
            _ -> Baselines.NONE);
      }
      long backoffMs = hasDiverged || LogicWatchdog.isAbandonment(e) ? LONG_BACKOFF_MS : BACKOFF_MS;
      return List.of(createFailedRow(rows.getFirst(), e.getCode(), backoffMs));
    }
    return IntStream.range(0, rows.size())
        .mapToObj(
            index ->
                attempts.get(index).baseline().isEmpty()
                    ? attempts.get(index).row()
                    : computeRows(
                            List.of(rows.get(index)),
                            attempts.get(index).baseline(),
                            _ -> List.of(),
                            _ -> Baselines.NONE)
                        .getFirst())
        .toList();
  }

  private Attempt inspectResult(IndexRow stored, ComparingReplayer.Result result) {
    StreamHead head = result.head();
    if (head.getPin().getLogicVersion() != stored.getLogicVersion()) {
      // Its earlier records have no row yet, so the watermark must not pass them.
      throw new PinlogException(
          ErrorCode.UNAVAILABLE, "Stream " + head.getStreamId() + " has just migrated");
    }
    if (!result.unacceptedChanges().isEmpty()) {
      return new Attempt(stored, result.baseline());
    }
    try {
      List<ByteString> values =
          SearchFields.encodeFields(result.state().getInstance(), fields, featureLevel);
      return new Attempt(IndexRow.newBuilder().addAllValues(values).build(), ByteString.EMPTY);
    } catch (PinlogException e) {
      // A view's failure is no divergence, so no withdrawn release may replace it.
      return new Attempt(createFailedRow(stored, e.getCode(), BACKOFF_MS), ByteString.EMPTY);
    }
  }

  /** The row stores its backoff, which therefore survives a restart that the retry causes. */
  private IndexRow createFailedRow(IndexRow stored, ErrorCode code, long firstBackoffMs) {
    int earlierCount = stored.getFailure().getAttemptCount();
    long backoffMs = firstBackoffMs << Math.min(earlierCount, MAX_DOUBLING_COUNT);
    return IndexRow.newBuilder()
        .addAllValues(Collections.nCopies(fields.size(), SearchValues.MISSING))
        .setFailure(
            RowFailure.newBuilder()
                .setCode(code)
                .setAttemptCount(earlierCount + 1)
                .setRetryTimeMs(context.getEnvironment().getTimeMs() + backoffMs))
        .build();
  }
}
