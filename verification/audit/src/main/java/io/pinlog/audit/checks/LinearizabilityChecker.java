package io.pinlog.audit.checks;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Checks real-time order without a search. The final history fixes the order of a stream's writes,
 * so the stream is a counter that only grows, and each response bounds its record count at some
 * instant of the call. Such bounds are satisfiable unless one call ends with a lower bound above
 * the upper bound of a call that starts later.
 */
final class LinearizabilityChecker {
  private static final String REJECTION_PREFIX = "CHECKSUM_";

  private record Observation(
      long startNanos, long endNanos, long minCount, long maxCount, Object source) {}

  private final AuditRecord record;
  private final Findings findings;
  private final ListMultimap<String, Observation> observations = ArrayListMultimap.create();

  private LinearizabilityChecker(AuditRecord record, Findings findings) {
    this.record = record;
    this.findings = findings;
  }

  static void checkRecord(AuditRecord record, AccountModel model, Findings findings) {
    LinearizabilityChecker checker = new LinearizabilityChecker(record, findings);
    checker.observeWrites(
        record.signals,
        RecordKind.SIGNAL,
        signal -> new RequestKey(signal.getStreamId(), signal.getRequestId()));
    checker.observeWrites(record.appends, RecordKind.EVENT, RequestKey::fromAppend);
    checker.observeReads();
    checker.observeRefusals(model);
    checker.observeEffects();
    checker.observations.asMap().forEach(checker::checkStream);
  }

  /** A record is absent when it is first sent, and present when it is acknowledged. */
  private <Q, R> void observeWrites(
      List<Operation<Q, R>> calls, RecordKind kind, Function<Q, RequestKey> getKey) {
    Map<RequestKey, StreamRecord> storedRecords = RequestKey.indexRecords(record, kind);
    Set<RequestKey> sentKeys = new HashSet<>();
    for (Operation<Q, R> call : sortBy(calls, Operation::startNanos)) {
      RequestKey key = getKey.apply(call.request());
      StreamRecord stored = storedRecords.get(key);
      if (stored != null && !call.isRefused() && sentKeys.add(key)) {
        observeCount(call, 0, stored.getPosition());
      }
      if (stored != null && call.isSuccessful()) {
        observeCount(call, stored.getPosition() + 1, Long.MAX_VALUE);
      }
    }
  }

  private void observeReads() {
    for (Operation<String, GetWorkflowResponse> query : record.queries) {
      if (query.isSuccessful()) {
        long count = query.getResponse().getHead().getNextPosition();
        observeCount(query, count, count);
      }
    }
    for (Operation<ReadStreamRequest, ReadStreamResponse> read : record.reads) {
      if (read.isSuccessful()) {
        ReadStreamResponse page = read.getResponse();
        long end = read.request().getFromPosition() + page.getRecordsCount();
        observeCount(
            read, page.getRecordsCount() == 0 ? 0 : end, page.hasNext() ? Long.MAX_VALUE : end);
      }
    }
  }

  private void observeRefusals(AccountModel model) {
    for (Operation<?, ?> call :
        Iterables.concat(extendFinalRefusals(), record.queries, record.reads)) {
      if (call.hasCode(ErrorCode.NOT_FOUND)) {
        observeCount(call, 0, 0);
      } else if (call.hasCode(ErrorCode.REJECTED)) {
        // The reason holds the checksum of the state that rejected the signal.
        String reason = requireNonNull(call.failure()).getReason();
        Long checksum = Longs.tryParse(reason.replace(REJECTION_PREFIX, ""));
        List<Long> checksums =
            Lists.transform(model.getSteps(call.streamId()), AccountModel.Step::checksum);
        int firstPosition = checksums.indexOf(checksum);
        findings.expectTrue(
            Check.REJECTION_MATCHES_THE_HISTORY, call.streamId(), firstPosition >= 0, () -> call);
        if (firstPosition >= 0) {
          observeCount(call, firstPosition + 1L, checksums.lastIndexOf(checksum) + 1L);
        }
      }
    }
  }

  /** Any attempt since the first call with its request ID may have computed a final refusal. */
  private List<Operation<?, ?>> extendFinalRefusals() {
    Map<RequestKey, Long> firstStartNanos = new HashMap<>();
    List<Operation<?, ?>> extended = new ArrayList<>();
    for (var call : sortBy(record.signals, Operation::startNanos)) {
      long startNanos =
          firstStartNanos.computeIfAbsent(
              new RequestKey(call.streamId(), call.request().getRequestId()),
              _ -> call.startNanos());
      extended.add(
          call.isFinallyRefused()
              ? new Operation<>(
                  call.streamId(),
                  call.route(),
                  call.request(),
                  startNanos,
                  call.endNanos(),
                  null,
                  call.failure())
              : call);
    }
    return extended;
  }

  /** An effect runs only after its step has committed, so later reads must include that step. */
  private void observeEffects() {
    Map<RequestKey, Long> positions = TaskChecker.indexPayments(record);
    for (AuditRecord.EffectCall call : record.effectCalls) {
      Long position = positions.get(new RequestKey(call.streamId(), call.paymentId()));
      if (position != null) {
        observations.put(
            call.streamId(),
            new Observation(call.nanos(), call.nanos(), position + 1, Long.MAX_VALUE, call));
      }
    }
  }

  private void observeCount(Operation<?, ?> call, long minCount, long maxCount) {
    observations.put(
        call.streamId(),
        new Observation(call.startNanos(), call.endNanos(), minCount, maxCount, call));
  }

  private void checkStream(String streamId, Collection<Observation> streamObservations) {
    Queue<Observation> unfinished =
        new ArrayDeque<>(sortBy(streamObservations, Observation::endNanos));
    Observation highest = new Observation(0, 0, 0, 0, "the empty stream");
    for (Observation next : sortBy(streamObservations, Observation::startNanos)) {
      while (unfinished.element().endNanos() < next.startNanos()) {
        Observation finished = unfinished.remove();
        highest = finished.minCount() > highest.minCount() ? finished : highest;
      }
      Observation earlier = highest;
      findings.expectTrue(
          Check.OPERATIONS_ARE_LINEARIZABLE,
          streamId,
          earlier.minCount() <= next.maxCount(),
          () -> next + " started after the end of " + earlier);
    }
  }

  private static <T> List<T> sortBy(Collection<T> items, ToLongFunction<T> getKey) {
    return items.stream().sorted(Comparator.comparingLong(getKey)).toList();
  }
}
