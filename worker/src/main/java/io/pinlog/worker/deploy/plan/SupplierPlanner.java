package io.pinlog.worker.deploy.plan;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EffectManifest;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.ProjectionChange;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.Supplier;
import io.pinlog.api.v1.SupplierKind;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.check.ConverterGraph;
import io.pinlog.engine.check.DeployedLogic;
import io.pinlog.engine.check.HandlerReleases;
import io.pinlog.engine.check.SchemaCheck;
import io.pinlog.engine.check.SchemaKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses the releases that supply what the next generation's current release lacks. */
final class SupplierPlanner {
  /**
   * A handler that {@code logic} finds by name, and that can run {@code request} unless it is null.
   */
  private record HandlerUse(LogicManifest logic, String effectName, @Nullable SchemaKey request) {}

  /** A handler that may serve every version, or only {@code version}, which its release serves. */
  private record HandlerSource(
      ByteString release, EffectManifest effect, @Nullable DeployedLogic version) {}

  private final Map<String, ConverterGraph> convertersByType = new HashMap<>();
  private final Deployment previous;
  private final Deployment base;
  private final Deployment planned;
  private final Deployment.Builder next;
  private final RolloutRequest request;
  private final Function<ByteString, ReleaseManifest> manifests;

  /** The served versions that are not being retired, from the highest to the lowest. */
  private final List<DeployedLogic> versions;

  private SupplierPlanner(
      Deployment previous,
      Deployment base,
      Deployment planned,
      RolloutRequest request,
      Function<ByteString, ReleaseManifest> manifests) {
    this.previous = previous;
    this.base = base;
    this.planned = planned;
    this.request = request;
    this.manifests = manifests;
    next =
        planned.toBuilder()
            .clearSuppliers()
            .clearProjections()
            .clearProjectionChanges()
            .clearSuspendedProjectors();
    versions =
        DeployedLogic.listVersions(planned, manifests).reversed().stream()
            .filter(version -> version.isServed() && !version.assignment().getRetiring())
            .toList();
  }

  /**
   * Returns {@code planned} with its suppliers and projections.
   *
   * @param previous the generation that {@code planned} follows
   * @param base the generation whose suppliers are kept: a rollback's target, or {@code previous}
   * @param preferredHandlers those that precede the current release's in {@code planned}
   * @param earlierHandlers those that did so before a deploy
   */
  static Deployment assignSuppliers(
      Deployment previous,
      Deployment base,
      Deployment planned,
      RolloutRequest request,
      Set<Supplier> preferredHandlers,
      Set<Supplier> earlierHandlers,
      RampConverters rampConverters,
      Function<ByteString, ReleaseManifest> manifests) {
    SupplierPlanner planner = new SupplierPlanner(previous, base, planned, request, manifests);
    ReleaseManifest current = manifests.apply(planned.getCurrentRelease());
    planner.assignConverters(current, rampConverters);
    planner.assignHandlers(current, preferredHandlers, earlierHandlers);
    current
        .getProjectionsList()
        .forEach(projection -> planner.assignProjectors(current, projection));
    return planner.next.build();
  }

  /** A converter outlives its logic version, because stored records and producers may need it. */
  private void assignConverters(ReleaseManifest current, RampConverters rampConverters) {
    List<ByteString> rampingReleases = listServingReleases(DeployedLogic::isRamping);
    List<ByteString> releases = new ArrayList<>(rampingReleases);
    if (isRestoring()) {
      releases.addAll(listSuppliers(base, SupplierKind.SUPPLIER_CONVERTER));
    }
    releases.addAll(listEstablishedConverterReleases());
    releases.addAll(listServingReleases(version -> !version.isAboveStartVersion()));
    releases.addAll(listServingReleases(DeployedLogic::isAboveStartVersion));
    if (!request.getRollback().getPark()) {
      releases.add(previous.getCurrentRelease());
      releases.addAll(listSuppliers(previous, SupplierKind.SUPPLIER_CONVERTER));
    }
    Set<ConverterGraph.Edge> suppliedEdges = new HashSet<>(ConverterGraph.listEdges(current));
    Set<Supplier> suppliers = new LinkedHashSet<>();
    BiConsumer<List<ByteString>, Predicate<ConverterGraph.Edge>> addSuppliers =
        (candidates, filter) -> {
          for (ReleaseManifest release : resolveCandidates(candidates)) {
            for (ConverterGraph.Edge edge : ConverterGraph.listEdges(release)) {
              if (filter.test(edge) && suppliedEdges.add(edge)) {
                suppliers.add(
                    createSupplier(
                            SupplierKind.SUPPLIER_CONVERTER,
                            edge.streamType(),
                            edge.source().name(),
                            release)
                        .setSchemaVersion(edge.source().version())
                        .build());
              }
            }
          }
        };
    List<DeployedLogic> passedRamps = listPassedRamps();
    if (!passedRamps.isEmpty()) {
      addSuppliers.accept(rampingReleases, _ -> true);
      addSuppliers.accept(
          List.of(previous.getCurrentRelease()),
          edge ->
              passedRamps.stream()
                  .filter(ramp -> hasConverter(ramp.assignment().getRelease(), edge))
                  .anyMatch(ramp -> rampConverters.isSuperseded(ramp, edge)));
    }
    addSuppliers.accept(releases, _ -> true);
    next.addAllSuppliers(suppliers);
  }

  /** Returns whether {@code release} converts from the source of {@code edge}. */
  private boolean hasConverter(ByteString release, ConverterGraph.Edge edge) {
    return ConverterGraph.listEdges(manifests.apply(release)).stream()
        .anyMatch(
            own ->
                own.streamType().equals(edge.streamType()) && own.source().equals(edge.source()));
  }

  private List<DeployedLogic> listPassedRamps() {
    return DeployedLogic.listVersions(previous, manifests).stream()
        .filter(version -> request.hasDeploy() && version.isRamping())
        .filter(version -> !isAboveStartVersion(planned, version.logic()))
        .toList();
  }

  /**
   * Returns the releases whose converters {@code base} prefers. One above the start version counts
   * only if {@link #keepsSupplying} holds. Version order alone would prefer a withdrawn release
   * once the start version has passed it. A ramp that a deploy passes was never withdrawn, so its
   * release comes first, except where {@link RampConverters#isSuperseded} holds.
   */
  private List<ByteString> listEstablishedConverterReleases() {
    List<ByteString> passedRamps =
        listPassedRamps().stream().map(version -> version.assignment().getRelease()).toList();
    List<ByteString> preferred = new ArrayList<>(passedRamps);
    preferred.add(base.getCurrentRelease());
    preferred.addAll(listSuppliers(base, SupplierKind.SUPPLIER_CONVERTER));
    preferred.remove(ByteString.EMPTY);
    List<ByteString> releases = new ArrayList<>();
    for (ByteString release : preferred) {
      List<LogicManifest> logic = manifests.apply(release).getLogicList();
      if (passedRamps.contains(release)
          || keepsSupplying(release)
          || logic.stream().noneMatch(own -> isAboveStartVersion(base, own))) {
        // A takeover replaces the converters of its versions.
        releases.addAll(
            listServingReleases(
                version ->
                    request.hasDeploy()
                        && isAssignedByRequest(version)
                        && implementsVersion(release, version)));
        releases.add(release);
      }
    }
    return releases;
  }

  /**
   * Returns whether a supplier above the start version keeps its rank in {@code base}. There, a
   * ramp precedes the other suppliers, also once another has replaced it, and a withdrawn release
   * follows them. A paused ramp loses its rank, and so does one whose converter an outdated JAR
   * deploys.
   */
  private boolean keepsSupplying(ByteString release) {
    boolean isRedeployed =
        request.hasDeploy()
            && !DeployPlanner.isRamp(request.getDeploy())
            && isCandidate(request.getDeploy().getRelease())
            && ConverterGraph.listEdges(manifests.apply(release)).stream()
                .anyMatch(edge -> hasConverter(request.getDeploy().getRelease(), edge));
    return !isRestoring()
        && !isRedeployed
        && !release.equals(base.getCurrentRelease())
        && listServingReleases(_ -> true).contains(applyPatch(release))
        && DeployedLogic.listVersions(previous, manifests).stream()
            .filter(version -> version.assignment().getRelease().equals(release))
            .filter(DeployedLogic::isRamping)
            .allMatch(
                version ->
                    Suppliers.rampsAboveZero(
                        previous, version.getStreamType(), version.logic().getLogicVersion()));
  }

  private static boolean isAboveStartVersion(Deployment deployment, LogicManifest logic) {
    StreamTypeDeployment type = Deployments.findStreamType(deployment, logic.getStreamType());
    return type != null && logic.getLogicVersion() > type.getStartVersion();
  }

  private boolean implementsVersion(ByteString release, DeployedLogic version) {
    return manifests.apply(release).getLogicList().stream()
        .anyMatch(
            logic ->
                logic.getStreamType().equals(version.getStreamType())
                    && logic.getLogicVersion() == version.logic().getLogicVersion());
  }

  /**
   * Keeps the latest deployed code of a handler that was dropped, or whose successor cannot run a
   * version's request. It may have fixes that the version's own release lacks.
   */
  private void assignHandlers(
      ReleaseManifest current, Set<Supplier> preferredHandlers, Set<Supplier> earlierHandlers) {
    List<HandlerSource> sources =
        listHandlerSources(Sets.union(preferredHandlers, earlierHandlers));
    List<ByteString> candidates = new ArrayList<>(List.of(current.getRelease()));
    sources.stream()
        .filter(source -> source.version() == null)
        .map(HandlerSource::release)
        .distinct()
        .forEach(candidates::add);
    Set<HandlerUse> suppliedUses = new HashSet<>();
    for (EffectManifest effect : current.getEffectsList()) {
      suppliedUses.addAll(listUses(current, effect, versions, candidates, preferredHandlers));
    }
    for (HandlerSource source : sources) {
      ReleaseManifest release = manifests.apply(source.release());
      DeployedLogic version = source.version();
      EffectManifest effect = source.effect();
      boolean isPreferred = version != null && containsHandler(preferredHandlers, version, effect);
      // Below feature level 3, only a ramp or a supplier above the start version shows a
      // preference.
      if (version != null && isPreferred && rampsAboveZero(version)) {
        continue;
      }
      boolean precedesCurrent = version != null && isPreferred && version.isAboveStartVersion();
      List<HandlerUse> uses =
          listUses(
              release,
              effect,
              version == null ? versions : List.of(version),
              candidates,
              preferredHandlers);
      boolean isNeeded =
          uses.stream()
              .anyMatch(
                  use ->
                      (precedesCurrent || !suppliedUses.contains(use))
                          && SchemaCheck.canScheduleEffect(use.logic(), effect));
      suppliedUses.addAll(uses);
      if (isNeeded) {
        Supplier.Builder supplier =
            createSupplier(
                SupplierKind.SUPPLIER_HANDLER, effect.getStreamType(), effect.getName(), release);
        if (version != null) {
          supplier
              .setKind(SupplierKind.SUPPLIER_VERSION_HANDLER)
              .setStreamType(version.getStreamType())
              .setSchemaVersion(version.logic().getLogicVersion());
        }
        next.addSuppliers(supplier);
      }
    }
  }

  /**
   * Returns the latest deployed first. A release that has never been current counts only for the
   * versions that it serves.
   */
  private List<HandlerSource> listHandlerSources(Set<Supplier> rampedHandlers) {
    List<HandlerSource> sources = new ArrayList<>();
    for (DeployedLogic version : versions) {
      if (request.hasDeploy() && isAssignedByRequest(version)) {
        addSources(version.assignment().getRelease(), "", version, sources);
      }
    }
    rampedHandlers.forEach(handler -> addOwnSources(handler, sources));
    addSources(applyPatch(base.getCurrentRelease()), "", null, sources);
    for (Supplier supplier : base.getSuppliersList()) {
      if (Suppliers.isLimitedToVersion(supplier)) {
        addOwnSources(supplier, sources);
      } else if (supplier.getKind() == SupplierKind.SUPPLIER_HANDLER) {
        addSources(applyPatch(supplier.getRelease()), "", null, sources);
      }
    }
    return sources.stream()
        .distinct()
        .sorted(Comparator.comparing(source -> isBeingRetired(source.release())))
        .toList();
  }

  private void addOwnSources(Supplier supplier, List<HandlerSource> sources) {
    for (DeployedLogic version : versions) {
      if (isLimitedToVersion(supplier, version)) {
        addSources(version.assignment().getRelease(), supplier.getName(), version, sources);
      }
    }
  }

  /** An empty {@code effectName} selects every handler of {@code release}. */
  private void addSources(
      ByteString release,
      String effectName,
      @Nullable DeployedLogic version,
      List<HandlerSource> sources) {
    if (isCandidate(release)) {
      manifests.apply(release).getEffectsList().stream()
          .filter(effect -> effectName.isEmpty() || effect.getName().equals(effectName))
          .forEach(effect -> sources.add(new HandlerSource(release, effect, version)));
    }
  }

  private static boolean containsHandler(
      Set<Supplier> handlers, DeployedLogic version, EffectManifest effect) {
    return handlers.stream()
        .anyMatch(
            handler ->
                isLimitedToVersion(handler, version) && handler.getName().equals(effect.getName()));
  }

  private static boolean isLimitedToVersion(Supplier supplier, DeployedLogic version) {
    return Suppliers.isLimitedToVersion(
        supplier, version.getStreamType(), version.logic().getLogicVersion());
  }

  private boolean rampsAboveZero(DeployedLogic version) {
    return Suppliers.rampsAboveZero(
        planned, version.getStreamType(), version.logic().getLogicVersion());
  }

  private boolean isAssignedByRequest(DeployedLogic version) {
    VersionAssignment replaced =
        Deployments.findReplayAssignment(
            previous, version.getStreamType(), version.logic().getLogicVersion());
    return !version.isAboveStartVersion()
        && (replaced == null || !replaced.getRelease().equals(version.assignment().getRelease()));
  }

  private List<HandlerUse> listUses(
      ReleaseManifest release,
      EffectManifest effect,
      List<DeployedLogic> users,
      List<ByteString> candidates,
      Set<Supplier> preferredHandlers) {
    List<HandlerUse> uses = new ArrayList<>();
    for (DeployedLogic version : users) {
      ByteString ownRelease = version.assignment().getRelease();
      if (!new HandlerReleases(
              planned,
              version.getStreamType(),
              version.assignment(),
              effect.getName(),
              candidates,
              manifests)
          .hasSuitableHandler(release.getRelease())) {
        continue;
      }
      uses.add(new HandlerUse(version.logic(), effect.getName(), null));
      if (rampsAboveZero(version) && containsHandler(preferredHandlers, version, effect)) {
        continue;
      }
      if (release.getRelease().equals(ownRelease) || canReceiveResults(version, effect)) {
        SchemaCheck.listReadableRequests(version.logic(), effect)
            .forEach(schema -> uses.add(new HandlerUse(version.logic(), effect.getName(), schema)));
      }
    }
    return uses;
  }

  /** Must follow {@link #assignConverters}. */
  private boolean canReceiveResults(DeployedLogic version, EffectManifest effect) {
    ConverterGraph converters =
        convertersByType.computeIfAbsent(
            version.getStreamType(), type -> new ConverterGraph(next.build(), type, manifests));
    return effect.getResultsList().stream()
        .allMatch(
            result -> converters.canAdmitEvent(new SchemaKey(result), List.of(version.logic())));
  }

  private void assignProjectors(ReleaseManifest current, ProjectionManifest projection) {
    String name = projection.getName();
    String streamType = projection.getStreamType();
    List<DeployedLogic> fallbackVersions = listFallbackVersions(projection);
    Set<SchemaKey> events = new LinkedHashSet<>();
    fallbackVersions.forEach(
        version -> events.addAll(DeployedLogic.listStoredSchemas(version.logic())));
    events.removeAll(listProjectorEvents(current.getRelease(), name));
    List<ReleaseManifest> newerReleases = listNewerReleases(name, fallbackVersions, events);
    Map<ReleaseManifest, ProjectorManifest> candidates = new LinkedHashMap<>();
    for (ReleaseManifest release : newerReleases) {
      if (!servesRetiringVersion(release.getRelease())) {
        events.addAll(listStoredSchemas(release, streamType));
      }
      SchemaCheck.findProjector(release, name)
          .filter(candidate -> candidate.getProjection().getStreamType().equals(streamType))
          .ifPresent(candidate -> candidates.put(release, candidate));
    }
    ProjectorManifest projector =
        SchemaCheck.findProjector(current, name)
            .orElse(ProjectorManifest.newBuilder().setProjection(projection).build());
    ReleaseManifest replacement = null;
    for (Map.Entry<ReleaseManifest, ProjectorManifest> candidate : candidates.entrySet()) {
      if (mustReplaceProjector(
          projector, candidate.getValue(), candidate.getKey().getRelease(), events)) {
        projector = candidate.getValue();
        replacement = candidate.getKey();
      }
    }
    if (replacement != null) {
      next.addSuppliers(
          createSupplier(SupplierKind.SUPPLIER_PROJECTOR, streamType, name, replacement));
    }
    next.addProjections(projector.getProjection());
    recordChange(projector.getProjection());
    recordSuspendedProjectors(projector);
    events.removeAll(SchemaKey.collectKeys(projector.getEventsList()));
    List<ByteString> newerLogicReleases = listServingReleases(DeployedLogic::isAboveStartVersion);
    for (Map.Entry<ReleaseManifest, ProjectorManifest> candidate : candidates.entrySet()) {
      Set<SchemaKey> suppliedEvents = SchemaKey.collectKeys(candidate.getValue().getEventsList());
      if (isNewCurrentRelease() && !newerLogicReleases.contains(candidate.getKey().getRelease())) {
        // The new projector replaces the candidate for every event that its own release stores.
        suppliedEvents.removeAll(listStoredSchemas(current, streamType));
      }
      if (Suppliers.canShareRows(projector, candidate.getValue())
          && events.removeAll(suppliedEvents)) {
        next.addSuppliers(
            createSupplier(
                    SupplierKind.SUPPLIER_FALLBACK_PROJECTOR, streamType, name, candidate.getKey())
                .addAllLogicVersions(
                    fallbackVersions.stream()
                        .filter(version -> !version.isAboveStartVersion())
                        .map(version -> version.logic().getLogicVersion())
                        .toList()));
      }
    }
  }

  /**
   * Returns the ramping and withdrawn versions. Those that the start version has passed stay so
   * until a current release implements them.
   */
  private List<DeployedLogic> listFallbackVersions(ProjectionManifest projection) {
    Set<Integer> passedVersions = new HashSet<>();
    for (Deployment earlier : List.of(previous, base)) {
      passedVersions.addAll(
          Suppliers.listFallbackVersions(
              earlier,
              projection.getStreamType(),
              Suppliers.listFallbackProjectors(earlier, projection.getName())));
    }
    return versions.stream()
        .filter(version -> version.getStreamType().equals(projection.getStreamType()))
        .filter(
            version ->
                version.isAboveStartVersion()
                    || ((wasAboveStartVersion(version)
                            || passedVersions.contains(version.logic().getLogicVersion()))
                        && !implementsVersion(next.getCurrentRelease(), version)))
        .toList();
  }

  private Set<SchemaKey> listProjectorEvents(ByteString release, String projectionName) {
    return SchemaKey.collectKeys(
        SchemaCheck.findProjector(manifests.apply(release), projectionName)
            .map(ProjectorManifest::getEventsList)
            .orElse(List.of()));
  }

  /** Returns whether a remaining version stores an event that only {@code release} reads. */
  private boolean isOnlyReader(
      ByteString release, ProjectionManifest projection, List<ByteString> suspendedReleases) {
    String name = projection.getName();
    Set<SchemaKey> events = new HashSet<>();
    List<ByteString> others = new ArrayList<>(suspendedReleases);
    others.add(Suppliers.getProjectorRelease(next.build(), name));
    for (DeployedLogic version : DeployedLogic.listVersions(planned, manifests)) {
      if (version.getStreamType().equals(projection.getStreamType())
          && version.isAboveStartVersion()
          && !version.assignment().getRetiring()) {
        events.addAll(DeployedLogic.listStoredSchemas(version.logic()));
        others.add(version.assignment().getRelease());
      }
    }
    events.retainAll(listProjectorEvents(release, name));
    others.removeIf(release::equals);
    others.forEach(other -> events.removeAll(listProjectorEvents(other, name)));
    return !events.isEmpty();
  }

  /** A release that changed only the projector has no version that could name it as suspended. */
  private void recordSuspendedProjectors(ProjectorManifest projector) {
    String name = projector.getProjection().getName();
    String streamType = projector.getProjection().getStreamType();
    if (isNewCurrentRelease()
        && Suppliers.listSuspendedReleases(next.build(), streamType).isEmpty()) {
      return;
    }
    List<ByteString> releases = new ArrayList<>();
    if (request.getRollback().getPark()) {
      releases.add(previous.getCurrentRelease());
      releases.addAll(listProjectorSuppliers(previous, name));
    }
    previous.getSuspendedProjectorsList().stream()
        .filter(supplier -> supplier.getName().equals(name))
        .forEach(supplier -> releases.add(supplier.getRelease()));
    List<ByteString> suspendedReleases = List.copyOf(releases);
    releases.removeIf(
        release ->
            isBeingRetired(release)
                && !isOnlyReader(release, projector.getProjection(), suspendedReleases));
    Set<SchemaKey> events = SchemaKey.collectKeys(projector.getEventsList());
    for (ReleaseManifest release : resolveCandidates(releases)) {
      if (SchemaCheck.findProjector(release, name)
          .filter(other -> !events.containsAll(SchemaKey.collectKeys(other.getEventsList())))
          .isPresent()) {
        next.addSuspendedProjectors(
            createSupplier(SupplierKind.SUPPLIER_FALLBACK_PROJECTOR, streamType, name, release));
      }
    }
  }

  private static Set<SchemaKey> listStoredSchemas(ReleaseManifest release, String streamType) {
    Set<SchemaKey> schemas = new LinkedHashSet<>();
    release.getLogicList().stream()
        .filter(logic -> logic.getStreamType().equals(streamType))
        .forEach(logic -> schemas.addAll(DeployedLogic.listStoredSchemas(logic)));
    return schemas;
  }

  /** A version number can be used again, so it does not tell a withdrawn build from a new one. */
  private void recordChange(ProjectionManifest projection) {
    ProjectionChange change = Suppliers.getProjectionChange(previous, projection.getName());
    List<Supplier> earlierFallbacks = new ArrayList<>(change.getEarlierFallbacksList());
    if (previous.getProjectionsList().stream()
        .noneMatch(other -> Deployments.haveSameRows(other, projection))) {
      Set<String> earlierTypes = new LinkedHashSet<>(change.getEarlierStreamTypesList());
      previous.getProjectionsList().stream()
          .filter(other -> other.getName().equals(projection.getName()))
          .forEach(other -> earlierTypes.add(other.getStreamType()));
      earlierTypes.remove(projection.getStreamType());
      earlierFallbacks.addAll(
          0,
          Suppliers.listFallbackProjectors(previous, projection.getName()).stream()
              .map(this::addPreviouslyNewerVersions)
              .toList());
      change =
          ProjectionChange.newBuilder()
              .setName(projection.getName())
              .setGeneration(previous.getGeneration() + 1)
              .addAllEarlierStreamTypes(earlierTypes)
              .build();
    }
    ProjectionChange.Builder result =
        setRetentionGeneration(change.toBuilder().setName(projection.getName()), projection);
    if (result.getGeneration() > 1
        || (result.hasRetentionGeneration() && !projection.getJdbcSecret().isEmpty())) {
      earlierFallbacks.removeIf(fallback -> isBeingRetired(fallback.getRelease()));
      next.addProjectionChanges(
          result
              .clearEarlierFallbacks()
              .addAllEarlierFallbacks(new LinkedHashSet<>(earlierFallbacks)));
    }
  }

  private ProjectionChange.Builder setRetentionGeneration(
      ProjectionChange.Builder change, ProjectionManifest projection) {
    boolean isUnchanged =
        previous.getProjectionsList().stream()
            .anyMatch(
                other ->
                    other.getName().equals(projection.getName())
                        && other.getJdbcSecret().equals(projection.getJdbcSecret())
                        && other.getForgetsDeletedStreams()
                            == projection.getForgetsDeletedStreams());
    long generation =
        isUnchanged
            ? Suppliers.getRetentionGeneration(previous, projection.getName())
            : previous.getGeneration() + 1;
    return generation == change.getGeneration()
        ? change.clearRetentionGeneration()
        : change.setRetentionGeneration(generation);
  }

  private Supplier addPreviouslyNewerVersions(Supplier fallback) {
    Supplier.Builder result = fallback.toBuilder();
    for (DeployedLogic version : versions) {
      if (version.getStreamType().equals(fallback.getStreamType())
          && wasAboveStartVersion(version)) {
        result.addLogicVersions(version.logic().getLogicVersion());
      }
    }
    return result.build();
  }

  private boolean wasAboveStartVersion(DeployedLogic version) {
    return isAboveStartVersion(previous, version.logic())
        && Deployments.findReplayAssignment(
                previous, version.getStreamType(), version.logic().getLogicVersion())
            != null;
  }

  private boolean isNewCurrentRelease() {
    return request.hasDeploy() && !next.getCurrentRelease().equals(previous.getCurrentRelease());
  }

  /** Returns whether {@code projector} would stop, and {@code newer} cannot run beside it. */
  private boolean mustReplaceProjector(
      ProjectorManifest projector,
      ProjectorManifest newer,
      ByteString newerRelease,
      Set<SchemaKey> events) {
    int versionOrder =
        Integer.compare(newer.getProjection().getVersion(), projector.getProjection().getVersion());
    if (Suppliers.canShareRows(projector, newer)
        || versionOrder < 0
        || (versionOrder == 0 && isNewCurrentRelease())) {
      return false;
    }
    Set<SchemaKey> newEvents = SchemaKey.collectKeys(newer.getEventsList());
    newEvents.retainAll(events);
    newEvents.removeAll(SchemaKey.collectKeys(projector.getEventsList()));
    if (Deployments.haveSameRows(newer.getProjection(), projector.getProjection())) {
      // No rebuild follows, so the rows keep the newer shape and a skipped event stays skipped.
      return !newEvents.isEmpty()
          || newerRelease.equals(
              Suppliers.getProjectorRelease(previous, newer.getProjection().getName()));
    }
    ConverterGraph converters =
        new ConverterGraph(next.build(), newer.getProjection().getStreamType(), manifests);
    return newEvents.stream()
        .anyMatch(event -> SchemaCheck.stopsProjector(event, projector, converters));
  }

  /**
   * Returns the ramping and withdrawn releases, whose events the current release may not know.
   *
   * @param unreadEvents those of {@code fallbackVersions} that the current projector does not read
   */
  private List<ReleaseManifest> listNewerReleases(
      String projectionName, List<DeployedLogic> fallbackVersions, Set<SchemaKey> unreadEvents) {
    List<ByteString> releases = new ArrayList<>(listServingReleases(DeployedLogic::isRamping));
    releases.addAll(listProjectorSuppliers(base, projectionName));
    releases.addAll(listServingReleases(DeployedLogic::isAboveStartVersion));
    if (isRestoring() && !request.getRollback().getPark()) {
      releases.add(previous.getCurrentRelease());
      releases.addAll(listProjectorSuppliers(previous, projectionName));
    }
    if (releases.stream().anyMatch(this::isBeingRetired)) {
      fallbackVersions.forEach(version -> releases.add(version.assignment().getRelease()));
    }
    // A retiring version has no records, but its release may apply those of other versions.
    releases.removeIf(
        release ->
            servesRetiringVersion(release)
                && Collections.disjoint(
                    listProjectorEvents(release, projectionName), unreadEvents));
    return resolveCandidates(releases);
  }

  private boolean servesRetiringVersion(ByteString release) {
    return planned.getStreamTypesList().stream()
        .flatMap(type -> Deployments.listAssignments(type).stream())
        .anyMatch(
            assignment -> assignment.getRetiring() && assignment.getRelease().equals(release));
  }

  /** Applies a patch's replacements, and ranks a release that is being retired last. */
  private List<ReleaseManifest> resolveCandidates(List<ByteString> releases) {
    return releases.stream()
        .map(this::applyPatch)
        .filter(this::isCandidate)
        .distinct()
        .sorted(Comparator.comparing(this::isBeingRetired))
        .map(manifests)
        .toList();
  }

  private ByteString applyPatch(ByteString release) {
    return Suppliers.applyReplacements(request.getPatch().getReplacementsList(), release);
  }

  private boolean isCandidate(ByteString release) {
    return !release.isEmpty() && !release.equals(next.getCurrentRelease());
  }

  private boolean isBeingRetired(ByteString release) {
    return request.getRetirement().getRelease().equals(release);
  }

  private boolean isRestoring() {
    return request.hasRollback() || request.hasShadowMismatch();
  }

  private List<ByteString> listServingReleases(Predicate<DeployedLogic> filter) {
    return versions.stream()
        .filter(filter)
        .map(version -> version.assignment().getRelease())
        .toList();
  }

  private static List<ByteString> listSuppliers(Deployment deployment, SupplierKind kind) {
    return deployment.getSuppliersList().stream()
        .filter(supplier -> supplier.getKind() == kind)
        .map(Supplier::getRelease)
        .toList();
  }

  private static List<ByteString> listProjectorSuppliers(
      Deployment deployment, String projectionName) {
    return deployment.getSuppliersList().stream()
        .filter(
            supplier ->
                supplier.getKind() == SupplierKind.SUPPLIER_PROJECTOR
                    || supplier.getKind() == SupplierKind.SUPPLIER_FALLBACK_PROJECTOR)
        .filter(supplier -> supplier.getName().equals(projectionName))
        .map(Supplier::getRelease)
        .toList();
  }

  private static Supplier.Builder createSupplier(
      SupplierKind kind, String streamType, String name, ReleaseManifest release) {
    return Supplier.newBuilder()
        .setKind(kind)
        .setStreamType(streamType)
        .setName(name)
        .setRelease(release.getRelease());
  }
}
