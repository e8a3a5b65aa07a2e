package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.BackupQuery;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RestoreBatch;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A partition into which another one has been loaded, and which is not activated yet. */
final class RestoredPartition extends PartitionFixture {
  private final PartitionFixture source;
  private final BackupResponse catalog;

  /** Commits each record separately, which splits log entries, and repeats every command. */
  RestoredPartition(PartitionFixture source) {
    this.source = source;
    catalog =
        source
            .machine
            .executeQuery(
                Request.newBuilder()
                    .setBackupQuery(
                        BackupQuery.newBuilder().setGetCatalog(Empty.getDefaultInstance()))
                    .build())
            .getBackup();
    applyTwice(RestoreCommand.newBuilder().setBegin(Empty.getDefaultInstance()));
    for (StreamChange change : readChanges(source)) {
      applyTwice(RestoreCommand.newBuilder().setLoad(RestoreBatch.newBuilder().addChanges(change)));
    }
    List<StreamHead> parkedHeads =
        listStreams(source).stream()
            .map(StoredStream::getHead)
            .filter(StreamHead::hasParking)
            .toList();
    applyTwice(
        RestoreCommand.newBuilder()
            .setLoad(RestoreBatch.newBuilder().addAllParkedHeads(parkedHeads)));
  }

  static Request createRestore(RestoreCommand.Builder command) {
    return Request.newBuilder().setRestoreCommand(command.setBackupId("backup-1")).build();
  }

  static StoreQuery.Builder createChangesQuery(long watermark) {
    return StoreQuery.newBuilder()
        .setReadChanges(
            ReadChangesRequest.newBuilder()
                .setMaxRecordCount(100_000)
                .setCursor(
                    SubscriptionCursor.newBuilder()
                        .setLowIndex(watermark)
                        .setHighIndex(watermark)));
  }

  void activateAndCompare() {
    activateAndCompare(0);
  }

  void activateAndCompare(long logIndexOffset) {
    applyTwice(
        RestoreCommand.newBuilder()
            .setActivate(catalog.toBuilder().setLogIndexOffset(logIndexOffset)));
    assertThat(readChanges(this)).isNotEmpty().isEqualTo(readChanges(source));
    assertThat(listStreams(this)).isEqualTo(listStreams(source));
    for (Table table :
        List.of(
            Table.DUE_TASKS,
            Table.TASKS,
            Table.PREVIOUS_PINS,
            Table.FINE_VERSION_COUNTS,
            Table.COARSE_VERSION_COUNTS)) {
      assertThat(readTable(this, table)).as("%s", table).isEqualTo(readTable(source, table));
    }
  }

  private void applyTwice(RestoreCommand.Builder command) {
    applySuccessfully(createRestore(command));
    applySuccessfully(createRestore(command));
  }

  private static List<StreamChange> readChanges(PartitionFixture partition) {
    ReadChangesResponse page =
        getResult(partition.executeQuery(createChangesQuery(0))).getReadChanges();
    assertThat(page.getCaughtUp()).isTrue();
    return page.getChangesList();
  }

  private static List<StoredStream> listStreams(PartitionFixture partition) {
    List<StoredStream> streams = new ArrayList<>();
    try (HistoryView view = partition.store.openView()) {
      view.scanStreams(
          ByteString.EMPTY,
          null,
          stream -> streams.add(stream.toBuilder().clearOwnership().build()));
    }
    return streams;
  }

  private static List<Map.Entry<ByteString, ByteString>> readTable(
      PartitionFixture partition, Table table) {
    List<Map.Entry<ByteString, ByteString>> entries = new ArrayList<>();
    try (HistoryView view = partition.store.openView()) {
      view.scanPrefix(table, ByteString.EMPTY, (key, value) -> entries.add(Map.entry(key, value)));
    }
    return entries;
  }
}
