package io.pinlog.api;

import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupPiece;

/** Names the pieces of a backup by their content, so that no write can damage an earlier one. */
public final class BackupPieces {
  /** Starts the name of an object that shows a node that it reaches a backup's location. */
  public static final String PROBE_PREFIX = "progress/probe-";

  private BackupPieces() {}

  public static boolean isProbeName(String name) {
    return name.matches(PROBE_PREFIX + "[0-9a-f-]+");
  }

  public static String formatDirectory(int groupId) {
    return "partition-" + groupId;
  }

  public static String formatName(BackupPiece piece) {
    return formatDirectory(piece.getGroupId()) + "/" + Hashes.formatHex(piece.getSha256());
  }

  public static BackupFile describeFile(BackupPiece piece) {
    return BackupFile.newBuilder()
        .setName(formatName(piece))
        .setSizeBytes(piece.getSizeBytes())
        .setSha256(piece.getSha256())
        .build();
  }
}
