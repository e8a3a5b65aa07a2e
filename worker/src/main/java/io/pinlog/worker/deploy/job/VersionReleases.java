package io.pinlog.worker.deploy.job;

import com.google.protobuf.ByteString;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.worker.extension.WorkerContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A job's releases by stream type and logic version. */
final class VersionReleases {
  private final Map<String, Map<Integer, ByteString>> releasesByType = new HashMap<>();

  VersionReleases(List<VersionRelease> targets) {
    for (VersionRelease target : targets) {
      releasesByType
          .computeIfAbsent(target.getStreamType(), _ -> new HashMap<>())
          .put(target.getLogicVersion(), target.getRelease());
    }
  }

  Set<String> getStreamTypes() {
    return releasesByType.keySet();
  }

  List<WorkerContext.Preparation> createPreparations(List<StreamHead> heads) {
    return heads.stream()
        .map(
            head ->
                new WorkerContext.Preparation(
                    head.getStreamId(), head.getPin().getLogicVersion(), getRelease(head)))
        .toList();
  }

  /** Returns the release of the stream's current version; empty if there is none. */
  ByteString getRelease(StreamHead head) {
    return getRelease(head.getStreamId(), head.getPin());
  }

  ByteString getRelease(String streamId, Pin pin) {
    return releasesByType
        .getOrDefault(StreamIds.getType(streamId), Map.of())
        .getOrDefault(pin.getLogicVersion(), ByteString.EMPTY);
  }
}
