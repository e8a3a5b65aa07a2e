package io.pinlog.server.scrub;

import io.pinlog.api.v1.WriteHash;
import io.pinlog.core.WriteHashes;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares one replica's writes with those of its peers, one range of log entries at a time. */
final class WriteComparison {
  enum Verdict {
    /** A majority has the same hash, or the peers have not answered. */
    NO_DIFFERENCE,
    /** A majority of the voters agree on another hash. */
    MINORITY,
    /** A peer has another hash, and no hash has a majority. */
    UNDECIDED
  }

  /** A peer that has restarted since the start of a range never answers. */
  static final int MAX_ROUND_COUNT = 6;

  private final int groupId;
  private long comparedIndex;
  private int roundCount;
  private boolean hasDifference;
  private @Nullable WriteHash adoptedQuestion;
  private volatile @Nullable WriteHash question;

  WriteComparison(int groupId) {
    this.groupId = groupId;
  }

  /** Returns the range in question, with this replica's hash. Thread-safe. */
  @Nullable WriteHash findQuestion() {
    return question;
  }

  /** Returns whether a peer has another hash for the range in question, which is undecided. */
  boolean hasDifference() {
    return hasDifference;
  }

  /**
   * Asks about a peer's range if the hashes differ there. This replica's own range may begin before
   * the peer's restart, and only the peer would then doubt its state.
   */
  void adoptDifference(WriteHashes hashes, WriteHash peerQuestion) {
    WriteHash own = answerQuestion(hashes, peerQuestion);
    if (!hasDifference
        && own != null
        && !own.equals(peerQuestion)
        && !own.equals(adoptedQuestion)) {
      adoptedQuestion = own;
      question = own;
      roundCount = 0;
      hasDifference = true;
    }
  }

  /**
   * Runs one round.
   *
   * @param answers the latest of each other voter, for any range
   * @param isVoter whether this replica's own hash counts
   */
  Verdict compareWrites(
      WriteHashes hashes, List<WriteHash> answers, int voterCount, boolean isVoter) {
    WriteHash own = question;
    Verdict verdict = Verdict.NO_DIFFERENCE;
    // After an import, the question is about a state that no longer exists.
    if (own != null && own.getFromIndex() >= hashes.getStartIndex()) {
      Map<Long, Long> voterCounts =
          answers.stream()
              .filter(answer -> answer.toBuilder().setHash(own.getHash()).build().equals(own))
              .map(WriteHash::getHash)
              .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
      hasDifference |= voterCounts.keySet().stream().anyMatch(hash -> hash != own.getHash());
      if (voterCounts.getOrDefault(own.getHash(), 0L) + (isVoter ? 1 : 0) <= voterCount / 2) {
        if (voterCounts.values().stream().anyMatch(count -> count > voterCount / 2)) {
          verdict = Verdict.MINORITY;
        } else if (++roundCount < MAX_ROUND_COUNT) {
          return verdict;
        } else if (hasDifference) {
          verdict = Verdict.UNDECIDED;
        }
      }
      if (!own.equals(adoptedQuestion)) {
        comparedIndex = own.getToIndex();
      }
    }
    hasDifference = false;
    roundCount = 0;
    question = createQuestion(hashes);
    return verdict;
  }

  /** A busy group's range has the bounds whose sums its peers keep longest. */
  private @Nullable WriteHash createQuestion(WriteHashes hashes) {
    long startIndex = hashes.getStartIndex();
    long fromIndex = Math.max(comparedIndex, startIndex);
    long toIndex = hashes.getLastIndex();
    int interval = WriteHashes.COARSE_INTERVAL;
    if (toIndex - fromIndex > interval) {
      fromIndex = Math.max(fromIndex / interval, Math.ceilDiv(startIndex, interval)) * interval;
      toIndex = toIndex / interval * interval;
    }
    WriteHash.Builder range =
        WriteHash.newBuilder().setGroupId(groupId).setFromIndex(fromIndex).setToIndex(toIndex);
    WriteHash next = fromIndex < toIndex ? answerQuestion(hashes, range.build()) : null;
    if (next == null) {
      comparedIndex = Math.max(comparedIndex, toIndex);
    }
    return next;
  }

  static @Nullable WriteHash answerQuestion(WriteHashes hashes, WriteHash range) {
    return hashes.findHash(range.getFromIndex(), range.getToIndex()).stream()
        .mapToObj(hash -> range.toBuilder().setHash(hash).build())
        .findAny()
        .orElse(null);
  }
}
