package io.pinlog.local.legacy;

import java.io.IOException;
import java.util.Map;

/** Where the legacy tables are stored. */
interface LegacyBackend extends AutoCloseable {
  /** Stores revision 0 of the claims with IDs below {@code claimCount}. */
  void seedClaims(int claimCount) throws IOException;

  /** Returns the {@code source} section of the import configuration. */
  Map<String, String> getSourceSettings();

  Session openSession();

  /** Stops accepting writes and marks the end of the feed, unless the importer does that itself. */
  void requestFence() throws IOException;

  @Override
  void close() throws IOException;

  /** One writer's connection. */
  interface Session extends AutoCloseable {
    /** Commits the claim's next transaction. Returns false if the fence refused it. */
    boolean commitRevision(int claimId, int revision) throws IOException, InterruptedException;

    @Override
    default void close() throws IOException {}
  }
}
