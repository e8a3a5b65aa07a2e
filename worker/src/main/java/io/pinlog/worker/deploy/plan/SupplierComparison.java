package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EffectManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.Supplier;
import io.pinlog.api.v1.SupplierKind;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.engine.check.ConverterGraph;
import io.pinlog.engine.check.DeployedLogic;
import io.pinlog.engine.check.HandlerReleases;
import io.pinlog.engine.check.SchemaCheck;
import io.pinlog.engine.check.SchemaKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Compares the code of a supplier that is being retired with the code that would replace it. */
final class SupplierComparison {
  private final Deployment current;
  private final Deployment next;
  private final SchemaCheck.Environment environment;

  /** Gives comparable fingerprints, but loads the JAR. */
  private final Function<ByteString, ReleaseManifest> analyzer;

  SupplierComparison(
      Deployment current,
      Deployment next,
      SchemaCheck.Environment environment,
      Function<ByteString, ReleaseManifest> analyzer) {
    this.current = current;
    this.next = next;
    this.environment = environment;
    this.analyzer = analyzer;
  }

  boolean changesCode(Supplier supplier) {
    return switch (supplier.getKind()) {
      case SUPPLIER_CONVERTER ->
          !listConverterCode(current, supplier).equals(listConverterCode(next, supplier));
      case SUPPLIER_HANDLER, SUPPLIER_VERSION_HANDLER ->
          DeployedLogic.listVersions(next, environment::getManifest).stream()
              .filter(version -> !version.assignment().getRetiring())
              .anyMatch(version -> changesHandler(supplier, version) && hasStreams(version));
      case SUPPLIER_PROJECTOR, SUPPLIER_FALLBACK_PROJECTOR -> changesProjector(supplier);
      default -> false;
    };
  }

  private boolean changesHandler(Supplier supplier, DeployedLogic version) {
    String name = supplier.getName();
    ByteString retired = supplier.getRelease();
    return SchemaCheck.listReadableRequests(version.logic(), getHandler(retired, name)).stream()
        .filter(
            request ->
                findHandlerRelease(current, version, name, request).equals(Optional.of(retired)))
        .anyMatch(
            request ->
                !findHandlerRelease(next, version, name, request)
                    .flatMap(release -> findHandlerCode(release, name))
                    .equals(findHandlerCode(retired, name)));
  }

  /** A closed workflow still runs its pending effects, and can be reset. */
  private boolean hasStreams(DeployedLogic version) {
    VersionCount counts =
        environment.getStreamCounts(version.getStreamType(), version.logic().getLogicVersion());
    return counts.getOpenCount() + counts.getClosedCount() > 0;
  }

  /** Predicts the result of the worker's {@code HandlerSelection} from the manifests. */
  private Optional<ByteString> findHandlerRelease(
      Deployment deployment, DeployedLogic version, String effectName, SchemaKey request) {
    String streamType = version.getStreamType();
    List<ByteString> readers =
        HandlerReleases.listReleases(
                deployment, streamType, version.assignment(), effectName, environment::getManifest)
            .filter(
                release ->
                    SchemaKey.collectKeys(getHandler(release, effectName).getRequestsList())
                        .contains(request))
            .toList();
    ConverterGraph converters =
        new ConverterGraph(deployment, streamType, environment::getManifest);
    for (ByteString release : readers) {
      if (release.equals(readers.getLast())
          || SchemaKey.collectKeys(getHandler(release, effectName).getResultsList()).stream()
              .allMatch(result -> converters.canAdmitEvent(result, List.of(version.logic())))) {
        return Optional.of(release);
      }
    }
    return Optional.empty();
  }

  private EffectManifest getHandler(ByteString release, String effectName) {
    return SchemaCheck.findEffect(environment.getManifest(release), effectName).orElseThrow();
  }

  private Optional<ByteString> findHandlerCode(ByteString release, String effectName) {
    ReleaseManifest manifest = analyzer.apply(release);
    return SchemaCheck.findEffect(manifest, effectName)
        .map(effect -> effect.getFingerprint().concat(manifest.getLibraryFingerprint()));
  }

  /**
   * A whole projection returns to the current or a ramping release once no version needs its
   * supplier.
   */
  private boolean changesProjector(Supplier supplier) {
    Map<SchemaKey, ByteString> readers = mapEventsToProjectorReleases(current, supplier);
    return mapEventsToProjectorReleases(next, supplier).entrySet().stream()
        .filter(reader -> supplier.getRelease().equals(readers.get(reader.getKey())))
        .map(Map.Entry::getValue)
        .filter(
            release ->
                supplier.getKind() != SupplierKind.SUPPLIER_PROJECTOR || !startsStreams(release))
        .anyMatch(
            release ->
                !findProjectorCode(release, supplier.getName())
                    .equals(findProjectorCode(supplier.getRelease(), supplier.getName())));
  }

  private boolean startsStreams(ByteString release) {
    return release.equals(next.getCurrentRelease())
        || DeployedLogic.listVersions(next, environment::getManifest).stream()
            .filter(DeployedLogic::isRamping)
            .anyMatch(version -> version.assignment().getRelease().equals(release));
  }

  /** Returns the first release that reads each event in the projection of {@code supplier}. */
  private Map<SchemaKey, ByteString> mapEventsToProjectorReleases(
      Deployment deployment, Supplier supplier) {
    Map<SchemaKey, ByteString> readers = new HashMap<>();
    ProjectorManifest preferred =
        SchemaCheck.findProjector(
                environment.getManifest(
                    Suppliers.getProjectorRelease(deployment, supplier.getName())),
                supplier.getName())
            .orElse(ProjectorManifest.getDefaultInstance());
    for (ByteString release :
        Suppliers.listProjectorReleases(deployment, supplier.getStreamType(), supplier.getName())) {
      SchemaCheck.findProjector(environment.getManifest(release), supplier.getName()).stream()
          .filter(projector -> Suppliers.canShareRows(preferred, projector))
          .flatMap(projector -> projector.getEventsList().stream())
          .forEach(event -> readers.putIfAbsent(new SchemaKey(event), release));
    }
    return readers;
  }

  private Optional<ByteString> findProjectorCode(ByteString release, String projectionName) {
    ReleaseManifest manifest = analyzer.apply(release);
    return SchemaCheck.findProjector(manifest, projectionName)
        .map(projector -> projector.getFingerprint().concat(manifest.getLibraryFingerprint()));
  }

  /** Returns the fingerprint of each converter that runs for the schema of {@code supplier}. */
  private Map<ConverterGraph.Edge, ByteString> listConverterCode(
      Deployment deployment, Supplier supplier) {
    String streamType = supplier.getStreamType();
    SchemaKey source = new SchemaKey(supplier.getName(), supplier.getSchemaVersion());
    Map<ConverterGraph.Edge, ByteString> fingerprints = new HashMap<>();
    for (ByteString release :
        Suppliers.listConverterReleases(deployment, streamType, source.name(), source.version())) {
      ConverterGraph.listFingerprints(analyzer.apply(release)).forEach(fingerprints::putIfAbsent);
    }
    fingerprints
        .keySet()
        .removeIf(edge -> !edge.streamType().equals(streamType) || !edge.source().equals(source));
    return fingerprints;
  }
}
