package io.pinlog.examples.freight.claim;

import io.pinlog.sdk.Internal;

/** The events after filing, which both logic versions share. */
public sealed interface ClaimUpdate extends ClaimEventV1, ClaimEventV2 {
  record NoteAdded(String author, String body) implements ClaimUpdate {}

  record Approved(long amountCents, String approver) implements ClaimUpdate {}

  record Rejected(String reason) implements ClaimUpdate {}

  @Internal
  record Expired() implements ClaimUpdate {}

  sealed interface PayoutResult extends ClaimUpdate {}

  @Internal
  record Paid(String reference) implements PayoutResult {}

  @Internal
  record PayFailed(String message) implements PayoutResult {}
}
