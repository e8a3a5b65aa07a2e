package io.pinlog.engine.check;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.v1.BindingState;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EffectManifest;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.OutputManifest;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.VersionCount;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Checks that every consumer in a generation can read what the generation's producers write. */
public final class SchemaCheck {
  /** What the check needs to know about the cluster. Its methods may block. */
  public interface Environment {
    ReleaseManifest getManifest(ByteString release);

    /** Returns the content hash of each nested library, by file name. It may load the JAR. */
    default Map<String, ByteString> getLibraryHashes(ByteString release) {
      return Map.of();
    }

    /** Called only for a version that has an incompatibility. */
    VersionCount getStreamCounts(String streamType, int logicVersion);

    /** Returns the logic on which the streams of other applications start. */
    List<LogicManifest> listForeignLogic();

    List<Deployment> listForeignDeployments();
  }

  private final Deployment deployment;
  private final Environment environment;
  private final List<DeployedLogic> versions;
  private final Map<String, ConverterGraph> convertersByType = new HashMap<>();
  private final Findings findings = new Findings();

  private SchemaCheck(Deployment deployment, Environment environment) {
    this.deployment = deployment;
    this.environment = environment;
    versions = DeployedLogic.listVersions(deployment, environment::getManifest);
  }

  public static Findings checkDeployment(Deployment deployment, Environment environment) {
    SchemaCheck check = new SchemaCheck(deployment, environment);
    check.versions.stream().filter(DeployedLogic::isServed).forEach(check::checkEffects);
    new SignalCheck(deployment, environment, check.versions, check::isLive, check.findings)
        .checkSignals();
    deployment.getProjectionsList().forEach(check::checkProjection);
    if (deployment.getBindingTable().getUnboundConvertersCount() > 0) {
      check.checkUnboundConverters(deployment);
      environment.listForeignDeployments().forEach(check::checkUnboundConverters);
    }
    DowncastCheck.checkDowncasters(
        new Bindings(deployment, environment::getManifest),
        check.versions,
        check::isLive,
        check.findings);
    return check.findings;
  }

  /** Returns a logic version's part of {@code release}, which must implement it. */
  public static LogicManifest getLogic(
      ReleaseManifest release, String streamType, int logicVersion) {
    return release.getLogicList().stream()
        .filter(
            logic ->
                logic.getStreamType().equals(streamType) && logic.getLogicVersion() == logicVersion)
        .findFirst()
        .orElseThrow();
  }

  public static Optional<EffectManifest> findEffect(ReleaseManifest release, String name) {
    return release.getEffectsList().stream()
        .filter(effect -> effect.getName().equals(name))
        .findFirst();
  }

  public static Optional<ProjectorManifest> findProjector(ReleaseManifest release, String name) {
    return release.getProjectorsList().stream()
        .filter(projector -> projector.getProjection().getName().equals(name))
        .findFirst();
  }

  /**
   * Returns whether {@code projector} subscribes to the event, but no converter makes it readable.
   */
  public static boolean stopsProjector(
      SchemaKey event, ProjectorManifest projector, ConverterGraph converters) {
    return projector.getEventsList().stream()
            .anyMatch(schema -> schema.getType().equals(event.name()))
        && !converters.canProjectEvent(event, projector);
  }

  /** Returns whether {@code logic} can schedule a request that {@code handler} knows by name. */
  public static boolean canScheduleEffect(LogicManifest logic, EffectManifest handler) {
    return logic.getOutputsList().stream().anyMatch(output -> isRequestFor(output, handler));
  }

  /** Returns the requests that {@code logic} can schedule and {@code handler} can read. */
  public static List<SchemaKey> listReadableRequests(LogicManifest logic, EffectManifest handler) {
    return logic.getOutputsList().stream()
        .filter(output -> isRequestFor(output, handler))
        .map(output -> new SchemaKey(output.getSchema()))
        .filter(SchemaKey.collectKeys(handler.getRequestsList())::contains)
        .toList();
  }

  private static boolean isRequestFor(OutputManifest output, EffectManifest handler) {
    return output.getKind() == DecisionKind.SCHEDULE_EFFECT
        && (output.getTarget().isEmpty() || output.getTarget().equals(handler.getName()))
        && handler.getRequestsList().stream()
            .anyMatch(request -> request.getType().equals(output.getSchema().getType()));
  }

  private void checkEffects(DeployedLogic version) {
    for (OutputManifest request : version.listOutputs(DecisionKind.SCHEDULE_EFFECT)) {
      if (!request.getTarget().isEmpty()) {
        checkEffect(version, request, request.getTarget());
        continue;
      }
      for (EffectManifest handler :
          environment.getManifest(version.assignment().getRelease()).getEffectsList()) {
        if (isRequestFor(request, handler)
            && handler.getStreamType().equals(version.getStreamType())) {
          checkEffect(version, request.toBuilder().setUncertain(true).build(), handler.getName());
        }
      }
    }
  }

  private void checkEffect(DeployedLogic version, OutputManifest output, String name) {
    SchemaKey request = new SchemaKey(output.getSchema());
    EffectManifest handler =
        new Bindings(deployment, environment::getManifest)
            .findHandler(version.getStreamType(), version.assignment(), name, request)
            .flatMap(release -> findEffect(environment.getManifest(release), name))
            .orElse(null);
    if (handler == null) {
      if (!output.getUncertain() && isLive(version)) {
        findings.addFinding(
            true,
            "Effect %s has no handler for %s".formatted(name, request),
            ", which %s schedules. Add a handler, or an upcaster to it.".formatted(version));
      }
      return;
    }
    Optional<SchemaKey> result = findUnreadableResult(version, handler);
    if (result.isPresent() && isLive(version)) {
      // A handler may declare results that it never returns to the logic of its own release.
      boolean isNewResult =
          findEffect(environment.getManifest(version.assignment().getRelease()), name)
              .map(own -> !SchemaKey.collectKeys(own.getResultsList()).contains(result.get()))
              .orElse(handler.getStreamType().equals(version.getStreamType()));
      findings.addFinding(
          isNewResult,
          "Effect %s can return %s".formatted(name, result.get()),
          ", which %s cannot read. Add a downcaster.".formatted(version));
    } else if (isWithdrawn(version, name, request) && isLive(version)) {
      findings.addFinding(
          false,
          "Effect %s of %s".formatted(name, version),
          " keeps its own release's handler, because the current one has other schemas.");
    } else if (!version.isAboveStartVersion()
        && findEffect(environment.getManifest(deployment.getCurrentRelease()), name)
            .filter(latest -> latest.getStreamType().equals(handler.getStreamType()))
            .filter(latest -> !SchemaKey.collectKeys(latest.getRequestsList()).contains(request))
            .isPresent()
        && isLive(version)) {
      findings.addFinding(
          false,
          "The handler of effect %s cannot read %s".formatted(name, request),
          ", so %s keeps an earlier handler. Add an upcaster to the handler.".formatted(version));
    }
  }

  /** Returns whether a rollback could not replace the handler by that of the current release. */
  private boolean isWithdrawn(DeployedLogic version, String effectName, SchemaKey request) {
    return findEffect(environment.getManifest(deployment.getCurrentRelease()), effectName)
            .isPresent()
        && BindingKeys.findBinding(
                deployment.getBindingTable(),
                BindingKeys.createHandlerKey(
                    version.getStreamType(), effectName, request.name(), request.version()),
                version.logic().getLogicVersion())
            .filter(binding -> binding.getState() == BindingState.BINDING_WITHDRAWN)
            .isPresent();
  }

  private Optional<SchemaKey> findUnreadableResult(DeployedLogic version, EffectManifest handler) {
    return handler.getResultsList().stream()
        .map(SchemaKey::new)
        .filter(result -> !canReceive(version, result))
        .findFirst();
  }

  /** A rebuild reads every record, so closed and suspended streams count too. */
  private void checkProjection(ProjectionManifest projection) {
    Bindings bindings = new Bindings(deployment, environment::getManifest);
    ProjectorManifest projector =
        bindings
            .findMainProjector(projection)
            .flatMap(
                release -> findProjector(environment.getManifest(release), projection.getName()))
            .orElse(ProjectorManifest.getDefaultInstance());
    Set<SchemaKey> checkedEvents = new HashSet<>();
    for (DeployedLogic version : versions) {
      if (!version.getStreamType().equals(projection.getStreamType())) {
        continue;
      }
      for (SchemaKey event : DeployedLogic.listStoredSchemas(version.logic())) {
        if (checkedEvents.contains(event)
            || bindings
                .findProjector(projection, event)
                .filter(binding -> binding.getState() != BindingState.BINDING_SUSPENDED)
                .isPresent()
            || !stopsProjector(event, projector, getConverters(version))) {
          checkedEvents.add(event);
        } else if (hasRecords(version)) {
          findings.addFinding(
              true,
              "Projection %s cannot read %s".formatted(projection.getName(), event),
              ", which %s stores. Add a converter to the schema version that the projector reads."
                  .formatted(version));
          checkedEvents.add(event);
        }
      }
    }
  }

  /** Reports the stored events that a projection of {@code owner} consumed under another name. */
  private void checkUnboundConverters(Deployment owner) {
    Bindings bindings = new Bindings(owner, environment::getManifest);
    Deployment withoutUnbound = Bindings.clearUnboundConverters(deployment);
    for (ProjectionManifest projection : owner.getProjectionsList()) {
      String streamType = projection.getStreamType();
      ReleaseManifest release =
          bindings
              .findMainProjector(projection)
              .map(environment::getManifest)
              .orElse(ReleaseManifest.getDefaultInstance());
      ProjectorManifest projector =
          findProjector(release, projection.getName())
              .orElse(ProjectorManifest.getDefaultInstance());
      // The projector's release reads the events of its own logic without a bound converter.
      Set<SchemaKey> readableEvents = new HashSet<>();
      release.getLogicList().stream()
          .filter(logic -> logic.getStreamType().equals(streamType))
          .forEach(logic -> readableEvents.addAll(SchemaKey.collectKeys(logic.getEventsList())));
      ConverterGraph boundConverters =
          new ConverterGraph(withoutUnbound, streamType, environment::getManifest);
      for (DeployedLogic version : versions) {
        for (SchemaKey event : DeployedLogic.listStoredSchemas(version.logic())) {
          if (version.getStreamType().equals(streamType)
              && !readableEvents.contains(event)
              && bindings.findProjector(projection, event).isEmpty()
              && !getConverters(version).canProjectEvent(event, projector)
              && boundConverters.canProjectEvent(event, projector)
              && hasRecords(version)) {
            findings.addFinding(
                true,
                "Projection %s cannot read %s".formatted(projection.getName(), event),
                ", which %s stores, without its unbound converter. Keep that bound, or add an upcaster to the projector."
                    .formatted(version));
          }
        }
      }
    }
  }

  private boolean canReceive(DeployedLogic receiver, SchemaKey schema) {
    return getConverters(receiver).canAdmitEvent(schema, List.of(receiver.logic()));
  }

  private ConverterGraph getConverters(DeployedLogic version) {
    return convertersByType.computeIfAbsent(
        version.getStreamType(),
        type -> new ConverterGraph(deployment, type, environment::getManifest));
  }

  private boolean isLive(DeployedLogic version) {
    return version.getsNewStreams() || getStreamCounts(version).getOpenCount() > 0;
  }

  private boolean hasRecords(DeployedLogic version) {
    return isLive(version)
        || getStreamCounts(version).getClosedCount() + getStreamCounts(version).getMigratedCount()
            > 0;
  }

  private VersionCount getStreamCounts(DeployedLogic version) {
    return environment.getStreamCounts(version.getStreamType(), version.logic().getLogicVersion());
  }
}
