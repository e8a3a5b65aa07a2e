package io.pinlog.examples.freight.claim;

import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The state of a claim. It is mutable: the engine discards the changes of a failed step. */
public final class Claim {
  public record Item(String description, long amountCents) {}

  public record Note(String author, String body) {}

  public ClaimStatus status = ClaimStatus.NEW;
  public String shipmentId = "";
  public String claimant = "";
  public long amountCents;
  public String currency = "USD";
  public Instant filedAt = Instant.EPOCH;

  /** By legacy row ID. */
  public Map<Long, Item> items = new TreeMap<>();

  /** By legacy row ID, or by a generated ID. */
  public Map<String, Note> notes = new TreeMap<>();

  public Optional<String> paymentReference = Optional.empty();
  public Optional<Long> legacyRevision = Optional.empty();
}
