package io.pinlog.raft;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The index range, terms and configurations of one group's log, without payloads. Its size does not
 * depend on the number of commands. WAL recovery rebuilds it by repeating the logged operations.
 */
public final class LogMetadata {
  /** Both maps are keyed by the first index with that value, and always cover the checkpoint. */
  private final NavigableMap<Long, Long> terms = new TreeMap<>();

  private final NavigableMap<Long, Configuration> configurations = new TreeMap<>();
  private Checkpoint checkpoint = Checkpoint.EMPTY;
  private Configuration lastConfiguration = Configuration.EMPTY;
  private long lastIndex;
  private long lastTerm;
  private long lastTermStartIndex;

  public LogMetadata(Checkpoint checkpoint) {
    resetLog(checkpoint);
  }

  /** Discards all entries. The next entry follows {@code newCheckpoint}. */
  public void resetLog(Checkpoint newCheckpoint) {
    terms.clear();
    configurations.clear();
    lastIndex = newCheckpoint.index();
    setCheckpoint(newCheckpoint);
  }

  /**
   * Discards the entries up to {@code newCheckpoint}, or all entries if the log does not contain
   * it. Ignores a checkpoint that is older than the current one.
   */
  public void compactLog(Checkpoint newCheckpoint) {
    if (containsEntry(newCheckpoint.index(), newCheckpoint.term())) {
      terms.headMap(newCheckpoint.index()).clear();
      configurations.headMap(newCheckpoint.index()).clear();
      setCheckpoint(newCheckpoint);
    } else if (newCheckpoint.index() >= checkpoint.index()) {
      resetLog(newCheckpoint);
    }
  }

  /** Discards the entries at and after {@code entry.index()}, then appends {@code entry}. */
  public void appendEntry(Entry entry) {
    long index = entry.index();
    checkRange(index, checkpoint.index() + 1, lastIndex + 1);
    if (index <= lastIndex) {
      terms.tailMap(index).clear();
      configurations.tailMap(index).clear();
      cacheLastValues();
    }
    lastIndex = index;
    if (entry.term() != lastTerm) {
      terms.put(index, entry.term());
      cacheLastValues();
    }
    if (entry.type() == EntryType.CONFIGURATION) {
      configurations.put(index, Configuration.readFrom(ByteBuffer.wrap(entry.data())));
      cacheLastValues();
    }
  }

  /** Appends entries of the last term up to {@code index}. None of them is a configuration. */
  public void extendLastTerm(long index) {
    checkRange(index, lastIndex, Long.MAX_VALUE);
    lastIndex = index;
  }

  public Checkpoint getCheckpoint() {
    return checkpoint;
  }

  public long getLastIndex() {
    return lastIndex;
  }

  public long getLastTerm() {
    return lastTerm;
  }

  /** Returns the latest configuration, committed or not. */
  public Configuration getConfiguration() {
    return lastConfiguration;
  }

  /** Returns the index of the latest configuration, or of the checkpoint if that covers it. */
  public long getConfigurationIndex() {
    return configurations.lastKey();
  }

  /** Returns whether an entry or the checkpoint has this index and term. */
  public boolean containsEntry(long index, long term) {
    return index >= checkpoint.index() && index <= lastIndex && getTerm(index) == term;
  }

  public long getTerm(long index) {
    checkRange(index, checkpoint.index(), lastIndex);
    return index >= lastTermStartIndex
        ? lastTerm
        : requireNonNull(terms.floorEntry(index)).getValue();
  }

  /** Returns the lowest retained index that has the same term as {@code index}. */
  public long getTermStartIndex(long index) {
    checkRange(index, checkpoint.index(), lastIndex);
    return requireNonNull(terms.floorKey(index));
  }

  public Checkpoint createCheckpoint(long index) {
    return new Checkpoint(
        index, getTerm(index), requireNonNull(configurations.floorEntry(index)).getValue());
  }

  private void setCheckpoint(Checkpoint newCheckpoint) {
    checkpoint = newCheckpoint;
    terms.put(checkpoint.index(), checkpoint.term());
    configurations.put(checkpoint.index(), checkpoint.configuration());
    cacheLastValues();
  }

  private void cacheLastValues() {
    lastTermStartIndex = terms.lastKey();
    lastTerm = requireNonNull(terms.lastEntry()).getValue();
    lastConfiguration = requireNonNull(configurations.lastEntry()).getValue();
  }

  private static void checkRange(long index, long minIndex, long maxIndex) {
    if (index < minIndex || index > maxIndex) {
      throw new IllegalArgumentException(
          "Expected a log index from " + minIndex + " to " + maxIndex + ", found " + index);
    }
  }
}
