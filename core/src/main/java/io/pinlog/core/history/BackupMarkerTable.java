package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.BackupMarker;
import io.pinlog.api.v1.BackupMarkers;
import io.pinlog.api.v1.HistoryWitness;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** The markers from which backups can continue. Both halves of a split keep them. */
public final class BackupMarkerTable {
  private static final int MAX_ENTRY_COUNT = 64;
  private static final ByteString KEY = ByteString.copyFromUtf8("markers");

  private BackupMarkerTable() {}

  /** Returns them from oldest to newest. */
  public static List<BackupMarker> listMarkers(HistoryReader reader) {
    return readTable(reader).getMarkersList();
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
        findMarker(transaction, marker.getParentId())
            .filter(_ -> hasWitness(transaction, marker.getParentWitness()))
            .orElse(BackupMarker.getDefaultInstance());
    List<BackupMarker> markers = new ArrayList<>(listMarkers(transaction));
    markers.removeIf(stored -> stored.getId() == parent.getParentId());
    markers.add(marker.toBuilder().setParentId(parent.getId()).clearParentWitness().build());
    if (markers.size() > MAX_ENTRY_COUNT) {
      evictMarker(markers);
    }
    saveTable(
        transaction, readTable(transaction).toBuilder().clearMarkers().addAllMarkers(markers));
    return markers.getLast();
  }

  public static boolean hasWitness(HistoryReader reader, HistoryWitness witness) {
    return witness.getProcessId() == 0
        || readTable(reader).getWitnessesList().stream()
            .anyMatch(
                stored ->
                    stored.getProcessId() == witness.getProcessId()
                        && stored.getLogIndex() >= witness.getLogIndex());
  }

  public static void addWitness(HistoryTransaction transaction, HistoryWitness witness) {
    BackupMarkers table = readTable(transaction);
    List<HistoryWitness> witnesses = new ArrayList<>(table.getWitnessesList());
    witnesses.removeIf(stored -> stored.getProcessId() == witness.getProcessId());
    witnesses.add(witness);
    if (witnesses.size() > MAX_ENTRY_COUNT) {
      witnesses.removeFirst();
    }
    saveTable(transaction, table.toBuilder().clearWitnesses().addAllWitnesses(witnesses));
  }

  /**
   * Removes the oldest marker of the kind that has more. Without its marker, a backup copies the
   * partition in full, and a shipper refuses its location.
   */
  private static void evictMarker(List<BackupMarker> markers) {
    List<Boolean> kinds = markers.stream().map(BackupMarker::getIsContinuous).toList();
    markers.remove(kinds.indexOf(Collections.frequency(kinds, true) > markers.size() / 2));
  }

  private static BackupMarkers readTable(HistoryReader reader) {
    BackupMarkers stored = reader.getMessage(Table.BACKUP_MARKERS, KEY, BackupMarkers.parser());
    return stored == null ? BackupMarkers.getDefaultInstance() : stored;
  }

  private static void saveTable(HistoryTransaction transaction, BackupMarkers.Builder table) {
    transaction.putValue(Table.BACKUP_MARKERS, KEY, table.build().toByteString());
  }
}
