package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.Supplier;
import io.pinlog.api.v1.VersionAssignment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;

/** Runs random commands, and checks what each may change about projectors and converters. */
final class SupplierSimulation {
  private static final String TYPE = ApplicationModel.TYPE;
  private static final String PROJECTION = "totals";
  private static final EventSchema OLD_INPUT = createSchema("Pay", 1);
  private static final List<EventSchema> EMITTED_EVENTS =
      List.of(createSchema("Fee", 1), createSchema("Tip", 1));

  private record StoredEvent(int logicVersion, EventSchema schema) {}

  final List<String> trace = new ArrayList<>();
  private final Random random;
  private final Map<String, Integer> checkCounts;
  private final ApplicationModel application = new ApplicationModel();
  private final Map<Long, Set<ByteString>> patchedReleasesByGeneration = new HashMap<>();
  private final Map<String, String> codeInUseAtDeploy = new HashMap<>();
  private final Set<ByteString> revertedReleases = new HashSet<>();

  SupplierSimulation(int seed, Map<String, Integer> checkCounts) {
    random = new Random(seed);
    this.checkCounts = checkCounts;
    application.featureLevel = FeatureLevels.THIRD_LEVEL;
    application.startDeploy(createRelease("r0", 1)).completeJobs();
  }

  void runCommand(String releaseName) {
    Deployment before = getDeployment();
    int command = random.nextInt(12);
    try {
      switch (command) {
        case 0 -> application.startRollback(0, false);
        case 1 -> {
          application.startRollback(1 + random.nextInt(application.generations.size()), false);
          revertedReleases.clear();
        }
        case 2 -> revertTakeover();
        case 3 -> application.startFinalization();
        case 4, 5 -> patchReleases(releaseName);
        case 6, 7 -> retireRelease();
        default -> deployRelease(releaseName);
      }
    } catch (PinlogException e) {
      assertThat(e.getMessage())
          .containsAnyOf("cannot be retired", "needs a retired release", "no earlier deploy");
    }
    application.completeJobs();
    Deployment after = getDeployment();
    trace.add(
        "%d: command %d -> %s %s"
            .formatted(
                after.getGeneration(),
                command,
                application.formatDeployment(),
                after.getSuppliersList().stream()
                    .map(
                        supplier -> supplier.getName() + "=" + supplier.getRelease().toStringUtf8())
                    .toList()));
    checkFallbacks(before, after);
    checkRevertedReleases(after);
    if (command > 2) {
      checkConverter(before, after, ByteString.copyFromUtf8(releaseName));
    }
  }

  /** Only a current release that knows an event may stop a fallback from applying it. */
  private void checkFallbacks(Deployment before, Deployment after) {
    ByteString current = after.getCurrentRelease();
    for (StoredEvent event : listFallbackEvents(before)) {
      if (Deployments.findAssignment(after, TYPE, event.logicVersion()) != null
          && !readsEvent(current, event.schema())
          && !emitsEvent(current, event.schema())) {
        assertThat(listFallbackEvents(after)).contains(event);
        checkCounts.merge("fallback", 1, Integer::sum);
      }
    }
  }

  private Set<StoredEvent> listFallbackEvents(Deployment deployment) {
    List<ByteString> projectors = Suppliers.listProjectorReleases(deployment, TYPE, PROJECTION);
    Set<Integer> versions =
        Suppliers.listFallbackVersions(
            deployment, TYPE, Suppliers.listFallbackProjectors(deployment, PROJECTION));
    Set<StoredEvent> events = new HashSet<>();
    for (VersionAssignment assignment : deployment.getStreamTypes(0).getVersionsList()) {
      int version = assignment.getLogicVersion();
      for (EventSchema schema : EMITTED_EVENTS) {
        if ((version > deployment.getStreamTypes(0).getStartVersion() || versions.contains(version))
            && emitsEvent(assignment.getRelease(), schema)
            && !readsEvent(projectors.getFirst(), schema)
            && projectors.stream().anyMatch(release -> readsEvent(release, schema))) {
          events.add(new StoredEvent(version, schema));
        }
      }
    }
    return events;
  }

  /** The code changes only to that of {@code deployedRelease}, or with the end of a ramp. */
  private void checkConverter(Deployment before, Deployment after, ByteString deployedRelease) {
    ByteString supplier = findConverterRelease(before).orElse(null);
    if (supplier == null
        || getLogic(supplier).getLogicVersion() > before.getStreamTypes(0).getStartVersion()) {
      return;
    }
    VersionAssignment ramp =
        Deployments.findAssignment(before, TYPE, before.getStreamTypes(0).getRampVersion());
    if (ramp != null
        && ramp.getLogicVersion() <= after.getStreamTypes(0).getStartVersion()
        && getLogic(ramp.getRelease()).getUpcastersCount() > 0
        && before.getStreamTypes(0).getRampPercent() > 0
        && getConverterCode(supplier)
            .equals(codeInUseAtDeploy.get(getUnpatchedName(ramp.getRelease())))) {
      supplier = ramp.getRelease();
    }
    ByteString successor = findConverterRelease(after).orElseThrow();
    // A ramping release precedes every release but the current one.
    if (!successor.equals(deployedRelease)
        && getLogic(successor).getLogicVersion() != after.getStreamTypes(0).getRampVersion()) {
      assertThat(getConverterCode(successor)).isEqualTo(getConverterCode(supplier));
      checkCounts.merge("converter", 1, Integer::sum);
    }
  }

  private void checkRevertedReleases(Deployment deployment) {
    for (ByteString release : revertedReleases) {
      assertThat(deployment.getCurrentRelease()).isNotEqualTo(release);
      assertThat(deployment.getSuppliersList()).map(Supplier::getRelease).doesNotContain(release);
      checkCounts.merge("reversal", 1, Integer::sum);
    }
  }

  private void deployRelease(String name) {
    int startVersion = application.getStreamType().getStartVersion();
    int version = Math.max(1, startVersion + random.nextInt(-1, 4));
    int percent = version > startVersion && random.nextInt(3) == 0 ? 50 : 100;
    Deployment before = getDeployment();
    boolean isPaused = percent < 100 && version % 3 == 0;
    application
        .startDeploy(
            createRelease(name, version),
            DeployOptions.newBuilder().setTakeover(true).setRampPercent(isPaused ? 0 : percent))
        .completeJobs();
    Optional<ByteString> ramped = findRampRelease(getDeployment());
    if (ramped.isPresent() && !ramped.equals(findRampRelease(before))) {
      codeInUseAtDeploy.put(
          getUnpatchedName(ramped.get()),
          findConverterRelease(before).map(this::getConverterCode).orElse(""));
    }
  }

  private static Optional<ByteString> findRampRelease(Deployment deployment) {
    int rampVersion = deployment.getStreamTypes(0).getRampVersion();
    return Optional.ofNullable(Deployments.findAssignment(deployment, TYPE, rampVersion))
        .map(VersionAssignment::getRelease);
  }

  private static String getUnpatchedName(ByteString release) {
    return release.toStringUtf8().replaceFirst("\\+.*", "");
  }

  /** Patches every referenced release, as the command line does. */
  private void patchReleases(String suffix) {
    Map<ByteString, ByteString> replacements = new LinkedHashMap<>();
    for (ByteString release : Deployments.getReferencedReleases(getDeployment())) {
      replacements.put(release, release.concat(ByteString.copyFromUtf8("+" + suffix)));
    }
    application.startPatch(replacements).completeJobs();
    patchedReleasesByGeneration.put(
        getDeployment().getGeneration(), Set.copyOf(replacements.values()));
  }

  private void revertTakeover() {
    revertedReleases.addAll(
        patchedReleasesByGeneration.getOrDefault(
            application.state.getTakeoverGeneration(), Set.of()));
    application.reportMismatch(application.generations.size());
  }

  private void retireRelease() {
    List<ByteString> releases = List.copyOf(Deployments.getReferencedReleases(getDeployment()));
    String name = releases.get(random.nextInt(releases.size())).toStringUtf8();
    trace.add("retire " + name);
    application.retireRelease(name, (_, _) -> Optional.empty());
  }

  private ReleaseManifest.Builder createRelease(String name, int version) {
    int converterCode = random.nextInt(4);
    ReleaseManifest.Builder release =
        ApplicationModel.createRelease(name, Map.of(version, "logic" + converterCode));
    LogicManifest.Builder logic = release.getLogicBuilder(0);
    if (converterCode < 2) {
      logic
          .addUpcastersBuilder()
          .setSource(OLD_INPUT)
          .addTargets(createSchema("Pay", 2))
          .setFingerprint(ByteString.copyFromUtf8("converter" + converterCode));
    }
    ProjectorManifest.Builder projector = release.addProjectorsBuilder();
    projector.getProjectionBuilder().setName(PROJECTION).setStreamType(TYPE).setVersion(1);
    for (int index = 0; index < EMITTED_EVENTS.size(); index++) {
      // A takeover keeps the decisions, so the version determines the events.
      if ((version >> index & 1) != 0) {
        logic
            .addOutputsBuilder()
            .setKind(DecisionKind.EMIT_EVENT)
            .setSchema(EMITTED_EVENTS.get(index));
      }
      if (random.nextBoolean()) {
        projector.addEvents(EMITTED_EVENTS.get(index));
      }
    }
    trace.add(
        "%s: version %d, converter %d, reads %s"
            .formatted(
                name,
                version,
                converterCode,
                projector.getEventsList().stream().map(EventSchema::getType).toList()));
    return release.addProjections(projector.getProjection());
  }

  private Optional<ByteString> findConverterRelease(Deployment deployment) {
    return Suppliers.listConverterReleases(deployment, TYPE, OLD_INPUT.getType(), 1).stream()
        .filter(release -> getLogic(release).getUpcastersCount() > 0)
        .findFirst();
  }

  private String getConverterCode(ByteString release) {
    return getLogic(release).getUpcasters(0).getFingerprint().toStringUtf8();
  }

  private boolean readsEvent(ByteString release, EventSchema schema) {
    return application.getManifest(release).getProjectors(0).getEventsList().contains(schema);
  }

  private boolean emitsEvent(ByteString release, EventSchema schema) {
    return getLogic(release).getOutputsList().stream()
        .anyMatch(output -> output.getSchema().equals(schema));
  }

  private LogicManifest getLogic(ByteString release) {
    return application.getManifest(release).getLogic(0);
  }

  private Deployment getDeployment() {
    return application.state.getDeployment();
  }

  private static EventSchema createSchema(String type, int schemaVersion) {
    return EventSchema.newBuilder().setType(type).setSchemaVersion(schemaVersion).build();
  }
}
