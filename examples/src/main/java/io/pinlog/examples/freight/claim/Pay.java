package io.pinlog.examples.freight.claim;

/** The request of the payout effect. */
public record Pay(String claimant, long amountCents, String currency) {}
