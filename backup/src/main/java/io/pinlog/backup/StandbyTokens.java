package io.pinlog.backup;

import io.pinlog.api.Protocol;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.MetadataEntry;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the metadata entries with which a standby that shares its token key with the primary
 * refuses the same tokens. None of them ever changes. Not thread-safe; blocks.
 */
public final class StandbyTokens {
  private final StandbyLocation location;

  /** Null until it is read. It is the same for all cuts. */
  private @Nullable Boolean isPrimaryRestored;

  public StandbyTokens(StandbyLocation location) {
    this.location = location;
  }

  /** Returns the entries in the order in which to write them, without revisions. */
  public List<MetadataEntry> listEntries(BackupManifest cut) throws IOException {
    boolean needsRecords = cut.hasTokenKey() && readIsRestored(cut);
    List<MetadataEntry> entries = new ArrayList<>();
    for (MetadataEntry entry : cut.getTokenEntriesList()) {
      String key = entry.getKey();
      if (key.contains(Protocol.REVOCATION_KEY_INFIX)) {
        entries.addFirst(entry.toBuilder().clearRevision().build());
      } else if (needsRecords && !isStandbyKey(key)) {
        // A revocation changes the record itself, which the promotion therefore copies.
        entries.add(
            entry.toBuilder()
                .clearRevision()
                .setKey(Protocol.PRIMARY_TOKEN_KEY_PREFIX + key)
                .build());
      }
    }
    if (needsRecords) {
      entries.add(
          MetadataEntry.newBuilder()
              .setKey(Protocol.LISTED_TOKENS_ONLY_KEY)
              .setValue(cut.getClusterIdBytes())
              .build());
    }
    return entries;
  }

  /** Returns whether the cluster of a backup got {@code key} while it was a standby. */
  static boolean isStandbyKey(String key) {
    return key.startsWith(Protocol.PRIMARY_TOKEN_KEY_PREFIX)
        || key.equals(Protocol.LISTED_TOKENS_ONLY_KEY);
  }

  private boolean readIsRestored(BackupManifest cut) throws IOException {
    if (isPrimaryRestored == null) {
      new BackupVerifier(location.cuts).checkFiles(List.of(cut.getMetadataFile()), Instant.MIN);
      List<MetadataEntry> entries = new ArrayList<>();
      CommandFiles.readCommands(
          location.cuts,
          cut.getMetadataFile(),
          command -> entries.addAll(command.getWriteMetadata().getEntriesList()));
      isPrimaryRestored =
          entries.stream().anyMatch(entry -> entry.getKey().equals(Protocol.RESTORE_ID_KEY));
    }
    return isPrimaryRestored;
  }
}
