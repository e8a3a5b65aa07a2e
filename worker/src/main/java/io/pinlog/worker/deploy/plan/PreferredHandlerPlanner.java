package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.Supplier;
import io.pinlog.api.v1.SupplierKind;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.engine.check.SchemaCheck;
import io.pinlog.worker.deploy.plan.DeploymentEditor.VersionKey;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the handlers that a logic version takes from its own release before the current one.
 *
 * <p>The last deploy of a handler wins. A ramping JAR deploys its handlers to the versions that it
 * ramps. A JAR that becomes current deploys them to its own and all lower versions, and those that
 * it changes to every version, except one that ramps above 0% with its own change of them. Pausing
 * a ramp deploys nothing.
 */
final class PreferredHandlerPlanner {
  /** Equal sets of handlers must give equal deployments. */
  private static final Comparator<Supplier> ORDER =
      Comparator.comparing(Supplier::getStreamType)
          .thenComparingInt(Supplier::getSchemaVersion)
          .thenComparing(Supplier::getName);

  private record HandlerCode(ByteString classes, ByteString libraries) {}

  private final Deployment planned;
  private final Predicate<ByteString> isRetained;
  private final Function<ByteString, ReleaseManifest> manifests;

  /** Gives comparable fingerprints, but loads the JAR. */
  private final Function<ByteString, ReleaseManifest> analyzer;

  PreferredHandlerPlanner(
      Deployment planned,
      Predicate<ByteString> isRetained,
      Function<ByteString, ReleaseManifest> manifests,
      Function<ByteString, ReleaseManifest> analyzer) {
    this.planned = planned;
    this.isRetained = isRetained;
    this.manifests = manifests;
    this.analyzer = analyzer;
  }

  /** Returns the preferred handlers of {@code generation}, with each version's planned release. */
  Set<Supplier> listHandlers(Deployment generation) {
    Set<Supplier> handlers = new TreeSet<>(ORDER);
    for (StreamTypeDeployment type : generation.getStreamTypesList()) {
      handlers.addAll(listOwnHandlers(type.getStreamType(), type.getRampVersion()));
    }
    Stream.concat(
            generation.getPreferredHandlers().getHandlersList().stream(),
            generation.getSuppliersList().stream().filter(Suppliers::isLimitedToVersion))
        .map(handler -> new VersionKey(handler.getStreamType(), handler.getSchemaVersion()))
        .distinct()
        .forEach(key -> handlers.addAll(listOwnHandlers(key.streamType(), key.logicVersion())));
    handlers.removeIf(
        handler ->
            !Suppliers.prefersOwnHandler(
                generation,
                handler.getStreamType(),
                handler.getSchemaVersion(),
                handler.getName()));
    return handlers;
  }

  Set<Supplier> planDeploy(Deployment previous, DeployOptions options) {
    Set<Supplier> handlers = listHandlers(previous);
    if (options.getRelease().equals(planned.getCurrentRelease())) {
      handlers.removeIf(handler -> isReplaced(handler, previous, options.getRelease()));
    }
    if (DeployPlanner.isRamp(options)) {
      DeployPlanner.getLatestVersions(manifests.apply(options.getRelease()))
          .forEach(
              (streamType, version) -> {
                boolean onlyPauses =
                    options.getRampPercent() == 0
                        && isRamping(previous, streamType, version)
                        && getRelease(previous, streamType, version)
                            .equals(getRelease(planned, streamType, version));
                if (isRamping(planned, streamType, version) && !onlyPauses) {
                  handlers.addAll(listOwnHandlers(streamType, version));
                }
              });
    } else {
      // An outdated JAR deploys no handler, even to a version that it takes over.
      handlers.removeIf(
          handler ->
              !handler
                  .getRelease()
                  .equals(
                      getRelease(previous, handler.getStreamType(), handler.getSchemaVersion())));
    }
    return handlers;
  }

  /**
   * Returns the preferred handlers that one of the latest deploys would have replaced at feature
   * level 3. Any later ramp, patch, rollback or reversal has chosen the handlers itself.
   */
  Set<Supplier> listOutdatedHandlers(List<GenerationRecord> generations) {
    Set<Supplier> outdatedHandlers = new HashSet<>();
    for (int index = Math.toIntExact(planned.getGeneration()) - 1; index > 0; index--) {
      RolloutRequest request = generations.get(index).getRequest();
      if (request.hasFinalizeTakeover()
          || request.hasRetirement()
          || request.hasAssignSuppliers()) {
        continue;
      }
      ByteString release = generations.get(index).getDeployment().getCurrentRelease();
      Deployment earlier = generations.get(index - 1).getDeployment();
      if (!request.getDeploy().getRelease().equals(release)
          || DeployPlanner.isRamp(request.getDeploy())
          || !isRetained.test(earlier.getCurrentRelease())) {
        break;
      }
      for (Supplier handler : listHandlers(planned)) {
        if (Suppliers.rampsAboveZero(planned, handler.getStreamType(), handler.getSchemaVersion())
            && isReplaced(handler, earlier, release)) {
          outdatedHandlers.add(handler);
        }
      }
    }
    return outdatedHandlers;
  }

  /** Returns the preferred handlers that {@code generation} has without its reverted takeover. */
  Set<Supplier> planWithoutReversals(Deployment generation, RevertedReleases reverted) {
    Set<Supplier> handlers = listHandlers(generation);
    GenerationRecord takeover = reverted.findRevertedTakeover(generation).orElse(null);
    if (takeover == null) {
      return handlers;
    }
    handlers.addAll(listHandlers(reverted.findUnrevertedDeployment(generation.getGeneration())));
    for (VersionRelease changed : takeover.getPreviousReleasesList()) {
      listOwnHandlers(changed.getStreamType(), changed.getLogicVersion()).forEach(handlers::remove);
    }
    List<GenerationRecord> laterDeploys = reverted.listDeploysAfter(takeover, generation);
    handlers.removeIf(
        handler ->
            reverted.isReverted(generation, handler.getRelease())
                || (isRampedBy(takeover, handler)
                    && laterDeploys.stream().noneMatch(deploy -> isRampedBy(deploy, handler))));
    Deployment earlier = reverted.getDeploymentBefore(takeover);
    Set<Supplier> restoredHandlers = listHandlers(earlier);
    Set<Supplier> replacedHandlers = new HashSet<>();
    for (GenerationRecord deploy : laterDeploys) {
      ByteString release = deploy.getRequest().getDeploy().getRelease();
      if (!release.equals(deploy.getDeployment().getCurrentRelease())) {
        replacedHandlers.removeIf(
            handler -> handler.getRelease().equals(release) || isRampedBy(deploy, handler));
        // This ramp stays in effect, and the deploys that followed it have kept these handlers.
        restoredHandlers.removeIf(
            handler -> isRampedBy(deploy, handler) && handlers.contains(handler));
      } else if (isRetained.test(release)) {
        // The shared code omits the takeover, but the ramps are those that this deploy found.
        Deployment previous =
            earlier.toBuilder()
                .clearStreamTypes()
                .addAllStreamTypes(reverted.getDeploymentBefore(deploy).getStreamTypesList())
                .build();
        restoredHandlers.stream()
            .filter(handler -> isReplaced(handler, previous, release))
            .forEach(replacedHandlers::add);
        restoredHandlers.removeAll(replacedHandlers);
        earlier = deploy.getDeployment();
      }
    }
    handlers.removeAll(replacedHandlers);
    handlers.addAll(restoredHandlers);
    return handlers;
  }

  /** The version may stay on another release with the same logic, such as the JAR's patch. */
  private static boolean isRampedBy(GenerationRecord deploy, Supplier handler) {
    return DeployPlanner.isRamp(deploy.getRequest().getDeploy())
        && Suppliers.rampsAboveZero(
            deploy.getDeployment(), handler.getStreamType(), handler.getSchemaVersion());
  }

  /** Returns whether {@code release} replaces it by becoming current after {@code earlier}. */
  private boolean isReplaced(Supplier handler, Deployment earlier, ByteString release) {
    if (handler.getSchemaVersion() <= getLatestVersion(release, handler.getStreamType())) {
      return true;
    }
    String name = handler.getName();
    HandlerCode code = findCode(release, name).orElse(null);
    HandlerCode earlierCode = findSharedCode(earlier, name).orElse(null);
    if (code == null || code.equals(earlierCode)) {
      return false;
    }
    HandlerCode ownCode = findCode(handler.getRelease(), name).orElseThrow();
    // A change of shared code, such as a new enum constant, must not undo a running ramp's fix.
    if (Suppliers.rampsAboveZero(earlier, handler.getStreamType(), handler.getSchemaVersion())) {
      return ownCode.equals(earlierCode);
    }
    // The handler may not use the changed library, so that must not undo a change of its classes.
    return earlierCode == null
        || !code.classes().equals(earlierCode.classes())
        || code.classes().equals(ownCode.classes());
  }

  /** Finds the handler of the versions that do not prefer their own. */
  private Optional<HandlerCode> findSharedCode(Deployment generation, String name) {
    return Stream.concat(
            Stream.of(generation.getCurrentRelease()),
            generation.getSuppliersList().stream()
                .filter(supplier -> supplier.getKind() == SupplierKind.SUPPLIER_HANDLER)
                .map(Supplier::getRelease))
        .filter(isRetained)
        .flatMap(release -> findCode(release, name).stream())
        .findFirst();
  }

  private Optional<HandlerCode> findCode(ByteString release, String name) {
    ReleaseManifest manifest = analyzer.apply(release);
    return SchemaCheck.findEffect(manifest, name)
        .map(effect -> new HandlerCode(effect.getFingerprint(), manifest.getLibraryFingerprint()));
  }

  /** A type that a ramping JAR adds has no ramp of its own, and the current release lacks it. */
  private boolean isRamping(Deployment generation, String streamType, int version) {
    StreamTypeDeployment type = Deployments.findStreamType(generation, streamType);
    return type != null
        && (type.getRampVersion() == version
            || (type.getStartVersion() == version
                && getLatestVersion(planned.getCurrentRelease(), streamType) == 0));
  }

  private int getLatestVersion(ByteString release, String streamType) {
    return DeployPlanner.getLatestVersions(manifests.apply(release)).getOrDefault(streamType, 0);
  }

  private List<Supplier> listOwnHandlers(String streamType, int version) {
    ByteString release = getRelease(planned, streamType, version);
    if (release.isEmpty()) {
      return List.of();
    }
    Supplier.Builder handler =
        Supplier.newBuilder()
            .setKind(SupplierKind.SUPPLIER_VERSION_HANDLER)
            .setStreamType(streamType)
            .setSchemaVersion(version)
            .setRelease(release);
    return manifests.apply(release).getEffectsList().stream()
        .map(effect -> handler.setName(effect.getName()).build())
        .toList();
  }

  private static ByteString getRelease(Deployment generation, String streamType, int version) {
    VersionAssignment assignment =
        Deployments.findReplayAssignment(generation, streamType, version);
    return assignment == null ? ByteString.EMPTY : assignment.getRelease();
  }
}
