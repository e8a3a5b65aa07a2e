package io.pinlog.worker.retention;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportQuery;
import io.pinlog.api.v1.ImportResponse;
import io.pinlog.api.v1.PurgeReport;
import io.pinlog.api.v1.ReadQuarantineRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamInspection;
import io.pinlog.worker.deploy.ReportRedactor;
import io.pinlog.worker.projection.RemovedProjections;
import java.util.HashSet;
import java.util.Set;

/** Removes the copies of deleted data that are stored apart from their streams. Blocks. */
record PurgePreparation(RequestExecutor executor, String owner) {
  PurgeReport prepareMetadata() {
    new ReportRedactor(executor).redactReports();
    return PurgeReport.getDefaultInstance();
  }

  PurgeReport preparePartition(int groupId, SlotRange slots) {
    for (ImportNamespace namespace :
        queryImports(slots, ImportQuery.newBuilder().setListNamespaces(Empty.getDefaultInstance()))
            .getNamespacesList()) {
      // Otherwise a deletion erases the quarantined changes in its own transaction.
      if (Slots.COUNT / namespace.getBucketCount() > Slots.countSlots(slots)) {
        eraseQuarantine(slots, namespace);
      }
    }
    PurgeReport.Builder report = PurgeReport.newBuilder();
    new RetentionStore(executor, slots).convertHandoffs();
    new ScheduleRedactor(executor, owner, slots).redactSchedules();
    for (String name : RemovedProjections.listNamesWithRows(executor, groupId, slots)) {
      report.addPendingWork(
          "Partition %d is deleting the rows of the removed projection %s"
              .formatted(groupId, name));
    }
    return report.build();
  }

  private void eraseQuarantine(SlotRange slots, ImportNamespace namespace) {
    ImportQuery.Builder query = ImportQuery.newBuilder().setImportName(namespace.getImportName());
    Set<String> keys = new HashSet<>();
    for (BucketState bucket :
        queryImports(slots, query.setListBuckets(Empty.getDefaultInstance())).getBucketsList()) {
      for (long index = 0; index < bucket.getQuarantinedChangeCount(); index++) {
        query.setReadQuarantine(
            ReadQuarantineRequest.newBuilder().setBucket(bucket.getBucket()).setIndex(index));
        String key = queryImports(slots, query).getQuarantinedChange().getKey();
        if (!key.isEmpty() && keys.add(key)) {
          StreamInspection stream = inspectStream(namespace.getStreamPrefix() + key);
          if (stream.hasTombstone()) {
            new RetentionStore(executor, slots).eraseQuarantine(stream);
          }
        }
      }
    }
  }

  private StreamInspection inspectStream(String streamId) {
    return RetentionStore.forSlot(executor, Slots.computeSlot(streamId)).inspectStream(streamId);
  }

  private ImportResponse queryImports(SlotRange slots, ImportQuery.Builder query) {
    Request.Builder request =
        Request.newBuilder().setSlot(slots.getStart()).setPartitionSlots(slots);
    return await(executor.execute(request.setImportQuery(query).build())).getImportResponse();
  }
}
