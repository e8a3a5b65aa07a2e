package io.pinlog.server.scrub;

import io.pinlog.api.DurableFiles;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The local replicas that have differed from a peer without a majority for either. A file keeps
 * them, because a restart discards the hashes that showed the difference. Thread-safe.
 */
final class UndecidedReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(UndecidedReplicas.class);
  private static final Pattern LINE = Pattern.compile("(?m)^([0-9]{1,9});$");

  /** A majority has confirmed the slots below {@code nextSlot}, at or after {@code logIndex}. */
  private record Difference(long logIndex, int nextSlot) {}

  private final Path path;
  private final Map<Integer, Difference> differences = new ConcurrentHashMap<>();

  UndecidedReplicas(Path path) {
    this.path = path;
    try {
      LINE.matcher(Files.exists(path) ? Files.readString(path, StandardCharsets.ISO_8859_1) : "")
          .results()
          .forEach(line -> differences.put(Integer.parseInt(line.group(1)), new Difference(0, 0)));
    } catch (IOException e) {
      LOG.warn("Cannot read {}: {}", path, e.toString());
    }
  }

  /** Does not block. */
  Set<Integer> getGroupIds() {
    return Set.copyOf(differences.keySet());
  }

  synchronized void addGroup(int groupId, long logIndex) {
    if (differences.put(groupId, new Difference(logIndex, 0)) == null) {
      saveGroupIds();
    }
  }

  /** Removes the group once a majority has confirmed all slots since the difference. */
  synchronized void confirmSlots(int groupId, long logIndex, SlotRange slots) {
    Difference difference = differences.get(groupId);
    if (difference == null
        || logIndex < difference.logIndex()
        || slots.getStart() > difference.nextSlot()) {
      return;
    }
    if (slots.getEnd() < Slots.COUNT) {
      differences.put(groupId, new Difference(difference.logIndex(), slots.getEnd()));
    } else {
      removeGroup(groupId);
    }
  }

  /** Blocks only if the group is undecided. */
  void removeGroup(int groupId) {
    if (differences.remove(groupId) != null) {
      saveGroupIds();
    }
  }

  private synchronized void saveGroupIds() {
    try {
      Files.writeString(
          path, differences.keySet().stream().map(id -> id + ";\n").collect(Collectors.joining()));
      DurableFiles.syncPath(path);
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", path, e.toString());
    }
  }
}
