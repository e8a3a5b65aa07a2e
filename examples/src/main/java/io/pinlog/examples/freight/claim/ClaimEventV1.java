package io.pinlog.examples.freight.claim;

import io.pinlog.sdk.Schema;

/** The events of claim logic version 1. */
public sealed interface ClaimEventV1 permits ClaimEventV1.FiledV1, ClaimUpdate {
  @Schema(name = "Filed", version = 1)
  record FiledV1(String shipmentId, String claimant, long amountCents) implements ClaimEventV1 {}
}
