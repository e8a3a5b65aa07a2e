package io.pinlog.importer.connector.changelog;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.config.Exemptions;
import io.pinlog.importer.config.ImportMapping;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a marker with the imported totals. Whatever it cannot compare is an error, unless the
 * configuration names it.
 */
final class MarkerComparison {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerComparison.class);
  private static final String EXEMPTION_ADVICE =
      "Name the columns in verification.excludeColumns, or accept all of this with cutover.allowUnverified, and run pinlog import start again";

  private final LogEvent.Marker marker;
  private final Exemptions exemptions;
  private final List<TableComparison> tables = new ArrayList<>();
  private final List<String> unverifiable = new ArrayList<>();

  /** {@code totals} has the sums of all buckets, by ID. */
  MarkerComparison(
      ImportMapping mapping,
      Exemptions exemptions,
      LogFormat format,
      LogEvent.Marker marker,
      Map<Long, Long> totals) {
    this.marker = marker;
    this.exemptions = exemptions;
    if (marker.tables().isMissingNode()) {
      unverifiable.add("it has no tables with row counts and checksums");
      return;
    }
    Map<Long, Long> omittedTotals = new HashMap<>(totals);
    for (ImportMapping.Table table : mapping.tables()) {
      tables.add(
          new TableComparison(
              (ImportMapping.ChangeLog) mapping.source(),
              table,
              marker.tables().path(table.name()),
              totals,
              format,
              exemptions));
      unverifiable.addAll(tables.getLast().listUnverifiable());
      tables.getLast().streamCoveredIds().forEach(omittedTotals::remove);
    }
    if (omittedTotals.values().stream().anyMatch(total -> total != 0)) {
      unverifiable.add("the imported rows have a column that it omits, such as a dropped one");
    }
  }

  /** Throws if the log lacks a table or a column, so that the final marker would not match. */
  void requireLoggedData() {
    List<String> reasons = new ArrayList<>();
    tables.forEach(table -> reasons.addAll(table.listAbsentData()));
    if (!reasons.isEmpty()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "a fence marker would not match: %s. If the connector omits a table, make it capture that table with a snapshot. If it omits columns, name them in verification.excludeColumns. Otherwise wait until it has logged them, and save a new trial marker. Then run pinlog import start again"
              .formatted(String.join("; ", reasons)));
    }
  }

  /** Throws if a marker like this one, but with the final totals, would prove too little. */
  void requireVerifiable() {
    requireUnambiguousKeys();
    if (!unverifiable.isEmpty() && !exemptions.allowUnverified()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "a fence marker could not prove that no change is missing: %s. %s"
              .formatted(String.join("; ", unverifiable), EXEMPTION_ADVICE));
    }
  }

  /** Throws unless the marker may cut over. Returns whether it has verified every column. */
  boolean verifyTotals() {
    requireUnambiguousKeys();
    List<String> mismatches =
        tables.stream().flatMap(table -> table.listMismatches().stream()).toList();
    if (!mismatches.isEmpty()) {
      throw new PinlogException(
          ErrorCode.IMPORT_GAP,
          "the imported rows do not match the fence marker, so nothing was cut over: "
              + String.join("; ", mismatches)
              + ". If the marker precedes the source's last change, append a new one and start again. Otherwise a line is missing, or Debezium has omitted a TRUNCATE or a cascaded change, or has replaced NULL with a column's default (set the converter's replace.null.with.default to false), or masks a column (see verification.excludeColumns), or the log has partial row images (see source.checkBeforeImages)");
    }
    if (unverifiable.isEmpty()) {
      return tables.stream().noneMatch(TableComparison::hasExemption);
    }
    String reasons = String.join("; ", unverifiable);
    if (!exemptions.allowUnverified()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "the fence marker cannot prove that no change is missing, so nothing was cut over: %s. Everything else matches. %s; the marker stays valid"
              .formatted(reasons, EXEMPTION_ADVICE));
    }
    LOG.warn("cutover.allowUnverified accepts a fence marker although {}", reasons);
    return false;
  }

  private void requireUnambiguousKeys() {
    if (marker.ambiguousKey().isTextual()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "expected one spelling of the stream key %.200s, found several that the source treats as equal, so nothing was cut over: they name different streams. Update the rows to one spelling, compute the marker again and run pinlog import start"
              .formatted(marker.ambiguousKey()));
    }
  }
}
