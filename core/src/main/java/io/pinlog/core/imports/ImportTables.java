package io.pinlog.core.imports;

import io.pinlog.api.Imports;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.core.history.KeyBuilder;

/** Encodes the keys of the import tables, which start with a bucket's key. */
final class ImportTables {
  private ImportTables() {}

  static KeyBuilder startBucketKey(ImportNamespace namespace, int bucket) {
    return new KeyBuilder()
        .addSlot(Imports.computeSlots(namespace.getBucketCount(), bucket).getStart())
        .addString(namespace.getImportName());
  }
}
