package io.pinlog.examples.freight.claim;

/** Emitted on every change of status. A new or imported claim changes from {@code NEW}. */
public record ClaimStatusChanged(
    ClaimStatus from, ClaimStatus to, long amountCents, String currency) {}
