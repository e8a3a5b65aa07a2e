package io.pinlog.server.scrub;

import io.pinlog.api.v1.ScrubProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The progress of the unfinished scrubs of this node's groups. The file is not synced, because its
 * loss only makes a scrub start again. Thread-safe.
 */
final class ScrubProgressFile {
  private static final Logger LOG = LoggerFactory.getLogger(ScrubProgressFile.class);

  /** A group ID, a scrub ID and a slot. */
  private static final Pattern LINE =
      Pattern.compile("(?m)^([0-9]{1,9}) ([0-9a-f]{16}) ([0-9]{1,5});$");

  private final Path path;
  private final Map<Integer, ScrubProgress> progressByGroupId = new TreeMap<>();

  ScrubProgressFile(Path path) {
    this.path = path;
    try {
      LINE.matcher(Files.exists(path) ? Files.readString(path) : "")
          .results()
          .forEach(
              line ->
                  progressByGroupId.put(
                      Integer.parseInt(line.group(1)),
                      ScrubProgress.newBuilder()
                          .setScrubId(HexFormat.fromHexDigitsToLong(line.group(2)))
                          .setNextSlot(Integer.parseInt(line.group(3)))
                          .build()));
    } catch (IOException e) {
      LOG.warn("Cannot read {}, so unfinished scrubs start again: {}", path, e.toString());
    }
  }

  synchronized Set<Integer> getGroupIds() {
    return Set.copyOf(progressByGroupId.keySet());
  }

  /** The schedule, whose ID is 0, continues any scrub. A request continues only its own. */
  synchronized int getNextSlot(int groupId, long scrubId) {
    ScrubProgress progress = progressByGroupId.get(groupId);
    return progress != null && (scrubId == 0 || progress.getScrubId() == scrubId)
        ? progress.getNextSlot()
        : 0;
  }

  /** A null {@code progress} ends the group's scrub. */
  synchronized void saveProgress(int groupId, @Nullable ScrubProgress progress) {
    if (progress == null && !progressByGroupId.containsKey(groupId)) {
      return;
    }
    progressByGroupId.compute(groupId, (_, _) -> progress);
    StringBuilder text = new StringBuilder();
    progressByGroupId.forEach(
        (id, saved) ->
            text.append("%d %016x %d;\n".formatted(id, saved.getScrubId(), saved.getNextSlot())));
    try {
      Files.writeString(path, text);
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", path, e.toString());
    }
  }
}
