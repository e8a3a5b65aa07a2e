package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.PatchOptions;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * A patch replaces its library in every release of the generation that it follows. Its client lists
 * the releases minutes earlier, and any rollout can add one meanwhile.
 */
final class PatchCoverage {
  private PatchCoverage() {}

  /** Throws {@code CONFLICT} if a release that the patch omits has another copy of its library. */
  static void checkCoverage(Deployment current, PatchOptions options, ReleaseCode code) {
    Set<ByteString> omittedReleases = Deployments.getReferencedReleases(current);
    Map<String, ByteString> newHashes = new HashMap<>();
    for (PatchOptions.Replacement replacement : options.getReplacementsList()) {
      omittedReleases.remove(replacement.getOriginal());
      Map<String, ByteString> originalHashes = code.getLibraryHashes(replacement.getOriginal());
      code.getLibraryHashes(replacement.getPatched())
          .forEach(
              (name, hash) -> {
                if (!hash.equals(originalHashes.get(name))) {
                  newHashes.put(name, hash);
                }
              });
    }
    for (ByteString release : omittedReleases) {
      newHashes.forEach(
          (name, hash) -> {
            if (!code.getLibraryHashes(release).getOrDefault(name, hash).equals(hash)) {
              throw new PinlogException(
                  ErrorCode.CONFLICT,
                  "Application %s: the patch omits release %s, which has lib/%s in generation %d. Nothing has changed. Repeat the patch, so that it includes that release."
                      .formatted(
                          current.getApplication(),
                          ReleaseCode.formatRelease(release),
                          name,
                          current.getGeneration()));
            }
          });
    }
  }
}
