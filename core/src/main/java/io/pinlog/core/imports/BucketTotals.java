package io.pinlog.core.imports;

import com.google.protobuf.ByteString;
import io.pinlog.api.Imports;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.RowTotals;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.Table;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The sums of the deltas in a bucket's stored changes. The importer defines their meaning. */
final class BucketTotals {
  private final Map<Long, Long> deltasById = new TreeMap<>();

  /** Returns the sums over the buckets of a partition. */
  static RowTotals sumTotals(
      HistoryReader reader, SlotRange partitionSlots, ImportNamespace namespace) {
    Map<Long, Long> totals = new TreeMap<>();
    for (BucketState state : Bucket.listStates(reader, partitionSlots, namespace)) {
      Imports.addTotals(
          totals,
          readTotals(reader, ImportTables.startBucketKey(namespace, state.getBucket()).build()));
    }
    return encodeTotals(totals);
  }

  void addDeltas(RowTotals deltas) {
    Imports.addTotals(deltasById, deltas);
  }

  /** Ends the command. */
  void storeTotals(Bucket bucket) {
    if (!deltasById.isEmpty()) {
      HistoryTransaction transaction = bucket.getContext().getTransaction();
      ByteString key = bucket.startKey().build();
      addDeltas(readTotals(transaction, key));
      transaction.putValue(Table.IMPORT_TOTALS, key, encodeTotals(deltasById).toByteString());
    }
  }

  private static RowTotals readTotals(HistoryReader reader, ByteString key) {
    return Objects.requireNonNullElse(
        reader.getMessage(Table.IMPORT_TOTALS, key, RowTotals.parser()),
        RowTotals.getDefaultInstance());
  }

  private static RowTotals encodeTotals(Map<Long, Long> totals) {
    return RowTotals.newBuilder().addAllIds(totals.keySet()).addAllValues(totals.values()).build();
  }
}
