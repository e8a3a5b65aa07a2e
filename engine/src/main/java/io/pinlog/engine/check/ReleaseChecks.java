package io.pinlog.engine.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.PinlogException;
import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.v1.DowncasterManifest;
import io.pinlog.api.v1.EffectManifest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.UpcasterManifest;
import io.pinlog.engine.ProjectionDefinition;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.loading.ReleaseArchive;
import io.pinlog.engine.schema.ConversionRoutes;
import io.pinlog.engine.task.EffectDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The checks that need only one release. They read its bytecode and execute none of it. */
public final class ReleaseChecks {
  /** Lists packages and classes, one a line, that the determinism scan does not report. */
  private static final String TRUSTED_CLASSES_RESOURCE = "META-INF/pinlog/deterministic-classes";

  private static final String NONDETERMINISM_SUMMARY = "is not deterministic";
  private static final int MAX_REPORTED_VIOLATIONS = 20;

  private ReleaseChecks() {}

  /** Returns the release's manifest with its fingerprints and the outputs of its logic. */
  public static ReleaseManifest createManifest(Release release) {
    return createManifest(release, /* includesPermits= */ true);
  }

  /**
   * Like {@link #createManifest(Release)}, but the fingerprints of handlers and projectors cover
   * {@code permits} lists only if {@code includesPermits}. A stored manifest must include them. Any
   * other also has the fingerprints of their members, and of those of converters.
   */
  public static ReleaseManifest createManifest(Release release, boolean includesPermits) {
    ClassHierarchy hierarchy = new ClassHierarchy(release.getArchive());
    ReleaseArchive archive = release.getArchive();
    DeclaredMethods declarations = new DeclaredMethods(List.of());
    Function<Reachability, Map<String, Long>> members =
        code -> {
          if (includesPermits) {
            return Map.of();
          }
          declarations.addMethods(code);
          return MemberFingerprints.computeFingerprints(code, hierarchy, archive);
        };
    ReleaseManifest.Builder manifest = release.getManifest().toBuilder();
    for (LogicManifest.Builder logic : manifest.getLogicBuilderList()) {
      WorkflowDefinition workflow =
          release.getWorkflow(logic.getStreamType(), logic.getLogicVersion());
      List<Class<?>> roots = workflow.getRootClasses();
      for (UpcasterManifest.Builder upcaster : logic.getUpcastersBuilderList()) {
        Reachability code =
            Fingerprints.analyzeConverter(
                workflow
                    .findConverter(true, ConversionRoutes.getSchema(upcaster.getSource()))
                    .orElseThrow(),
                roots,
                hierarchy);
        upcaster
            .setFingerprint(Fingerprints.computeConverterFingerprint(code, archive))
            .putAllMemberFingerprints(members.apply(code));
      }
      for (DowncasterManifest.Builder downcaster : logic.getDowncastersBuilderList()) {
        Reachability code =
            Fingerprints.analyzeConverter(
                workflow
                    .findConverter(false, ConversionRoutes.getSchema(downcaster.getSource()))
                    .orElseThrow(),
                roots,
                hierarchy);
        downcaster
            .setFingerprint(Fingerprints.computeConverterFingerprint(code, archive))
            .putAllMemberFingerprints(members.apply(code));
      }
      Reachability reachability = new Reachability(hierarchy, roots);
      logic.setFingerprint(Fingerprints.computeFingerprint(reachability, release.getArchive()));
      logic.addAllOutputs(OutputScan.findOutputs(hierarchy, reachability, roots));
      RefusedSignals.addSignalClasses(hierarchy, reachability);
      ByteString refusalFingerprint =
          Fingerprints.computeFingerprint(reachability, release.getArchive());
      if (!refusalFingerprint.equals(logic.getFingerprint())) {
        logic.setRefusalFingerprint(refusalFingerprint);
      }
    }
    // A handler can reach a whole database driver, whose analysis would take seconds.
    ClassHierarchy ownClasses =
        new ClassHierarchy(release.getArchive(), /* includesLibraries= */ false);
    BiFunction<Class<?>, List<Class<?>>, Reachability> analysis =
        (root, decodedClasses) -> {
          Reachability reachability = new Reachability(ownClasses, List.of(root));
          reachability.addDecodedClasses(decodedClasses);
          return reachability;
        };
    for (EffectManifest.Builder effect : manifest.getEffectsBuilderList()) {
      EffectDefinition definition = release.findEffect(effect.getName()).orElseThrow();
      Reachability code =
          analysis.apply(definition.getHandlerClass(), definition.listDecodedClasses());
      effect.setFingerprint(Fingerprints.computeFingerprint(code, archive, includesPermits));
      if (code.addLibraryCallbacks(hierarchy)) {
        effect.setCallbackFingerprint(
            Fingerprints.computeFingerprint(code, archive, /* includesPermits= */ false));
      }
      effect.putAllMemberFingerprints(members.apply(code));
    }
    for (ProjectorManifest.Builder projector : manifest.getProjectorsBuilderList()) {
      ProjectionDefinition definition =
          release.findProjection(projector.getProjection().getName()).orElseThrow();
      Reachability code =
          analysis.apply(definition.getRootClasses().get(0), definition.listDecodedClasses());
      projector.setFingerprint(Fingerprints.computeFingerprint(code, archive, includesPermits));
      if (code.addLibraryCallbacks(hierarchy)) {
        projector.setCallbackFingerprint(
            Fingerprints.computeFingerprint(code, archive, /* includesPermits= */ false));
      }
      projector.putAllMemberFingerprints(members.apply(code));
    }
    if (!includesPermits) {
      declarations.addClassNames(archive);
      manifest.addAllDeclarationHashes(declarations.getHashes());
    }
    return manifest.setLibraryFingerprint(release.getArchive().computeLibraryHash()).build();
  }

  /**
   * Hashes a handler's code and libraries. A change runs a finished effect again, so unlike the
   * fingerprint of a manifest it omits {@code permits} lists, and the code of a request that the
   * handler does not call.
   */
  public static ByteString computeHandlerFingerprint(Release release, String effectName) {
    EffectDefinition effect = release.findEffect(effectName).orElseThrow();
    Reachability reachability =
        new Reachability(
            new ClassHierarchy(release.getArchive(), /* includesLibraries= */ false),
            List.of(effect.getHandlerClass()));
    reachability.addReceiverClasses(effect.listDecodedClasses());
    return Fingerprints.computeFingerprint(
            reachability, release.getArchive(), /* includesPermits= */ false)
        .concat(release.getArchive().computeLibraryHash());
  }

  /**
   * Throws {@code RELEASE_REFUSED} for a declaration that loads, but that no new release may have.
   */
  public static void checkDeclarations(Release release) {
    for (ProjectorManifest projector : release.getManifest().getProjectorsList()) {
      release.findProjection(projector.getProjection().getName()).orElseThrow().checkDeclaration();
    }
  }

  /** Returns why a node of release 0.4.0 cannot load {@code release}. */
  public static Optional<String> findFourthLevelError(Release release) {
    return release.getManifest().getProjectorsList().stream()
        .map(projector -> release.findProjection(projector.getProjection().getName()).orElseThrow())
        .flatMap(projector -> projector.findFourthLevelError().stream())
        .findFirst();
  }

  /** Throws {@code RELEASE_REFUSED}, with call paths, if logic can reach nondeterministic code. */
  public static void checkDeterminism(Release release) {
    checkDeterminism(release, logic -> EngineVersions.LATEST_VERSION, List::of);
  }

  /**
   * Like {@link #checkDeterminism(Release)}, but returns a description of what a release of {@code
   * replacedReleases} has too. Those may be older than a rule of the scan, and must be able to get
   * a hotfix.
   */
  public static Optional<String> checkDeterminism(
      Release release,
      ToIntFunction<LogicManifest> engineVersions,
      Supplier<List<Release>> replacedReleases) {
    List<String> violations = findViolations(release, engineVersions);
    List<String> added = new ArrayList<>(violations);
    for (Release replaced : violations.isEmpty() ? List.<Release>of() : replacedReleases.get()) {
      List<String> existing = new ArrayList<>(findViolations(replaced, engineVersions));
      existing.replaceAll(ReleaseChecks::removeSourcePositions);
      added.removeIf(violation -> existing.remove(removeSourcePositions(violation)));
    }
    refuseNondeterminism(added);
    return describeNondeterminism(violations);
  }

  /** Returns the message with which {@link #checkDeterminism} would refuse {@code release}. */
  public static Optional<String> findNondeterminism(Release release) {
    return findNondeterminism(release, logic -> EngineVersions.LATEST_VERSION);
  }

  public static Optional<String> findNondeterminism(
      Release release, ToIntFunction<LogicManifest> engineVersions) {
    return describeNondeterminism(findViolations(release, engineVersions));
  }

  private static Optional<String> describeNondeterminism(List<String> violations) {
    return violations.isEmpty()
        ? Optional.empty()
        : Optional.of(formatViolations(NONDETERMINISM_SUMMARY, violations));
  }

  /** Describes each projector for which a reset, a migration or a cancellation will be refused. */
  public static List<String> listProjectorWarnings(Release release) {
    List<String> warnings = new ArrayList<>();
    for (ProjectionManifest projection : release.getManifest().getProjectionsList()) {
      ProjectionDefinition projector = release.findProjection(projection.getName()).orElseThrow();
      if (projector.isStateUseUndeclared()) {
        warnings.add(
            "no workflow of %s can be reset, migrated or cancelled until the projector of %s declares whether that changes its rows. %s"
                .formatted(
                    projection.getStreamType(),
                    projection.getName(),
                    ProjectionBuilds.STATE_USE_ADVICE));
      } else if (projector.missesCancellations()) {
        warnings.add(
            "no workflow of %s can be cancelled: %s"
                .formatted(
                    projection.getStreamType(),
                    ProjectionDefinition.describeMissingMethod(projection)));
      }
    }
    return warnings;
  }

  /** Describes each logic version whose sets or maps will not behave as they are declared. */
  public static List<String> listCollectionWarnings(
      Release release, ToIntFunction<LogicManifest> engineVersions) {
    List<String> warnings = new ArrayList<>();
    for (LogicManifest logic : release.getManifest().getLogicList()) {
      if (engineVersions.applyAsInt(logic) == EngineVersions.FIRST_VERSION) {
        List<String> types =
            release
                .getWorkflow(logic.getStreamType(), logic.getLogicVersion())
                .listEngineDependentTypes();
        if (!types.isEmpty()) {
          warnings.add(
              "version %d of %s runs on engine version 1, which compares the elements or keys of %s by their JSON, and not with equals or compareTo. A logic version that is added at feature level 5 gets engine version 2"
                  .formatted(
                      logic.getLogicVersion(), logic.getStreamType(), String.join(" and ", types)));
        }
      }
    }
    return warnings;
  }

  /**
   * Refuses only what {@code patched} adds. The deployed {@code original} may be older than a rule
   * of the scan, and its source may be gone.
   */
  public static void checkPatch(Release original, Release patched) {
    checkDeterminism(patched, logic -> EngineVersions.FIRST_VERSION, () -> List.of(original));
  }

  /** An edit elsewhere in a file changes its line numbers and the numbers of its lambdas. */
  private static String removeSourcePositions(String violation) {
    return violation.replaceAll("(?m)(\\$\\d+)?\\([^()]+:\\d+\\)$", "");
  }

  private static List<String> findViolations(
      Release release, ToIntFunction<LogicManifest> engineVersions) {
    List<Class<?>> roots = listRootClasses(release);
    ClassHierarchy hierarchy = new ClassHierarchy(release.getArchive());
    DeterminismScan scan =
        new DeterminismScan(
            hierarchy,
            roots,
            listStateOnlyClasses(release, engineVersions),
            parseTrustedClasses(release.getArchive().readEntry(TRUSTED_CLASSES_RESOURCE)));
    return scan.findViolations();
  }

  /**
   * Refuses the calls of logging libraries that a deploy would refuse, in a release without a JAR.
   * It reads the classes in directories of the class path, which are a project's own.
   */
  public static void checkLogging(Release release) {
    List<Class<?>> roots = listRootClasses(release);
    ClassLoader loader = roots.get(0).getClassLoader();
    ClassHierarchy hierarchy =
        new ClassHierarchy(file -> readProjectFile(loader, file), file -> true);
    refuseNondeterminism(
        LoggingScan.findViolations(
            new Reachability(hierarchy, roots).getPaths(),
            parseTrustedClasses(readProjectFile(loader, TRUSTED_CLASSES_RESOURCE))));
  }

  /** Returns the classes that only the states of engine version 2 or later are decoded into. */
  private static Set<Class<?>> listStateOnlyClasses(
      Release release, ToIntFunction<LogicManifest> engineVersions) {
    Set<Class<?>> classes = new HashSet<>();
    Set<Class<?>> excluded = new HashSet<>();
    for (LogicManifest logic : release.getManifest().getLogicList()) {
      WorkflowDefinition workflow =
          release.getWorkflow(logic.getStreamType(), logic.getLogicVersion());
      (engineVersions.applyAsInt(logic) == EngineVersions.FIRST_VERSION ? excluded : classes)
          .addAll(workflow.listStateClasses());
      excluded.addAll(workflow.listEventClasses());
    }
    for (ProjectionManifest projection : release.getManifest().getProjectionsList()) {
      excluded.addAll(release.findProjection(projection.getName()).orElseThrow().getRootClasses());
    }
    classes.removeAll(excluded);
    return classes;
  }

  private static List<Class<?>> listRootClasses(Release release) {
    List<Class<?>> roots = new ArrayList<>();
    for (LogicManifest logic : release.getManifest().getLogicList()) {
      roots.addAll(
          release.getWorkflow(logic.getStreamType(), logic.getLogicVersion()).getRootClasses());
    }
    for (ProjectionManifest projection : release.getManifest().getProjectionsList()) {
      roots.addAll(release.findProjection(projection.getName()).orElseThrow().getRootClasses());
    }
    return roots;
  }

  private static byte @Nullable [] readProjectFile(ClassLoader loader, String name) {
    URL location = loader.getResource(name);
    if (location == null || !location.getProtocol().equals("file")) {
      return null;
    }
    try (InputStream input = location.openStream()) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + location, e);
    }
  }

  private static void refuseNondeterminism(List<String> violations) {
    if (!violations.isEmpty()) {
      throw new PinlogException(
          ErrorCode.RELEASE_REFUSED,
          formatViolations(NONDETERMINISM_SUMMARY, violations)
              + "\nIf this code cannot affect decisions, list its class or package in "
              + TRUSTED_CLASSES_RESOURCE
              + ".");
    }
  }

  /** Throws {@code RELEASE_REFUSED} unless {@code violations} is empty. */
  public static void refuseViolations(String summary, List<String> violations) {
    if (!violations.isEmpty()) {
      throw new PinlogException(ErrorCode.RELEASE_REFUSED, formatViolations(summary, violations));
    }
  }

  private static String formatViolations(String summary, List<String> violations) {
    StringBuilder message = new StringBuilder("The release " + summary + ":");
    violations.stream()
        .limit(MAX_REPORTED_VIOLATIONS)
        .forEach(violation -> message.append("\n  ").append(violation));
    if (violations.size() > MAX_REPORTED_VIOLATIONS) {
      message
          .append("\n  and ")
          .append(violations.size() - MAX_REPORTED_VIOLATIONS)
          .append(" more");
    }
    return message.toString();
  }

  private static Predicate<String> parseTrustedClasses(byte @Nullable [] resource) {
    List<String> names =
        resource == null
            ? List.of()
            : new String(resource, UTF_8)
                .replace("\uFEFF", "")
                .lines()
                .map(line -> line.strip().replace('.', '/'))
                .toList();
    return className ->
        names.stream()
            .anyMatch(
                name ->
                    className.equals(name)
                        || className.startsWith(name + "/")
                        || className.startsWith(name + "$"));
  }
}
