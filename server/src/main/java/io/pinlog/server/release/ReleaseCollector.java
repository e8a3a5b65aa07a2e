package io.pinlog.server.release;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the JARs of refused deploys, dry runs and retired releases. It counts passes instead of
 * reading a clock, so neither a clock change nor downtime shortens the retention. Thread-safe.
 */
final class ReleaseCollector {
  static final int RETENTION_PASS_COUNT = 24;

  private static final Logger LOG = LoggerFactory.getLogger(ReleaseCollector.class);

  private final ReleaseFiles files;
  private final Map<ByteString, Integer> unusedPassCounts = new HashMap<>();

  ReleaseCollector(ReleaseFiles files) {
    this.files = files;
  }

  /** Restarts the release's retention. A deploy does so before it references the release. */
  synchronized void markUsed(ByteString release) {
    unusedPassCounts.remove(release);
  }

  /**
   * Deletes the JARs that have been unused for {@link #RETENTION_PASS_COUNT} earlier passes.
   *
   * @param retained the releases that the metadata group lists
   * @param referenced the releases that the local replicas use
   */
  void runPass(Set<ByteString> retained, Set<ByteString> referenced) throws IOException {
    // Metadata that lacks a release in use is not evidence that any other release is unused.
    boolean consistent = retained.containsAll(referenced);
    for (ByteString release : files.listReleases()) {
      if (!consistent || retained.contains(release)) {
        markUsed(release);
      } else {
        countUnusedPass(release);
      }
    }
  }

  private synchronized void countUnusedPass(ByteString release) throws IOException {
    if (unusedPassCounts.merge(release, 1, Integer::sum) > RETENTION_PASS_COUNT) {
      files.deleteRelease(release);
      unusedPassCounts.remove(release);
      LOG.info("Deleted release {}, which no application uses", Hashes.formatHex(release));
    }
  }
}
