package io.pinlog.core.imports;

import io.pinlog.api.Imports;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Table;

/**
 * The tables of the import state. Keys start with a bucket's key, except in {@link #NAMESPACES}.
 */
final class ImportTables {
  /** Import name to {@code ImportNamespace}. */
  static final Table NAMESPACES = new Table(40);

  /** Bucket to {@code BucketState}. */
  static final Table BUCKETS = new Table(33);

  /** (Bucket, chunk) to {@code SliceState}. */
  static final Table SLICES = new Table(34);

  /** (Bucket, chunk, index) to {@code FeedRecord}. */
  static final Table STAGED_CHANGES = new Table(35);

  /** (Bucket, chunk, index) to {@code LoadSliceRequest}. */
  static final Table STAGED_PARTS = new Table(36);

  /** (Bucket, index) to {@code FeedRecord}. */
  static final Table QUARANTINE = new Table(37);

  /** (Bucket, generation, fingerprint) of each current row, for a source that can lose a change. */
  static final Table ROW_FINGERPRINTS = new Table(38);

  /** (The partition's first bucket, node ID) to {@code SourceProbe}. */
  static final Table SOURCE_PROBES = new Table(39);

  /** Bucket to {@code RowTotals}, until the bucket is retracted or its import ends. */
  static final Table TOTALS = new Table(30);

  private ImportTables() {}

  static KeyBuilder startBucketKey(ImportNamespace namespace, int bucket) {
    return new KeyBuilder()
        .addSlot(Imports.computeSlots(namespace.getBucketCount(), bucket).getStart())
        .addString(namespace.getImportName());
  }
}
