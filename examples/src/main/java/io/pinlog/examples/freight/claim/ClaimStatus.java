package io.pinlog.examples.freight.claim;

/** The stages of a claim. Only imported claims are {@code APPROVED} without being paid out. */
public enum ClaimStatus {
  NEW,
  OPEN,
  APPROVED,
  PAYING,
  MANUAL_REVIEW,
  PAID,
  REJECTED,
  EXPIRED,
  DELETED
}
