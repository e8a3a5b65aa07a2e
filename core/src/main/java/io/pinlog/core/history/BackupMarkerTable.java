package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.BackupMarker;
import io.pinlog.api.v1.BackupMarkers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The markers from which backups can continue. Both halves of a split keep them. */
public final class BackupMarkerTable {
  private static final int MAX_MARKER_COUNT = 64;
  private static final ByteString KEY = ByteString.copyFromUtf8("markers");

  private BackupMarkerTable() {}

  /** Returns them from oldest to newest. */
  public static List<BackupMarker> listMarkers(HistoryReader reader) {
    BackupMarkers stored = reader.getMessage(Table.BACKUP_MARKERS, KEY, BackupMarkers.parser());
    return stored == null ? List.of() : stored.getMarkersList();
  }

  public static Optional<BackupMarker> findMarker(HistoryReader reader, long markerId) {
    return listMarkers(reader).stream().filter(marker -> marker.getId() == markerId).findAny();
  }

  /**
   * Stores {@code marker} unless its ID exists, and returns the stored one. A backup names a parent
   * only once its files reach that, so the parent's own parent is no longer needed.
   */
  public static BackupMarker addMarker(HistoryTransaction transaction, BackupMarker marker) {
    Optional<BackupMarker> existing = findMarker(transaction, marker.getId());
    if (existing.isPresent()) {
      return existing.get();
    }
    BackupMarker parent =
        findMarker(transaction, marker.getParentId()).orElse(BackupMarker.getDefaultInstance());
    List<BackupMarker> markers = new ArrayList<>(listMarkers(transaction));
    markers.removeIf(stored -> stored.getId() == parent.getParentId());
    markers.add(marker.toBuilder().setParentId(parent.getId()).build());
    if (markers.size() > MAX_MARKER_COUNT) {
      markers.removeFirst();
    }
    transaction.putValue(
        Table.BACKUP_MARKERS,
        KEY,
        BackupMarkers.newBuilder().addAllMarkers(markers).build().toByteString());
    return markers.getLast();
  }
}
