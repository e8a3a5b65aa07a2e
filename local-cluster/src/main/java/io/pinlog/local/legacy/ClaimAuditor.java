package io.pinlog.local.legacy;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.NullNode;
import io.pinlog.api.v1.Payload;
import io.pinlog.local.legacy.ClaimModel.RowChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares one claim's stream with every row image that the writers committed. */
final class ClaimAuditor {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.USE_LONG_FOR_INTS);

  private ClaimAuditor() {}

  static LegacyAuditResult auditClaim(
      ClaimModel model, int claimId, int committedRevision, List<Payload> payloads)
      throws IOException {
    List<RowChange> rows = new ArrayList<>();
    List<RowChange> changes = new ArrayList<>();
    long reorderedCount = 0;
    for (Payload payload : payloads) {
      JsonNode event = MAPPER.readTree(payload.getData().newInput());
      boolean baseline = payload.getType().equals("LegacyBaseline");
      boolean existingRows = baseline || event.path("operation").asText().equals("READ");
      if (existingRows && !changes.isEmpty()) {
        reorderedCount++;
      }
      if (baseline) {
        event
            .path("tables")
            .forEachEntry(
                (table, images) ->
                    images.forEach(
                        image -> rows.add(new RowChange(table, NullNode.getInstance(), image))));
      } else {
        (existingRows ? rows : changes)
            .add(
                new RowChange(
                    event.path("table").asText(), event.path("before"), event.path("after")));
      }
    }

    // The copy may have read the claim at any revision; all later transactions must follow it.
    int copiedRevision =
        Math.min(
            committedRevision,
            rows.stream()
                .mapToInt(row -> row.after().path("revision").asInt())
                .max()
                .orElse(ClaimModel.ABSENT));
    Set<RowChange> missingRows = new HashSet<>();
    model
        .createRows(claimId, copiedRevision)
        .forEach(
            (rowId, image) ->
                missingRows.add(new RowChange(rowId.table(), NullNode.getInstance(), image)));
    Map<RowChange, Integer> missingChanges = new HashMap<>();
    for (int revision = copiedRevision + 1; revision <= committedRevision; revision++) {
      model
          .createChanges(claimId, revision)
          .forEach(change -> missingChanges.put(change, missingChanges.size()));
    }

    long duplicatedCount = 0;
    for (RowChange row : rows) {
      if (!missingRows.remove(row)) {
        duplicatedCount++;
      }
    }
    int previousIndex = -1;
    for (RowChange change : changes) {
      Integer index = missingChanges.remove(change);
      if (index == null) {
        duplicatedCount++;
        continue;
      }
      if (index < previousIndex) {
        reorderedCount++;
      }
      previousIndex = index;
    }
    return new LegacyAuditResult(
        rows.size(),
        changes.size(),
        (long) missingRows.size() + missingChanges.size(),
        duplicatedCount,
        reorderedCount);
  }
}
