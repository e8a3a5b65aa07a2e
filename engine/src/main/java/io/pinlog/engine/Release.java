package io.pinlog.engine;

import com.google.protobuf.ByteString;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.engine.json.Codecs;
import io.pinlog.engine.loading.ReleaseArchive;
import io.pinlog.engine.loading.ReleaseClassLoader;
import io.pinlog.engine.loading.UserCode;
import io.pinlog.engine.task.EffectDefinition;
import io.pinlog.sdk.Effect;
import io.pinlog.sdk.JdbcProjector;
import io.pinlog.sdk.Projection;
import io.pinlog.sdk.Workflow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.annotation.Annotation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * A loaded release: its workflows, effect handlers and projections. Its classes are unloaded once
 * neither it nor any of its definitions or instances is reachable. Thread-safe.
 */
public final class Release implements AutoCloseable {
  private final ReleaseArchive archive;

  /** For handlers and converters, which receive the payloads of every engine version. */
  private final List<Codecs> lenientCodecs =
      List.of(
          Codecs.createLenient(EngineVersions.FIRST_VERSION),
          Codecs.createLenient(EngineVersions.SECOND_VERSION));

  private final Codecs codecs = getLenientCodecs(EngineVersions.LATEST_VERSION);

  /** Stored rows name no engine version, so projectors keep the collections of the first. */
  private final Codecs projectionCodecs = getLenientCodecs(EngineVersions.FIRST_VERSION);

  private final List<Codecs> stepCodecs =
      List.of(new Codecs(EngineVersions.FIRST_VERSION), new Codecs(EngineVersions.SECOND_VERSION));

  /** By stream type, and then from the highest logic version to the lowest. */
  private final Map<String, Map<Integer, WorkflowDefinition>> workflows = new TreeMap<>();

  private final Map<String, EffectDefinition> effects = new TreeMap<>();
  private final Map<String, ProjectionDefinition> projections = new TreeMap<>();
  private final ReleaseManifest manifest;

  private Release(ReleaseArchive archive, List<Class<?>> components) {
    this.archive = archive;
    addComponents(components, Workflow.class, this::addWorkflow);
    UserCode.checkDeclaration(
        !workflows.isEmpty(), "Expected a JAR with at least one @Workflow class, found none");
    addComponents(components, Effect.class, this::addEffect);
    addComponents(components, Projection.class, this::addProjection);

    ReleaseManifest.Builder builder =
        ReleaseManifest.newBuilder()
            .setRelease(archive.getHash())
            .setApplication(resolveApplication(components))
            .addAllEffectHandlers(effects.keySet());
    workflows.values().stream()
        .flatMap(versions -> new TreeMap<>(versions).values().stream())
        .forEach(workflow -> builder.addLogic(workflow.getManifest()));
    effects.values().forEach(effect -> builder.addEffects(effect.createManifest()));
    projections.values().forEach(projection -> builder.addProjections(projection.getManifest()));
    projections
        .values()
        .forEach(projection -> builder.addProjectors(projection.createProjectorManifest()));
    manifest = builder.build();
  }

  private Release(ReleaseArchive archive) {
    this.archive = archive;
    manifest = ReleaseManifest.getDefaultInstance();
  }

  /**
   * Loads what a handler process runs. Unless the release has a JDBC projector, the result has only
   * effect handlers, and an empty manifest. That takes a third of the time.
   */
  public static Release loadHandlers(ReleaseArchive archive) {
    List<Class<?>> components = new ReleaseClassLoader(archive).loadComponents();
    if (components.stream().anyMatch(JdbcProjector.class::isAssignableFrom)) {
      return new Release(archive, components);
    }
    Release release = new Release(archive);
    addComponents(components, Effect.class, release::addEffect);
    return release;
  }

  /** Loads a JAR in its own class loader, or throws {@code RELEASE_REFUSED}. */
  public static Release load(byte[] jar) {
    return load(ReleaseArchive.parseJar(jar));
  }

  public static Release load(ReleaseArchive archive) {
    return new Release(archive, new ReleaseClassLoader(archive).loadComponents());
  }

  public static Release load(Path jar) {
    try {
      return load(Files.readAllBytes(jar));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read release " + jar, e);
    }
  }

  /** Creates a release for tests from annotated classes. It has no JAR and no isolation. */
  public static Release fromClasses(Class<?>... components) {
    return new Release(ReleaseArchive.parseJar(new byte[0]), List.of(components));
  }

  private static <A extends Annotation> void addComponents(
      List<Class<?>> components, Class<A> annotationType, BiConsumer<Class<?>, A> consumer) {
    for (Class<?> component : components) {
      try {
        A annotation = component.getAnnotation(annotationType);
        if (annotation != null) {
          consumer.accept(component, annotation);
        }
      } catch (RuntimeException | LinkageError e) {
        throw new PinlogException(
            ErrorCode.RELEASE_REFUSED,
            "@%s class %s: %s"
                .formatted(
                    annotationType.getSimpleName(), component.getName(), UserCode.describeError(e)),
            e);
      }
    }
  }

  private void addWorkflow(Class<?> type, Workflow annotation) {
    Map<Integer, WorkflowDefinition> versions =
        workflows.computeIfAbsent(
            annotation.type(), unused -> new TreeMap<>(Comparator.<Integer>reverseOrder()));
    UserCode.checkDeclaration(
        versions.put(annotation.version(), new WorkflowDefinition(this, codecs, type, annotation))
            == null,
        "another class also declares version " + annotation.version() + " of " + annotation.type());
  }

  private void addEffect(Class<?> type, Effect annotation) {
    UserCode.checkDeclaration(
        effects.put(annotation.name(), new EffectDefinition(codecs, type, annotation)) == null,
        "another class also declares effect " + annotation.name());
  }

  private void addProjection(Class<?> type, Projection annotation) {
    WorkflowDefinition newest =
        getVersions(annotation.type()).values().stream()
            .findFirst()
            .map(workflow -> workflow.getVariant(projectionCodecs))
            .orElse(null);
    UserCode.checkDeclaration(
        projections.put(
                annotation.name(),
                new ProjectionDefinition(getId(), projectionCodecs, type, annotation, newest))
            == null,
        "another class also declares projection " + annotation.name());
  }

  private String resolveApplication(List<Class<?>> components) {
    Set<String> names = new TreeSet<>();
    for (Class<?> component : components) {
      Workflow annotation = component.getAnnotation(Workflow.class);
      if (annotation != null && !annotation.application().isEmpty()) {
        names.add(annotation.application());
      }
    }
    Set<String> candidates = names.isEmpty() ? workflows.keySet() : names;
    UserCode.checkDeclaration(
        candidates.size() == 1,
        "Expected one application name, found "
            + candidates
            + "; set @Workflow(application = ...) to one name");
    return candidates.iterator().next();
  }

  /** The result also reads the sets that only another engine version can hold. */
  Codecs getLenientCodecs(int engineVersion) {
    return lenientCodecs.get(engineVersion - EngineVersions.FIRST_VERSION);
  }

  Codecs getStepCodecs(int engineVersion) {
    return stepCodecs.get(engineVersion - EngineVersions.FIRST_VERSION);
  }

  /** Returns the SHA-256 of the JAR. */
  public ByteString getId() {
    return archive.getHash();
  }

  /** Returns the manifest without fingerprints, which only a deploy needs. */
  public ReleaseManifest getManifest() {
    return manifest;
  }

  public ReleaseArchive getArchive() {
    return archive;
  }

  public boolean supportsPin(String streamType, Pin pin) {
    WorkflowDefinition workflow = getVersions(streamType).get(pin.getLogicVersion());
    return workflow != null && workflow.supportsPin(pin);
  }

  /** Throws {@code UNKNOWN_VERSION} if the release does not implement the logic version. */
  public WorkflowDefinition getWorkflow(String streamType, int logicVersion) {
    WorkflowDefinition workflow = getVersions(streamType).get(logicVersion);
    if (workflow == null) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "Expected logic version %s of %s in release %s, found versions %s"
              .formatted(logicVersion, streamType, this, getVersions(streamType).keySet()));
    }
    return workflow;
  }

  /** Returns the logic versions of a stream type, from the highest to the lowest. */
  public List<WorkflowDefinition> listWorkflows(String streamType) {
    return List.copyOf(getVersions(streamType).values());
  }

  private Map<Integer, WorkflowDefinition> getVersions(String streamType) {
    return workflows.getOrDefault(streamType, Map.of());
  }

  public Optional<EffectDefinition> findEffect(String name) {
    return Optional.ofNullable(effects.get(name));
  }

  /** Finds a handler whose requests and results have the sets of {@code engineVersion}. */
  public Optional<EffectDefinition> findEffect(String name, int engineVersion) {
    return findEffect(name)
        .map(
            effect ->
                effect.getVariant(getLenientCodecs(engineVersion), getStepCodecs(engineVersion)));
  }

  public Optional<ProjectionDefinition> findProjection(String name) {
    return Optional.ofNullable(projections.get(name));
  }

  /** Restores a snapshot that this release wrote. If it throws, replay the history instead. */
  public WorkflowInstance restoreSnapshot(Snapshot snapshot) {
    return Snapshots.restoreSnapshot(this, snapshot);
  }

  /** Closes the effect handlers. Workflow instances remain usable. */
  @Override
  public void close() {
    effects.values().forEach(EffectDefinition::closeHandler);
    effects.values().forEach(EffectDefinition::deregisterDrivers);
  }

  /** Returns the abbreviated ID. */
  @Override
  public String toString() {
    return Hashes.formatHex(getId().substring(0, 6));
  }
}
