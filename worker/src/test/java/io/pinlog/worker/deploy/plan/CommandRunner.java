package io.pinlog.worker.deploy.plan;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingState;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.RetirementStep;
import io.pinlog.api.v1.RollbackOptions;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Runs command lines on an {@link ApplicationModel}, with names in place of SHA-256 hashes.
 *
 * <pre>
 * jar NAME WORDS       defines a release; see JarSpecs
 * deploy, rollback, retire, finalize, with the flags of the command line
 * patch LIBS           replaces the libraries of each release X, by a copy X+
 * mismatch             reports a shadow mismatch
 * strip-tables         makes every generation one of feature level 3, without suppliers
 * set-current NAME     edits the current release of the last generation
 * upgrade              converts the deployment
 * </pre>
 */
final class CommandRunner {
  private static final Pattern RELEASE_ID = Pattern.compile("\\b[0-9a-f]{12}\\b");

  final ApplicationModel application = new ApplicationModel();

  /** Returns the notes of the rollout, or throws its refusal. */
  String runCommand(String line) {
    List<String> words = Splitter.on(' ').omitEmptyStrings().splitToList(line);
    int rolloutCount = application.finishedRollouts.size();
    try {
      startCommand(words);
    } catch (PinlogException e) {
      throw new PinlogException(e.getCode(), replaceIds(e.getFailure().getMessage()), e);
    }
    application.completeJobs();
    return application.finishedRollouts.size() == rolloutCount
        ? ""
        : replaceIds(String.join("\n", application.finishedRollouts.getLast().getNotesList()));
  }

  Deployment getDeployment() {
    return application.state.getDeployment();
  }

  /** Formats each binding whose key starts with {@code prefix}. */
  List<String> formatTable(String prefix) {
    return getDeployment().getBindingTable().getBindingsList().stream()
        .map(CommandRunner::formatBinding)
        .filter(line -> line.startsWith(prefix))
        .toList();
  }

  private static String formatBinding(Binding binding) {
    return BindingKeys.formatKey(binding.getKey())
        + BindingKeys.formatVersions(binding.getMinVersion(), binding.getMaxVersion())
        + " "
        + JarSpecs.getName(binding.getRelease())
        + (binding.getState() == BindingState.BINDING_ACTIVE
            ? ""
            : binding.getState().name().replace("BINDING_", " ").toLowerCase(Locale.ROOT))
        + (binding.getMinLockedVersion() > 0 ? " locked" : "");
  }

  private void startCommand(List<String> words) {
    switch (words.getFirst()) {
      case "jar" ->
          application.manifests.put(
              JarSpecs.getReleaseId(words.get(1)),
              JarSpecs.createManifest(words.get(1), words.subList(2, words.size())));
      case "deploy" -> {
        DeployOptions.Builder options =
            DeployOptions.newBuilder()
                .setTakeover(words.contains("--takeover"))
                .addAllRemoveProjections(listValues(words, "--remove-projection"))
                .addAllBinds(listBinds(words));
        listValues(words, "--ramp").forEach(text -> options.setRampPercent(Integer.parseInt(text)));
        application.startDeploy(
            application.getManifest(JarSpecs.getReleaseId(words.get(1))).toBuilder(), options);
      }
      case "rollback" -> {
        RollbackOptions.Builder options =
            RollbackOptions.newBuilder()
                .setPark(words.contains("--park"))
                .setKeep(words.contains("--keep"))
                .addAllBinds(listBinds(words));
        listValues(words, "--to").forEach(text -> options.setToGeneration(Long.parseLong(text)));
        application.startRollback(options.build());
      }
      case "retire" -> retireRelease(JarSpecs.getReleaseId(words.get(1)), listBinds(words));
      case "finalize" -> application.startFinalization();
      case "patch" -> patchReleases(ByteString.copyFromUtf8(words.get(1)));
      case "mismatch" -> application.reportMismatch(getDeployment().getGeneration());
      case "strip-tables" -> stripTables();
      case "set-current" -> setCurrentRelease(JarSpecs.getReleaseId(words.get(1)));
      case "upgrade" -> application.startUpgrade();
      default -> throw new IllegalArgumentException("Unknown command " + words);
    }
  }

  /** Like the client, it removes the fence after a refusal. */
  private void retireRelease(ByteString release, List<String> binds) {
    RetirementPlanner.VersionUsage unused = (_, _) -> Optional.empty();
    try {
      application.retireRelease(release.toStringUtf8(), unused, binds.toArray(String[]::new));
    } catch (PinlogException e) {
      application
          .startRetirement(release.toStringUtf8(), RetirementStep.RETIREMENT_CANCEL, unused)
          .completeJobs();
      throw e;
    }
  }

  private void patchReleases(ByteString libraries) {
    Map<ByteString, ByteString> copies = new LinkedHashMap<>();
    for (ByteString original : Deployments.getReferencedReleases(getDeployment())) {
      ByteString copy = JarSpecs.getReleaseId(JarSpecs.getName(original) + "+");
      application.manifests.put(
          copy,
          application.getManifest(original).toBuilder()
              .setRelease(copy)
              .setLibraryFingerprint(libraries)
              .build());
      copies.put(original, copy);
    }
    application.startPatch(copies);
  }

  private void stripTables() {
    ApplicationState.Builder state = application.state.toBuilder().clearCodeHistories();
    state.getDeploymentBuilder().clearBindingTable();
    application.state = state.build();
    application.generations.replaceAll(
        generation ->
            generation.toBuilder()
                .setDeployment(generation.getDeployment().toBuilder().clearBindingTable())
                .build());
  }

  private void setCurrentRelease(ByteString release) {
    application.state =
        application.state.toBuilder()
            .setDeployment(getDeployment().toBuilder().setCurrentRelease(release))
            .build();
    GenerationRecord.Builder last = application.generations.removeLast().toBuilder();
    last.getDeploymentBuilder().setCurrentRelease(release);
    application.generations.add(last.build());
  }

  private static List<String> listBinds(List<String> words) {
    List<String> binds = new ArrayList<>(listValues(words, "--bind"));
    binds.replaceAll(
        flag -> {
          String value = flag.substring(flag.indexOf('=') + 1);
          return Character.isUpperCase(value.charAt(0))
              ? flag.substring(0, flag.indexOf('=') + 1)
                  + ReleaseCode.formatRelease(JarSpecs.getReleaseId(value))
              : flag;
        });
    return binds;
  }

  private static List<String> listValues(List<String> words, String flag) {
    return IntStream.range(1, words.size())
        .filter(index -> words.get(index - 1).equals(flag))
        .mapToObj(words::get)
        .toList();
  }

  private static String replaceIds(String text) {
    return RELEASE_ID
        .matcher(text)
        .replaceAll(
            id -> JarSpecs.getName(ByteString.copyFrom(HexFormat.of().parseHex(id.group()))));
  }
}
