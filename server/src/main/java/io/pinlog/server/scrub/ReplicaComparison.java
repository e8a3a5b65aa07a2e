package io.pinlog.server.scrub;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.ReplicaScrubResult;
import io.pinlog.api.v1.ScrubVerdict;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Decides which replicas of a group to rebuild.
 *
 * <p>A replica with valid checksums is rebuilt only if a majority of all voters agree on another
 * hash. A corrupt one is also rebuilt if there are intact ones and they agree. A replica keeps
 * voting while it is rebuilt.
 */
final class ReplicaComparison {
  private final int voterCount;
  private final Map<ByteString, Integer> hashCounts = new HashMap<>();

  /** All {@code results} are of one log index. */
  ReplicaComparison(int voterCount, Collection<ReplicaScrubResult> results) {
    this.voterCount = voterCount;
    results.stream()
        .filter(ReplicaScrubResult::hasHash)
        .forEach(result -> hashCounts.merge(result.getHash(), 1, Integer::sum));
  }

  Optional<ByteString> findMajorityHash() {
    return hashCounts.entrySet().stream()
        .filter(entry -> entry.getValue() > voterCount / 2)
        .map(Map.Entry::getKey)
        .findAny();
  }

  ScrubVerdict createVerdict(ReplicaScrubResult result) {
    Optional<ByteString> majorityHash = findMajorityHash();
    ScrubVerdict.Builder verdict = ScrubVerdict.newBuilder();
    if (result.hasCorruption()) {
      verdict.setRebuild(majorityHash.isPresent() || hashCounts.size() == 1);
      verdict.setProblem(
          (verdict.getRebuild()
                  ? "is corrupt: "
                  : "is corrupt, and too few replicas are intact to rebuild it: ")
              + result.getCorruption());
    } else if (hashCounts.size() > 1 && !majorityHash.equals(Optional.of(result.getHash()))) {
      verdict.setRebuild(majorityHash.isPresent());
      verdict.setProblem(
          "has the hash %s at index %d, and %s"
              .formatted(
                  Hashes.formatHex(result.getHash()),
                  result.getLogIndex(),
                  majorityHash
                      .map(hash -> "the majority has " + Hashes.formatHex(hash))
                      .orElse("no majority agrees on one")));
    }
    return verdict.setConfirmed(majorityHash.equals(Optional.of(result.getHash()))).build();
  }
}
