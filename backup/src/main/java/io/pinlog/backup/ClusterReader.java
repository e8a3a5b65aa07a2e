package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.BackupQuery;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.MetadataResponse;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RestoreBatch;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.api.v1.TableEntry;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The blocking, linearizable reads that a backup consists of. Thread-safe. */
final class ClusterReader {
  private static final int PAGE_RECORD_COUNT = 10_000;

  private final RequestExecutor executor;
  private final StoreClient store;

  ClusterReader(RequestExecutor executor) {
    this.executor = executor;
    this.store = new StoreClient(executor);
  }

  /** Returns each partition's catalog and log index. */
  List<BackupResponse> readCatalogs(List<GroupInfo> partitions) {
    return Parallel.mapAll(partitions, partition -> readCatalog(targetPartition(partition)));
  }

  /** Also works while the partition splits. */
  boolean isRestoring(GroupInfo partition) {
    return readCatalog(Request.newBuilder().setGroupId(partition.getGroupId()))
        .getCatalog()
        .getRestoring();
  }

  private BackupResponse readCatalog(Request.Builder target) {
    return executeQuery(target, BackupQuery.newBuilder().setGetCatalog(Empty.getDefaultInstance()))
        .getBackup();
  }

  static boolean isTokenEntry(MetadataEntry entry) {
    return entry.getKey().startsWith(Protocol.TOKEN_KEY_PREFIX);
  }

  List<MetadataEntry> readMetadata() {
    List<MetadataEntry> entries = new ArrayList<>();
    MetadataResponse page;
    do {
      String afterKey = entries.isEmpty() ? "" : entries.getLast().getKey();
      page =
          executeQuery(
                  Request.newBuilder().setGroupId(Protocol.METADATA_GROUP_ID),
                  BackupQuery.newBuilder().setReadMetadata(afterKey))
              .getMetadata();
      entries.addAll(page.getEntriesList());
    } while (page.getHasMore());
    return entries;
  }

  void readImportEntries(GroupInfo partition, Consumer<List<TableEntry>> pageConsumer) {
    readPages(
        partition,
        BackupQuery.newBuilder()::setReadImportEntries,
        page -> pageConsumer.accept(page.getImportEntriesList()));
  }

  void readDeletionEntries(GroupInfo partition, Consumer<List<TableEntry>> pageConsumer) {
    readPages(
        partition,
        BackupQuery.newBuilder()::setReadDeletionEntries,
        page -> pageConsumer.accept(page.getImportEntriesList()));
  }

  void readWorkerState(GroupInfo partition, Consumer<RestoreBatch> pageConsumer) {
    readPages(
        partition,
        BackupQuery.newBuilder().setGetCatalog(Empty.getDefaultInstance())::setReadWorkerState,
        page -> pageConsumer.accept(page.getWorkerState()));
  }

  /** A partition may have applied an entry of a level that this client's node has not learned. */
  int readFeatureLevel(List<GroupInfo> partitions) {
    return Parallel.mapAll(
            partitions,
            partition -> await(store.getPartitionState(partition.getGroupId())).getFeatureLevel())
        .stream()
        .reduce(
            FeatureLevels.getActiveLevel(await(new ClusterClient(executor).getClusterMap())),
            Math::max);
  }

  private void readPages(
      GroupInfo partition,
      Function<TableEntry, BackupQuery.Builder> createQuery,
      Consumer<BackupResponse> pageConsumer) {
    BackupResponse page = BackupResponse.getDefaultInstance();
    do {
      page =
          executeQuery(targetPartition(partition), createQuery.apply(page.getNext())).getBackup();
      pageConsumer.accept(page);
    } while (page.hasNext());
  }

  void readParkedHeads(GroupInfo partition, Consumer<List<StreamHead>> pageConsumer) {
    if (await(store.getPartitionState(partition.getGroupId())).getVersionCountsList().stream()
        .allMatch(count -> count.getParkedCount() == 0)) {
      return;
    }
    ListStreamsRequest.Builder request = ListStreamsRequest.newBuilder().setParkedOnly(true);
    do {
      ListStreamsResponse page = await(store.listStreams(partition.getGroupId(), request.build()));
      pageConsumer.accept(page.getHeadsList());
      request.setCursor(page.getCursor());
    } while (!request.getCursor().isEmpty());
  }

  /**
   * Delivers the records with {@code lowIndex < logIndex <= highIndex}, each stream's in order.
   * Omits the {@code DELETED} records up to {@code deletionIndex}.
   */
  void readChanges(
      GroupInfo partition,
      long lowIndex,
      long highIndex,
      long deletionIndex,
      Consumer<List<StreamChange>> pageConsumer) {
    SubscriptionCursor cursor =
        SubscriptionCursor.newBuilder()
            .setSlots(partition.getSlots())
            .setLowIndex(lowIndex)
            .setHighIndex(lowIndex)
            // With 0, a full copy would skip trimmed notices, like a new subscription. No deletion
            // has log index 1.
            .setDeletionIndex(Math.max(1, deletionIndex))
            .build();
    while (cursor.getLowIndex() < highIndex) {
      ReadChangesResponse page =
          await(
              store.readChanges(
                  ReadChangesRequest.newBuilder()
                      .setCursor(cursor)
                      .setMaxLogIndex(highIndex)
                      .setMaxRecordCount(PAGE_RECORD_COUNT)
                      .build()));
      pageConsumer.accept(page.getChangesList());
      cursor = page.getCursor();
    }
  }

  private static Request.Builder targetPartition(GroupInfo partition) {
    return Request.newBuilder()
        .setGroupId(partition.getGroupId())
        .setPartitionSlots(partition.getSlots());
  }

  private Response executeQuery(Request.Builder target, BackupQuery.Builder query) {
    query.setClientFeatureLevel(FeatureLevels.CURRENT_BUILD.getMaxFeatureLevel());
    return await(executor.execute(target.setBackupQuery(query).build()));
  }
}
