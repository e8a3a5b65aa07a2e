package io.pinlog.audit.checks;

import com.google.common.collect.Iterables;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.audit.record.AccessRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;

/** Checks the calls to the secured cluster against its revocations and its stored streams. */
final class AccessChecker {
  private AccessChecker() {}

  static void checkRecord(AccessRecord record, Findings findings) {
    for (Operation<String, ?> call : Iterables.concat(record.reads, record.appends)) {
      AccessRecord.Revocation revocation = record.revocationsByToken.get(call.request());
      if (call.isRetryable()) {
        continue;
      }
      if (revocation == null || call.endNanos() < revocation.startNanos()) {
        findings.expectTrue(
            Check.VALID_TOKEN_IS_ACCEPTED, call.streamId(), call.isSuccessful(), () -> call);
      } else if (followsRevocation(record, call)) {
        findings.expectTrue(
            Check.REVOKED_TOKEN_IS_REFUSED,
            call.streamId(),
            call.hasCode(ErrorCode.UNAUTHENTICATED),
            () -> call + " follows " + revocation);
      }
    }
    for (Operation<String, ?> append : record.appends) {
      boolean isStored = record.storedStreamIds.contains(append.streamId());
      if (append.isSuccessful()) {
        findings.expectTrue(
            Check.ACKNOWLEDGED_APPEND_IS_STORED, append.streamId(), isStored, () -> append);
      } else if (append.hasCode(ErrorCode.DISK_FULL)) {
        findings.expectTrue(
            Check.FULL_DISK_REFUSAL_STORES_NOTHING, append.streamId(), !isStored, () -> append);
      }
      if (followsRevocation(record, append)) {
        findings.expectTrue(
            Check.REVOKED_TOKEN_STORES_NOTHING, append.streamId(), !isStored, () -> append);
      }
    }
  }

  private static boolean followsRevocation(AccessRecord record, Operation<String, ?> call) {
    AccessRecord.Revocation revocation = record.revocationsByToken.get(call.request());
    return revocation != null && call.startNanos() > revocation.endNanos();
  }
}
