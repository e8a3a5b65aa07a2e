package io.pinlog.cli.deploy;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.client.DeployClient;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Parameters;

/** A release, named by a prefix of its SHA-256. */
final class ReleaseParameter {
  @Parameters(
      paramLabel = "RELEASE",
      description = "A deployed release's SHA-256, or a unique prefix of it.")
  private String prefix = "";

  ReleaseManifest fetchManifest(DeployClient deploys) {
    List<ByteString> matches =
        await(deploys.listApplications()).stream()
            .flatMap(state -> Deployments.getRetainedReleases(state).stream())
            .filter(
                release -> Hashes.formatHex(release).startsWith(prefix.toLowerCase(Locale.ROOT)))
            .toList();
    if (matches.size() != 1) {
      throw new PinlogException(
          matches.isEmpty() ? ErrorCode.NOT_FOUND : ErrorCode.INVALID_ARGUMENT,
          "Expected one deployed release whose SHA-256 starts with \"%s\", found %d. See `pinlog release list`."
              .formatted(prefix, matches.size()));
    }
    return await(deploys.getManifest(matches.getFirst()));
  }
}
