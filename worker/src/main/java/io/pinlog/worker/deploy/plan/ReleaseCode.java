package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Deployments;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EffectManifest;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.check.ConverterGraph;
import io.pinlog.engine.check.DeclaredMethods;
import io.pinlog.engine.check.DeployedLogic;
import io.pinlog.engine.check.SchemaCheck;
import io.pinlog.engine.check.SchemaKey;
import io.pinlog.worker.deploy.plan.BindingEditor.Cell;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** What releases declare, by binding key. It serves one plan, and is not thread-safe. */
final class ReleaseCode {
  private static final ByteString NO_LIBRARIES = Hashes.computeSha256(new byte[0]);

  private final Function<ByteString, ReleaseManifest> manifests;
  private final Function<ByteString, ReleaseManifest> analyzer;
  private final Function<ByteString, Map<String, ByteString>> libraries;
  private final Map<ByteString, Map<BindingKey, ByteString>> declarations = new HashMap<>();
  private final Map<ByteString, ReleaseManifest> analyzedManifests = new HashMap<>();
  private final Map<ByteString, DeclaredMethods> declaredMethods = new HashMap<>();

  /** {@code analyzer} loads a JAR, for fingerprints that a new signal type does not change. */
  ReleaseCode(
      Function<ByteString, ReleaseManifest> manifests,
      Function<ByteString, ReleaseManifest> analyzer,
      Function<ByteString, Map<String, ByteString>> libraries) {
    this.libraries = libraries;
    this.manifests = manifests;
    this.analyzer = analyzer;
  }

  static String formatRelease(ByteString release) {
    return "%.12s".formatted(Hashes.formatHex(release));
  }

  static SchemaKey getSchema(BindingKey key) {
    return new SchemaKey(key.getEvent(), key.getSchemaVersion());
  }

  static BindingKey getMainKey(BindingKey projectorKey) {
    return projectorKey.toBuilder().clearEvent().clearSchemaVersion().build();
  }

  ReleaseManifest getManifest(ByteString release) {
    return manifests.apply(release);
  }

  /** A handler has keys for the type that it names, and for each type of its JAR that uses it. */
  Set<BindingKey> listKeys(ByteString release) {
    return getDeclarations(release).keySet();
  }

  /** Returns whether {@code release} can run {@code key}. Any type can use a handler. */
  boolean hasCode(ByteString release, BindingKey key) {
    return key.getKind() == BindingKind.BINDING_HANDLER
        ? findEffect(release, key)
            .filter(
                effect -> SchemaKey.collectKeys(effect.getRequestsList()).contains(getSchema(key)))
            .isPresent()
        : listKeys(release).contains(key);
  }

  Optional<EffectManifest> findEffect(ByteString release, BindingKey key) {
    return SchemaCheck.findEffect(getManifest(release), key.getName());
  }

  String getRowShape(ByteString release, BindingKey key) {
    return SchemaCheck.findProjector(getManifest(release), key.getName())
        .map(ProjectorManifest::getRowShape)
        .orElse("");
  }

  /** Compares the classes and the libraries behind {@code key}. Use it only to refuse a plan. */
  boolean haveSameCode(ByteString left, ByteString right, BindingKey key) {
    return getLibraryFingerprint(left, key).equals(getLibraryFingerprint(right, key))
        && haveSameClasses(left, right, key)
        && (haveSameStoredCallbacks(left, right, key)
            || haveSameAnalyzedCallbacks(left, right, key));
  }

  /**
   * Unlike {@link #haveSameClasses}, it also compares the overrides of libraries' methods. Unlike
   * {@link #haveSameCode}, it loads the JARs if their manifests may be those of an earlier build,
   * which stored no callback fingerprint.
   */
  boolean haveSameMembers(ByteString left, ByteString right, BindingKey key) {
    return left.equals(right)
        || (haveSameClasses(left, right, key)
            && ((haveSameStoredCallbacks(left, right, key)
                    && !mayHaveUnstoredCallbacks(left, key)
                    && !mayHaveUnstoredCallbacks(right, key))
                || haveSameAnalyzedCallbacks(left, right, key)));
  }

  private boolean mayHaveUnstoredCallbacks(ByteString release, BindingKey key) {
    ByteString libraryFingerprint = getLibraryFingerprint(release, key);
    return !libraryFingerprint.isEmpty()
        && !libraryFingerprint.equals(NO_LIBRARIES)
        && findCallbackFingerprint(getManifest(release), key).isEmpty();
  }

  private boolean haveSameStoredCallbacks(ByteString left, ByteString right, BindingKey key) {
    return findCallbackFingerprint(getManifest(left), key)
        .equals(findCallbackFingerprint(getManifest(right), key));
  }

  private boolean haveSameAnalyzedCallbacks(ByteString left, ByteString right, BindingKey key) {
    return findCallbackFingerprint(getAnalyzedManifest(left), key)
        .equals(findCallbackFingerprint(getAnalyzedManifest(right), key));
  }

  boolean haveSameClasses(ByteString left, ByteString right, BindingKey key) {
    return findFingerprint(getManifest(left), key).equals(findFingerprint(getManifest(right), key))
        || getFingerprint(left, key).equals(getFingerprint(right, key));
  }

  /** Returns a fingerprint that is comparable across releases; empty if there is no such code. */
  ByteString getFingerprint(ByteString release, BindingKey key) {
    return findFingerprint(
        isConverter(key) ? getManifest(release) : getAnalyzedManifest(release), key);
  }

  /** Returns the fingerprint of each member of the code of {@code key}. It loads the JAR. */
  Map<String, Long> getMemberFingerprints(ByteString release, BindingKey key) {
    ReleaseManifest analyzed = getAnalyzedManifest(release);
    if (!isConverter(key)) {
      return (key.getKind() == BindingKind.BINDING_HANDLER
              ? SchemaCheck.findEffect(analyzed, key.getName())
                  .map(EffectManifest::getMemberFingerprintsMap)
              : SchemaCheck.findProjector(analyzed, key.getName())
                  .map(ProjectorManifest::getMemberFingerprintsMap))
          .orElse(Map.of());
    }
    Map<String, Long> members = new HashMap<>();
    for (LogicManifest logic : analyzed.getLogicList()) {
      logic.getUpcastersList().stream()
          .filter(found -> createConverterKey(true, logic, found.getSource()).equals(key))
          .forEach(found -> members.putAll(found.getMemberFingerprintsMap()));
      logic.getDowncastersList().stream()
          .filter(found -> createConverterKey(false, logic, found.getSource()).equals(key))
          .forEach(found -> members.putAll(found.getMemberFingerprintsMap()));
    }
    return members;
  }

  /** It loads the JAR. */
  DeclaredMethods getDeclaredMethods(ByteString release) {
    return declaredMethods.computeIfAbsent(
        release, id -> new DeclaredMethods(getAnalyzedManifest(id).getDeclarationHashesList()));
  }

  private ReleaseManifest getAnalyzedManifest(ByteString release) {
    return analyzedManifests.computeIfAbsent(release, analyzer);
  }

  /** Is empty for a converter, whose own fingerprint covers the library code that it calls. */
  ByteString getLibraryFingerprint(ByteString release, BindingKey key) {
    return isConverter(key) ? ByteString.EMPTY : getManifest(release).getLibraryFingerprint();
  }

  boolean haveSameLibraries(ByteString left, ByteString right) {
    return getManifest(left)
        .getLibraryFingerprint()
        .equals(getManifest(right).getLibraryFingerprint());
  }

  /** Returns the content hash of each nested library, by file name. It may load the JAR. */
  Map<String, ByteString> getLibraryHashes(ByteString release) {
    return libraries.apply(release);
  }

  /** Returns the release's highest logic version of {@code streamType}, or 0. */
  int getHighestVersion(ByteString release, String streamType) {
    return getManifest(release).getLogicList().stream()
        .filter(logic -> logic.getStreamType().equals(streamType))
        .mapToInt(LogicManifest::getLogicVersion)
        .max()
        .orElse(0);
  }

  /** Returns whether the release's logic can store the event of a projector's {@code key}. */
  boolean storesEvent(ByteString release, BindingKey key) {
    return getManifest(release).getLogicList().stream()
        .filter(logic -> logic.getStreamType().equals(key.getStreamType()))
        .anyMatch(logic -> DeployedLogic.listStoredSchemas(logic).contains(getSchema(key)));
  }

  /** Returns whether the version of a handler's {@code cell} can schedule its request. */
  boolean canSchedule(Deployment deployment, Cell cell) {
    return SchemaCheck.listReadableRequests(
            getLogic(deployment, cell),
            EffectManifest.newBuilder()
                .setName(cell.key().getName())
                .addRequests(
                    EventSchema.newBuilder()
                        .setType(cell.key().getEvent())
                        .setSchemaVersion(cell.key().getSchemaVersion()))
                .build())
        .contains(getSchema(cell.key()));
  }

  /** Returns whether the version of {@code cell} can read the results of the release's handler. */
  boolean canReadResults(Deployment deployment, Cell cell, ByteString release) {
    List<LogicManifest> readers = List.of(getLogic(deployment, cell));
    // A handler may declare results that it never returns to the logic of its own release.
    List<EventSchema> ownResults =
        findEffect(getAssignment(deployment, cell).getRelease(), cell.key())
            .map(EffectManifest::getResultsList)
            .orElse(List.of());
    ConverterGraph converters =
        new ConverterGraph(deployment, cell.key().getStreamType(), manifests);
    return findEffect(release, cell.key()).orElseThrow().getResultsList().stream()
        .allMatch(
            result ->
                ownResults.contains(result)
                    || converters.canAdmitEvent(new SchemaKey(result), readers));
  }

  LogicManifest getLogic(Deployment deployment, Cell cell) {
    return SchemaCheck.getLogic(
        getManifest(getAssignment(deployment, cell).getRelease()),
        cell.key().getStreamType(),
        cell.version());
  }

  static VersionAssignment getAssignment(Deployment deployment, Cell cell) {
    return Optional.ofNullable(
            Deployments.findReplayAssignment(
                deployment, cell.key().getStreamType(), cell.version()))
        .orElseThrow();
  }

  private static boolean isConverter(BindingKey key) {
    return key.getKind() == BindingKind.BINDING_UPCASTER
        || key.getKind() == BindingKind.BINDING_DOWNCASTER;
  }

  private ByteString findFingerprint(ReleaseManifest release, BindingKey key) {
    return switch (key.getKind()) {
      case BINDING_HANDLER ->
          SchemaCheck.findEffect(release, key.getName())
              .map(EffectManifest::getFingerprint)
              .orElse(ByteString.EMPTY);
      case BINDING_PROJECTOR ->
          SchemaCheck.findProjector(release, key.getName())
              .map(ProjectorManifest::getFingerprint)
              .orElse(ByteString.EMPTY);
      case BINDING_UPCASTER, BINDING_DOWNCASTER, UNRECOGNIZED ->
          getDeclarations(release.getRelease()).getOrDefault(key, ByteString.EMPTY);
    };
  }

  private static ByteString findCallbackFingerprint(ReleaseManifest release, BindingKey key) {
    return switch (key.getKind()) {
      case BINDING_HANDLER ->
          SchemaCheck.findEffect(release, key.getName())
              .map(EffectManifest::getCallbackFingerprint)
              .orElse(ByteString.EMPTY);
      case BINDING_PROJECTOR ->
          SchemaCheck.findProjector(release, key.getName())
              .map(ProjectorManifest::getCallbackFingerprint)
              .orElse(ByteString.EMPTY);
      case BINDING_UPCASTER, BINDING_DOWNCASTER, UNRECOGNIZED -> ByteString.EMPTY;
    };
  }

  private Map<BindingKey, ByteString> getDeclarations(ByteString release) {
    return release.isEmpty()
        ? Map.of()
        : declarations.computeIfAbsent(release, id -> listDeclarations(getManifest(id)));
  }

  private static Map<BindingKey, ByteString> listDeclarations(ReleaseManifest release) {
    Map<BindingKey, ByteString> keys = new TreeMap<>(BindingKeys.ORDER);
    for (EffectManifest effect : release.getEffectsList()) {
      Set<String> types = new HashSet<>(Set.of(effect.getStreamType()));
      release.getLogicList().stream()
          .filter(logic -> SchemaCheck.canScheduleEffect(logic, effect))
          .forEach(logic -> types.add(logic.getStreamType()));
      for (EventSchema request : effect.getRequestsList()) {
        for (String type : types) {
          keys.put(
              BindingKeys.createHandlerKey(
                  type, effect.getName(), request.getType(), request.getSchemaVersion()),
              effect.getFingerprint());
        }
      }
    }
    // A JAR can have a converter in several logic versions, and a change to any of them counts.
    for (LogicManifest logic : release.getLogicList()) {
      logic
          .getUpcastersList()
          .forEach(
              found -> addConverter(keys, true, logic, found.getSource(), found.getFingerprint()));
      logic
          .getDowncastersList()
          .forEach(
              found -> addConverter(keys, false, logic, found.getSource(), found.getFingerprint()));
    }
    for (ProjectorManifest projector : release.getProjectorsList()) {
      ProjectorBindings.listKeys(projector)
          .forEach(key -> keys.put(key, projector.getFingerprint()));
    }
    return keys;
  }

  private static void addConverter(
      Map<BindingKey, ByteString> keys,
      boolean isUpcaster,
      LogicManifest logic,
      EventSchema source,
      ByteString fingerprint) {
    keys.merge(
        createConverterKey(isUpcaster, logic, source),
        fingerprint,
        (known, other) -> known.endsWith(other) ? known : known.concat(other));
  }

  private static BindingKey createConverterKey(
      boolean isUpcaster, LogicManifest logic, EventSchema source) {
    return BindingKeys.createConverterKey(
        isUpcaster, logic.getStreamType(), source.getType(), source.getSchemaVersion());
  }
}
