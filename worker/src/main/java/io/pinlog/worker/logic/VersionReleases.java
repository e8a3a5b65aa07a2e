package io.pinlog.worker.logic;

import com.google.protobuf.ByteString;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.VersionRelease;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A job's releases by stream type and logic version. */
public final class VersionReleases {
  private final List<VersionRelease> targets;
  private final Map<String, Map<Integer, ByteString>> releasesByType = new HashMap<>();

  public VersionReleases(List<VersionRelease> targets) {
    this.targets = targets;
    for (VersionRelease target : targets) {
      releasesByType
          .computeIfAbsent(target.getStreamType(), _ -> new HashMap<>())
          .put(target.getLogicVersion(), target.getRelease());
    }
  }

  public Set<String> getStreamTypes() {
    return releasesByType.keySet();
  }

  public List<VersionRelease> listTargets() {
    return targets;
  }

  /** Returns a filter that matches at least the streams that are pinned to these versions. */
  public ListStreamsRequest.Builder createFilter() {
    return ListStreamsRequest.newBuilder()
        .setStreamType(releasesByType.size() == 1 ? targets.getFirst().getStreamType() : "")
        .addAllLogicVersions(
            targets.stream().map(VersionRelease::getLogicVersion).distinct().toList());
  }

  /** Returns the release of the stream's current version; empty if there is none. */
  public ByteString getRelease(StreamHead head) {
    return getRelease(head.getStreamId(), head.getPin());
  }

  public ByteString getRelease(String streamId, Pin pin) {
    return releasesByType
        .getOrDefault(StreamIds.getType(streamId), Map.of())
        .getOrDefault(pin.getLogicVersion(), ByteString.EMPTY);
  }
}
