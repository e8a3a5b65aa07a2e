package io.pinlog.simulator.workflow;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.engine.Release;
import java.util.HashMap;
import java.util.Map;

/**
 * The loaded {@link ReleaseVariant}s. Consecutive runs on one thread share them, because loading
 * takes longer than a run. Concurrent runs do not, because they would contend for their locks.
 */
final class SampleReleases {
  private static final ThreadLocal<SampleReleases> INSTANCES =
      ThreadLocal.withInitial(SampleReleases::new);

  private final Map<ByteString, Release> releases = new HashMap<>();

  private SampleReleases() {
    for (ReleaseVariant variant : ReleaseVariant.values()) {
      releases.put(variant.releaseId, Release.load(variant.jar.toByteArray()));
    }
  }

  static SampleReleases getForCurrentThread() {
    return INSTANCES.get();
  }

  Release getRelease(ByteString releaseId) {
    return requireNonNull(releases.get(releaseId));
  }
}
