package io.pinlog.local.legacy;

/**
 * The imported streams compared with the legacy writers' record.
 *
 * @param rowCount the rows found in baselines and snapshot reads
 * @param changeCount the changes found after them
 * @param lostCount the committed rows and changes that no stream holds
 * @param duplicatedCount the stored rows and changes that repeat another or were never committed
 * @param reorderedCount the changes stored before one that committed earlier
 */
public record LegacyAuditResult(
    long rowCount, long changeCount, long lostCount, long duplicatedCount, long reorderedCount) {
  static final LegacyAuditResult EMPTY = new LegacyAuditResult(0, 0, 0, 0, 0);

  public long getViolationCount() {
    return lostCount + duplicatedCount + reorderedCount;
  }

  LegacyAuditResult addResult(LegacyAuditResult other) {
    return new LegacyAuditResult(
        rowCount + other.rowCount,
        changeCount + other.changeCount,
        lostCount + other.lostCount,
        duplicatedCount + other.duplicatedCount,
        reorderedCount + other.reorderedCount);
  }
}
