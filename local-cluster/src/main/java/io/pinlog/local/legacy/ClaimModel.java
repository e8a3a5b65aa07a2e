package io.pinlog.local.legacy;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The content of the legacy tables as a function of a claim's ID and revision, which is the number
 * of transactions that it has had. The writers therefore record one integer per claim, from which
 * the audit derives every row image.
 */
record ClaimModel(long seed) {
  /** The revision of a claim that has no rows yet. */
  static final int ABSENT = -1;

  private static final int ITEM_COUNT = 3;
  private static final List<String> STATUSES =
      List.of("OPEN", "OPEN", "OPEN", "APPROVED", "PAID", "PAID", "PAID", "REJECTED");

  record RowId(String table, long id) {}

  /** {@code before} is a JSON null in an insert, and {@code after} is one in a delete. */
  record RowChange(String table, JsonNode before, JsonNode after) {}

  /**
   * Transactions cycle through: update an item, insert a note, change no child, delete the note.
   */
  Map<RowId, JsonNode> createRows(long claimId, int revision) {
    Map<RowId, JsonNode> rows = new LinkedHashMap<>();
    if (revision == ABSENT) {
      return rows;
    }
    addRow(rows, "claims", claimId)
        .put("shipment_id", "SHP-" + computeHash(claimId, -2) % 100_000_000)
        .put("claimant", "Spedition Müller \"" + claimId % 977 + "\" GmbH")
        .put("status", getStatus(claimId))
        .put("amount_cents", computeHash(claimId, revision) % 5_000_000)
        .put("filed_at_ms", 1_790_000_000_000L + claimId)
        .put("revision", (long) revision);
    for (int index = 0; index < ITEM_COUNT; index++) {
      long itemId = claimId * ITEM_COUNT + index;
      long itemRevision = index > 0 || revision == 0 ? 0 : revision - (revision - 1L) % 4;
      addRow(rows, "claim_items", itemId)
          .put("claim_id", claimId)
          .put(
              "description",
              "Pallet " + Long.toHexString(computeHash(itemId, -4)) + ", crushed in transit")
          .put("amount_cents", computeHash(itemId, itemRevision) % 1_000_000)
          .put("revision", itemRevision);
    }
    addNote(rows, claimId, claimId * 2, 0);
    if (revision % 4 >= 2) {
      addNote(rows, claimId, claimId * 2 + 1, revision - revision % 2);
    }
    return rows;
  }

  /** Returns the changes of the transaction that produces {@code revision}, in statement order. */
  List<RowChange> createChanges(long claimId, int revision) {
    Map<RowId, JsonNode> previousRows = createRows(claimId, revision - 1);
    List<RowChange> changes = new ArrayList<>();
    createRows(claimId, revision)
        .forEach(
            (rowId, row) -> {
              JsonNode before =
                  requireNonNullElse(previousRows.remove(rowId), NullNode.getInstance());
              if (!row.equals(before)) {
                changes.add(new RowChange(rowId.table(), before, row));
              }
            });
    previousRows.forEach(
        (rowId, row) -> changes.add(new RowChange(rowId.table(), row, NullNode.getInstance())));
    return changes;
  }

  String getStatus(long claimId) {
    return STATUSES.get((int) (computeHash(claimId, -3) % STATUSES.size()));
  }

  private void addNote(Map<RowId, JsonNode> rows, long claimId, long noteId, long revision) {
    addRow(rows, "claim_notes", noteId)
        .put("claim_id", claimId)
        .put("author", "adjuster-" + noteId % 53)
        .put(
            "body",
            "Survey "
                + Long.toHexString(computeHash(noteId, revision))
                + " received.\nPhotos are in \\\\claims\\scans;\tthe carrier has been notified.")
        .put("revision", revision);
  }

  private static ObjectNode addRow(Map<RowId, JsonNode> rows, String table, long id) {
    ObjectNode row = JsonNodeFactory.instance.objectNode().put("id", id);
    rows.put(new RowId(table, id), row);
    return row;
  }

  private long computeHash(long id, long salt) {
    return new SplittableRandom(seed ^ (id << 32) ^ salt).nextLong() >>> 1;
  }
}
