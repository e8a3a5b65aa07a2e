package io.pinlog.worker.archive;

import io.pinlog.api.v1.ArchiveReference;
import io.pinlog.engine.Release;
import io.pinlog.worker.logic.ReleaseCache;
import java.util.List;
import java.util.Optional;

/** The releases that replay one archived history. The cluster may have retired them. */
public record ArchivedReleases(Archive archive, List<ArchiveReference> segments) {
  /** Returns the release of the segment that has {@code position}, if it has one. Blocks. */
  public Optional<Release> findRelease(ReleaseCache cache, long position) {
    return segments.reversed().stream()
        .filter(segment -> segment.getFirstPosition() <= position)
        .findFirst()
        .map(ArchiveReference::getHash)
        .filter(id -> !id.isEmpty())
        .map(id -> cache.getRelease(id, () -> archive.readRelease(id)));
  }
}
