package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.v1.ArchiveLocation;
import io.pinlog.api.v1.ArchivedStreamPage;
import io.pinlog.api.v1.ListArchivedStreamsQuery;
import io.pinlog.api.v1.StoredRetention;
import io.pinlog.api.v1.Tombstone;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.Table;
import java.util.List;

/** Lists the deleted streams of a type whose histories a new projection build can still read. */
final class ArchivedStreams {
  private static final int MAX_TOMBSTONE_COUNT = 10_000;

  private ArchivedStreams() {}

  static ArchivedStreamPage readPage(
      HistoryReader reader, Catalog catalog, ListArchivedStreamsQuery query) {
    StoredRetention type = RetentionTables.getType(reader, query.getStreamType());
    boolean isUntracked = RetentionPolicies.hasUntrackedDeletions(type);
    List<ArchiveLocation> archives = catalog.getStored().getArchivesList();
    ArchivedStreamPage.Builder page =
        ArchivedStreamPage.newBuilder()
            .setLastDeletionIndex(type.getLastDeletionIndex())
            .setHasUnarchivedStreams(type.getHasUnarchivedDeletions())
            .setHasUntrackedDeletions(isUntracked);
    if (type.getLastDeletionIndex() == 0) {
      return page.build();
    } else if (archives.stream()
        .noneMatch(archive -> archive.getStreamType().equals(query.getStreamType()))) {
      return page.setHasUnarchivedStreams(page.getHasUnarchivedStreams() || isUntracked).build();
    }
    PageLimit scanLimit = new PageLimit(MAX_TOMBSTONE_COUNT);
    reader.scanRange(
        Table.TOMBSTONES,
        query.getStartKey(),
        null,
        (key, value) -> {
          if (page.getStreamsCount() >= Math.max(1, query.getMaxStreamCount())
              || !scanLimit.tryAddBytes(0)) {
            page.setNextKey(key);
            return false;
          }
          addTombstone(page, query, archives, key, value);
          return true;
        });
    return page.build();
  }

  private static void addTombstone(
      ArchivedStreamPage.Builder page,
      ListArchivedStreamsQuery query,
      List<ArchiveLocation> archives,
      ByteString key,
      ByteString value) {
    Tombstone tombstone = StoredMessages.parseMessage(Tombstone.parser(), value);
    int number = tombstone.getArchiveNumber();
    if (number > 0 && number <= archives.size()) {
      ArchiveLocation archive = archives.get(number - 1);
      if (archive.getStreamType().equals(query.getStreamType())) {
        page.addStreamsBuilder().setKey(key).setTombstone(tombstone).setArchive(archive);
      }
    } else if (page.getHasUntrackedDeletions() && tombstone.getRecordCount() > 0) {
      // Only an archive tells the type of a tombstone, so this one may be of any.
      page.setHasUnarchivedStreams(true);
    }
  }
}
