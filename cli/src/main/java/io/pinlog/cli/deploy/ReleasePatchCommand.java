package io.pinlog.cli.deploy;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ReleaseClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "patch",
    description =
        "Replace a nested library in an application's deployed releases, as one takeover.")
final class ReleasePatchCommand extends ProgressCommand {
  /** Fixed, so that repeating a patch gives the same releases and reuses their snapshots. */
  private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

  @Parameters(paramLabel = "APP", description = "The application.")
  private String application = "";

  @Option(
      names = "--replace",
      required = true,
      paramLabel = "NAME.jar",
      description = "The library's file name under lib/ in the releases, which it keeps.")
  private String oldLibraryName = "";

  @Option(
      names = "--with",
      required = true,
      paramLabel = "FILE.jar",
      description = "The new library.")
  private Path newLibrary = Path.of("");

  @Option(names = "--dry-run", description = "Run every check and replay, but change nothing.")
  private boolean dryRun;

  @Mixin private AcceptedFields acceptedFields = new AcceptedFields();

  @Option(
      names = "--skip-unreplayable",
      description =
          "Skip the comparison of streams on which the previous release exceeds its time or memory limit.")
  private boolean skipUnreplayable;

  @Override
  protected void runCommand(PinlogClient client) throws IOException {
    if (!Files.isRegularFile(newLibrary) || !newLibrary.toString().endsWith(".jar")) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "--with: expected an existing .jar file, found " + newLibrary);
    }
    DeployClient deploys = new DeployClient(client);
    RolloutRequest.Builder request =
        RolloutRequest.newBuilder()
            .setRequestId(UUID.randomUUID().toString())
            .setApplication(application)
            .addAllAcceptedFields(acceptedFields.paths)
            .setSkipUnreplayable(skipUnreplayable)
            .setDryRun(dryRun);
    Path originalJar = Files.createTempFile("pinlog-original-", ".jar");
    Path patchedJar = Files.createTempFile("pinlog-patched-", ".jar");
    try {
      Set<ByteString> listedReleases = new HashSet<>();
      Queue<ByteString> pendingReleases = new ArrayDeque<>();
      // Copying can take minutes, during which a pipeline may deploy further releases.
      while (!pendingReleases.isEmpty()
          || pendingReleases.addAll(
              listReleases(client).stream().filter(listedReleases::add).toList())) {
        ByteString release = pendingReleases.remove();
        await(new ReleaseClient(client).downloadRelease(release, originalJar));
        if (replaceLibrary(release, originalJar, patchedJar)) {
          ByteString patched = await(deploys.uploadRelease(patchedJar)).getRelease();
          request
              .getPatchBuilder()
              .addReplacementsBuilder()
              .setOriginal(release)
              .setPatched(patched);
          printProgress(
              "Patched release "
                  + RolloutText.formatRelease(release)
                  + " as "
                  + RolloutText.formatRelease(patched));
        }
      }
    } finally {
      Files.deleteIfExists(originalJar);
      Files.deleteIfExists(patchedJar);
    }
    if (!request.hasPatch()) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND,
          "No deployed release of application %s contains lib/%s"
              .formatted(application, oldLibraryName));
    }
    printRollout(await(deploys.runRollout(request.build(), this::printRolloutProgress)));
  }

  private List<ByteString> listReleases(PinlogClient client) {
    return await(new DeployClient(client).listApplications()).stream()
        .map(ApplicationState::getDeployment)
        .filter(deployment -> deployment.getApplication().equals(application))
        .flatMap(deployment -> Deployments.getReferencedReleases(deployment).stream())
        .toList();
  }

  /** Returns false, and writes nothing, if {@code originalJar} does not contain the library. */
  private boolean replaceLibrary(ByteString release, Path originalJar, Path patchedJar)
      throws IOException {
    String oldEntryName = "lib/" + oldLibraryName;
    try (ZipFile original = new ZipFile(originalJar.toFile())) {
      if (original.getEntry(oldEntryName) == null) {
        List<String> libraries =
            original.stream()
                .map(ZipEntry::getName)
                .filter(name -> name.matches("lib/.+\\.jar"))
                .toList();
        printProgress(
            "Skipped release %s: expected %s, found %s"
                .formatted(RolloutText.formatRelease(release), oldEntryName, libraries));
        return false;
      }
      try (ZipOutputStream patched = new ZipOutputStream(Files.newOutputStream(patchedJar))) {
        for (ZipEntry entry : Collections.list(original.entries())) {
          boolean replaced = entry.getName().equals(oldEntryName);
          // The name stays, so that the next patch finds the library in this release too.
          ZipEntry header = new ZipEntry(entry.getName());
          header.setTimeLocal(ENTRY_TIME);
          patched.putNextEntry(header);
          try (var content =
              replaced ? Files.newInputStream(newLibrary) : original.getInputStream(entry)) {
            content.transferTo(patched);
          }
        }
      }
      return true;
    }
  }
}
