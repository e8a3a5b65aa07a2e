package io.pinlog.simulator.workflow;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.engine.Release;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Loaded releases. Consecutive runs on one thread share them, because loading takes longer than a
 * run. Concurrent runs must not, because they would contend for their locks.
 */
final class SampleReleases {
  private final Map<ByteString, ByteString> jars = new HashMap<>();
  private final Map<ByteString, Release> releases = new HashMap<>();

  SampleReleases(List<ByteString> releaseJars) {
    for (ByteString jar : releaseJars) {
      Release release = Release.load(jar.toByteArray());
      jars.put(release.getId(), jar);
      releases.put(release.getId(), release);
    }
  }

  byte[] getJar(ByteString releaseId) {
    return requireNonNull(jars.get(releaseId)).toByteArray();
  }

  Release getRelease(ByteString releaseId) {
    return requireNonNull(releases.get(releaseId));
  }
}
