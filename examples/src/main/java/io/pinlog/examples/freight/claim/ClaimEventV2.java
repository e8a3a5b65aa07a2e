package io.pinlog.examples.freight.claim;

import io.pinlog.sdk.Schema;

/** The events of claim logic version 2. */
public sealed interface ClaimEventV2 permits ClaimEventV2.Filed, ClaimUpdate {
  record Money(long cents, String currency) {}

  @Schema(version = 2)
  record Filed(String shipmentId, String claimant, Money amount) implements ClaimEventV2 {}
}
