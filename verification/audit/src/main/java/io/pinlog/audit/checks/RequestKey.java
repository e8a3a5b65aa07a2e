package io.pinlog.audit.checks;

import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import java.util.HashMap;
import java.util.Map;

/** Identifies a request: request IDs are unique only within a stream. */
record RequestKey(String streamId, String requestId) {
  /** Returns the first stored record of {@code kind} for each request, in a modifiable map. */
  static Map<RequestKey, StreamRecord> indexRecords(AuditRecord record, RecordKind kind) {
    Map<RequestKey, StreamRecord> records = new HashMap<>();
    record.histories.forEach(
        (streamId, history) ->
            history.stream()
                .filter(stored -> stored.getKind() == kind)
                .forEach(
                    stored ->
                        records.putIfAbsent(
                            new RequestKey(streamId, stored.getRequestId()), stored)));
    return records;
  }

  static RequestKey fromAppend(AppendRequest append) {
    return new RequestKey(append.getStreamId(), append.getRecords(0).getRequestId());
  }
}
