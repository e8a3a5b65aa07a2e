package io.pinlog.engine;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JavaType;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.TaskKind;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.PendingTask;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.json.Codec;
import io.pinlog.engine.json.Codecs;
import io.pinlog.engine.json.PayloadCodec;
import io.pinlog.engine.loading.UserCode;
import io.pinlog.engine.schema.Converter;
import io.pinlog.engine.schema.Downcasters;
import io.pinlog.engine.schema.Manifests;
import io.pinlog.engine.schema.PayloadReader;
import io.pinlog.sdk.ChildHandler;
import io.pinlog.sdk.Internal;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Migration;
import io.pinlog.sdk.MigrationContext;
import io.pinlog.sdk.RefusalHandler;
import io.pinlog.sdk.Upcaster;
import io.pinlog.sdk.Workflow;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One logic version of a stream type, as one release implements it. A {@link WorkflowInstance} uses
 * the variant of its pin's engine version. Thread-safe.
 */
public final class WorkflowDefinition {
  private record MigrationRange(int from, int through, Codec source, Converter converter) {}

  /** Whether a class or one of its supertypes is {@link Internal}. */
  private static final ClassValue<Boolean> INTERNAL_CLASSES =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return type.isAnnotationPresent(Internal.class)
              || Stream.concat(
                      Stream.<Class<?>>ofNullable(type.getSuperclass()),
                      Stream.of(type.getInterfaces()))
                  .anyMatch(this::get);
        }
      };

  private final Release release;
  private final Codecs codecs;
  private final String streamType;
  private final Pin pin;
  private final Constructor<?> constructor;
  private final List<Class<?>> converterClasses;
  private final List<Class<?>> startClasses;
  private final JavaType stateType;
  private final PayloadCodec stateCodec;
  private final List<PayloadCodec> eventCodecs;
  private final List<Converter> upcasters;
  private final PayloadReader eventReader;
  private final PayloadReader stateReader;
  private final Downcasters downcasters;
  private final LogicManifest manifest;
  private final List<MigrationRange> migrations = new ArrayList<>();
  private final Workflow annotation;
  private final Map<Codecs, WorkflowDefinition> variants;

  WorkflowDefinition(Release release, Codecs codecs, Class<?> logicClass, Workflow annotation) {
    this(release, codecs, logicClass, annotation, new ConcurrentHashMap<>(4));
  }

  private WorkflowDefinition(
      Release release,
      Codecs codecs,
      Class<?> logicClass,
      Workflow annotation,
      Map<Codecs, WorkflowDefinition> variants) {
    this.annotation = annotation;
    this.variants = variants;
    this.release = release;
    this.codecs = codecs;
    streamType = annotation.type();
    StreamIds.validateName("stream type", streamType);
    if (!annotation.application().isEmpty()) {
      StreamIds.validateName("application name", annotation.application());
    }
    UserCode.checkDeclaration(
        annotation.version() >= 1,
        "expected a logic version of at least 1, found " + annotation.version());
    constructor = UserCode.findConstructor(logicClass);
    converterClasses =
        Stream.concat(Stream.<Class<?>>of(logicClass), Stream.of(annotation.converters()))
            .distinct()
            .toList();
    startClasses = List.of(annotation.startsOn());
    stateType = codecs.resolveTypeArgument(logicClass, Logic.class, 0);
    stateCodec = createStateCodec(codecs, stateType);
    eventCodecs = codecs.listEventCodecs(codecs.resolveTypeArgument(logicClass, Logic.class, 1));
    upcasters = Converter.findConverters(converterClasses, Upcaster.class);
    eventReader = new PayloadReader(codecs, eventCodecs, upcasters, codecs::getEventCodec);
    stateReader =
        new PayloadReader(
            codecs,
            List.of(stateCodec),
            upcasters,
            type -> createStateCodec(codecs, codecs.resolveType(type)));
    downcasters = new Downcasters(codecs, converterClasses);
    pin =
        Pin.newBuilder()
            .setLogicVersion(annotation.version())
            .setSchemaVersion(
                eventReader.listCodecs().stream().mapToInt(PayloadCodec::version).max().orElse(1))
            .setEngineVersion(codecs.getEngineVersion())
            .build();
    Converter.findConverters(converterClasses, Migration.class).forEach(this::addMigration);
    checkDeclarations();
    manifest = createManifest();
  }

  /** Returns the definition with which the steps of {@code engineVersion} run. */
  public WorkflowDefinition getVariant(int engineVersion) {
    return getVariant(release.getStepCodecs(engineVersion));
  }

  /** Returns a variant that also reads the sets that only another engine version can hold. */
  public WorkflowDefinition getLenientVariant(int engineVersion) {
    return getVariant(release.getLenientCodecs(engineVersion));
  }

  WorkflowDefinition getVariant(Codecs variantCodecs) {
    WorkflowDefinition variant = variants.get(variantCodecs);
    return variant != null
        ? variant
        : variants.computeIfAbsent(
            variantCodecs,
            key ->
                new WorkflowDefinition(
                    release, key, constructor.getDeclaringClass(), annotation, variants));
  }

  private static PayloadCodec createStateCodec(Codecs codecs, JavaType type) {
    return Codecs.createPayloadCodec(type.getRawClass(), codecs.getStateCodec(type));
  }

  private void addMigration(Converter converter) {
    Migration migration = requireNonNull(converter.method().getAnnotation(Migration.class));
    int from = migration.from();
    int through = migration.through() == 0 ? from : migration.through();
    UserCode.checkDeclaration(
        stateCodec.type().isAssignableFrom(converter.method().getReturnType()),
        "@Migration " + converter + " must return " + stateCodec.type().getName());
    UserCode.checkDeclaration(
        from <= through
            && migrations.stream()
                .noneMatch(other -> other.from() <= through && from <= other.through()),
        "@Migration " + converter + " has a version range that is empty or overlaps another");
    Codec source =
        codecs.getStateCodec(codecs.resolveType(converter.method().getGenericParameterTypes()[0]));
    migrations.add(new MigrationRange(from, through, source, converter));
  }

  private void checkDeclarations() {
    for (Class<?> startClass : startClasses) {
      UserCode.checkDeclaration(
          eventCodecs.stream().anyMatch(codec -> startClass.isAssignableFrom(codec.type())),
          "startsOn names " + startClass.getName() + ", which is not an event of the logic");
    }
    for (Converter upcaster : upcasters) {
      Class<?> source = upcaster.getSourceClass();
      UserCode.checkDeclaration(
          eventReader.canReadClass(source) || stateReader.canReadClass(source),
          "the return type of @Upcaster " + upcaster + " does not lead to an event of the logic");
    }
  }

  public Release getRelease() {
    return release;
  }

  public String getStreamType() {
    return streamType;
  }

  /** Returns the pin of new streams. Its schema version is the highest among the events. */
  public Pin getPin() {
    return pin;
  }

  public WorkflowInstance createInstance(String streamId) {
    return createInstance(streamId, pin);
  }

  /** Returns a workflow without records, whose first record will carry {@code startPin}. */
  public WorkflowInstance createInstance(String streamId, Pin startPin) {
    return new WorkflowInstance(
        StreamProgress.createEmpty(streamId, startPin), resolvePin(streamId, startPin), null);
  }

  /** Returns whether the payload's name and schema version are known. */
  public boolean canReadPayload(Payload payload) {
    return eventReader.canReadPayload(payload);
  }

  /** Returns the events that the logic receives for a stored input. */
  public List<Payload> upcastPayload(Payload payload) {
    return UserCode.callLogic(
        () -> eventReader.readPayload(payload).stream().map(codecs::encodeEvent).toList());
  }

  /**
   * Merges the elements of a set that have equal JSON, as a sender on engine version 1 does.
   * Returns {@code payload} if this version decodes it, and throws if it has another fault.
   */
  Payload mergeRepeatedElements(Payload payload) {
    PayloadCodec codec = eventReader.getCodec(payload);
    try {
      codec.decodePayload(payload);
      return payload;
    } catch (PinlogException e) {
      Codecs lenientCodecs = release.getLenientCodecs(pin.getEngineVersion());
      return codec.encodePayload(lenientCodecs.getEventCodec(codec.type()).decodePayload(payload));
    }
  }

  /** Returns whether the payloads that {@code record} delivers are known. */
  public boolean canReadInput(StreamRecord record) {
    return DeliveredEvents.listPayloads(record).stream().allMatch(this::canReadPayload);
  }

  /** Returns the events that the logic receives for {@code record}. */
  public List<Payload> upcastInput(StreamRecord record) {
    return DeliveredEvents.listPayloads(record).stream()
        .flatMap(payload -> upcastPayload(payload).stream())
        .toList();
  }

  /** Returns whether one of the payloads that {@code record} delivers passes an upcaster. */
  public boolean upcastsInput(StreamRecord record) {
    return DeliveredEvents.listPayloads(record).stream().anyMatch(this::needsUpcasting);
  }

  /** Returns whether the logic may receive several events for {@code record}. */
  public boolean maySplitInput(StreamRecord record) {
    return DeliveredEvents.isBatch(record)
        || needsUpcasting(DeliveredEvents.listPayloads(record).get(0));
  }

  /** Returns whether the payload has an old shape for which this version has an upcaster. */
  public boolean needsUpcasting(Payload payload) {
    return canReadPayload(payload) && eventReader.needsUpcasting(payload);
  }

  /** Returns the classes that the engine calls or instantiates by reflection, logic first. */
  public List<Class<?>> getRootClasses() {
    Set<Class<?>> classes = new LinkedHashSet<>();
    codecs.collectClasses(stateType, classes);
    List<Class<?>> decodedClasses = new ArrayList<>(downcasters.listSourceClasses());
    eventReader.listCodecs().forEach(codec -> decodedClasses.add(codec.type()));
    stateReader.listCodecs().forEach(codec -> decodedClasses.add(codec.type()));
    migrations.forEach(migration -> decodedClasses.add(migration.converter().getSourceClass()));
    decodedClasses.forEach(type -> codecs.collectClasses(codecs.resolveType(type), classes));
    return Stream.concat(converterClasses.stream(), classes.stream()).distinct().toList();
  }

  public List<Converter> listMigrations() {
    return migrations.stream().map(MigrationRange::converter).toList();
  }

  /** Returns the release's classes that a state can hold. */
  public Set<Class<?>> listStateClasses() {
    Set<Class<?>> classes = new LinkedHashSet<>();
    codecs.collectClasses(stateType, classes);
    return classes;
  }

  /** Returns the release's classes that an input can hold. */
  public Set<Class<?>> listEventClasses() {
    Set<Class<?>> classes = new LinkedHashSet<>();
    eventReader
        .listCodecs()
        .forEach(codec -> codecs.collectClasses(codecs.resolveType(codec.type()), classes));
    return classes;
  }

  /** Returns the sets and maps whose membership engine version 1 can get wrong. */
  public List<String> listEngineDependentTypes() {
    Codecs ownCodecs = new Codecs(EngineVersions.SECOND_VERSION);
    ownCodecs.getStateCodec(stateType);
    eventReader.listCodecs().forEach(codec -> ownCodecs.getEventCodec(codec.type()));
    return ownCodecs.listEngineDependentTypes();
  }

  LogicManifest getManifest() {
    return manifest;
  }

  private LogicManifest createManifest() {
    return LogicManifest.newBuilder()
        .setStreamType(streamType)
        .setLogicVersion(pin.getLogicVersion())
        .setSchemaVersion(pin.getSchemaVersion())
        .addAllEvents(eventReader.describeSchemas())
        .addAllInternalEvents(
            eventReader.listCodecs().stream()
                .filter(codec -> codec.type().isAnnotationPresent(Internal.class))
                .map(codec -> codec.describeSchema().toBuilder().clearShape().build())
                .toList())
        .addAllDowncasters(downcasters.createManifests())
        .addAllUpcasters(Manifests.describeUpcasters(codecs, upcasters, eventReader))
        .build();
  }

  boolean supportsPin(Pin other) {
    return other.getLogicVersion() == pin.getLogicVersion()
        && other.getSchemaVersion() <= pin.getSchemaVersion()
        && EngineVersions.isKnownVersion(other.getEngineVersion());
  }

  /** Returns the variant that runs a segment with the pin {@code other}. */
  WorkflowDefinition resolvePin(String streamId, Pin other) {
    if (!supportsPin(other) || !StreamIds.getType(streamId).equals(streamType)) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "release %s expected %s with %s, found %s with %s"
              .formatted(release, streamType, formatPin(pin), streamId, formatPin(other)));
    }
    return getVariant(other.getEngineVersion());
  }

  private static String formatPin(Pin pin) {
    return "logic version %s, schema version %s, engine version %s"
        .formatted(pin.getLogicVersion(), pin.getSchemaVersion(), pin.getEngineVersion());
  }

  /** Deployed workflows send each other subtypes of internal types, which only clients may not. */
  static void checkSignalClass(Class<?> type, StreamRecord signal) {
    if (signal.hasDeliveryId()
        ? type.isAnnotationPresent(Internal.class)
        : INTERNAL_CLASSES.get(type)) {
      throw new PinlogException(
          Failure.newBuilder()
              .setCode(ErrorCode.INVALID_ARGUMENT)
              .setReason(Deliveries.INCOMPATIBLE_REASON)
              .setMessage("expected a signal, found the @Internal event " + type.getSimpleName())
              .build());
    }
  }

  /** Returns whether some schema version of an event with that name starts a workflow. */
  public boolean startsOn(String eventName) {
    return listStartSignalNames().contains(eventName);
  }

  private List<String> listStartSignalNames() {
    return eventCodecs.stream()
        .filter(
            codec -> startClasses.stream().anyMatch(type -> type.isAssignableFrom(codec.type())))
        .map(PayloadCodec::name)
        .toList();
  }

  void checkStartSignal(Payload payload, List<Object> events) {
    if (events.isEmpty()
        || startClasses.stream().noneMatch(type -> type.isInstance(events.get(0)))) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND,
          "the workflow does not exist; expected a start signal in %s, found %s"
              .formatted(listStartSignalNames(), payload.getType()));
    }
  }

  /** Refuses a migration to this version that would park the stream when {@code task} finishes. */
  void checkTaskSupported(WorkflowDefinition source, PendingTask task) {
    Payload payload =
        Payload.newBuilder()
            .setType(task.getPayloadType())
            .setSchemaVersion(task.getSchemaVersion())
            .build();
    TaskKind.OnMigration requirement = TaskKind.getKind(task.getKind()).getOnMigration();
    boolean isSupported =
        switch (requirement) {
          case NEEDS_READABLE_EVENT -> canReadPayload(payload);
          case NEEDS_HANDLER ->
              release
                  .findEffect(task.getName())
                  .filter(
                      effect ->
                          effect.canReadRequest(payload)
                              && effect.hasResultsReadableBy(eventReader))
                  .isPresent();
          case NEEDS_CHILD_HANDLER -> handlesChildren() || !source.handlesChildren();
          case NEEDS_REFUSAL_HANDLER ->
              task.getKind() != DecisionKind.SEND_SIGNAL
                  || handlesRefusals()
                  || !source.handlesRefusals();
          case CONTINUE -> true;
        };
    if (!isSupported) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "logic version %s cannot finish the pending %s %s with %s (schema version %s)%s"
              .formatted(
                  pin.getLogicVersion(),
                  task.getKind(),
                  task.getName(),
                  payload.getType(),
                  payload.getSchemaVersion(),
                  requirement == TaskKind.OnMigration.NEEDS_REFUSAL_HANDLER
                      ? ", because it lacks a RefusalHandler. Repeat the migration after the delivery, or implement one"
                      : ""));
    }
  }

  private boolean handlesRefusals() {
    return RefusalHandler.class.isAssignableFrom(constructor.getDeclaringClass());
  }

  public boolean handlesChildren() {
    return ChildHandler.class.isAssignableFrom(constructor.getDeclaringClass());
  }

  /** Returns the payload of a {@code MIGRATED} record. */
  Payload migrateState(Pin sourcePin, ByteString stateJson, MigrationContext context)
      throws ReflectiveOperationException {
    // The old state may have a set that only its own engine version can hold.
    MigrationRange migration =
        getVariant(sourcePin.getEngineVersion()).getMigration(sourcePin.getLogicVersion());
    Object oldState = requireNonNull(migration.source().decodeJson(stateJson));
    Object newState = migration.converter().migrateState(oldState, context);
    checkAliases(newState);
    return stateCodec.encodePayload(newState);
  }

  /** Throws a {@code JsonException} if a set of {@code state} would lose an element's alias. */
  void checkAliases(Object state) {
    if (codecs.needsAliasCheck()) {
      getStateCodec().checkAliases(state);
    }
  }

  private MigrationRange getMigration(int fromVersion) {
    for (MigrationRange migration : migrations) {
      if (migration.from() <= fromVersion && fromVersion <= migration.through()) {
        return migration;
      }
    }
    throw new PinlogException(
        ErrorCode.UNKNOWN_VERSION,
        "expected a @Migration from version %s in version %s of %s, found none"
            .formatted(fromVersion, pin.getLogicVersion(), streamType));
  }

  /** {@code state} is null if the upcasters have dropped every event so far. */
  Payload encodeState(@Nullable Object state) throws ReflectiveOperationException {
    Payload payload =
        stateCodec.encodePayload(
            state == null ? requireNonNull(createLogic().createInitialState()) : state);
    Snapshots.checkRoundTrip(getStateCodec(), payload.getData());
    return payload;
  }

  Object readMigratedState(Payload payload) throws ReflectiveOperationException {
    List<Object> states = stateReader.readPayload(payload);
    if (states.size() != 1) {
      throw new PinlogException(
          ErrorCode.LOGIC_FAILED, "expected one state from the upcasters, found " + states.size());
    }
    return states.get(0);
  }

  /** Each step gets its own instance, so that no field can carry data outside the state. */
  @SuppressWarnings("unchecked") // The codecs produce only the logic's own type arguments.
  Logic<Object, Object> createLogic() throws ReflectiveOperationException {
    return (Logic<Object, Object>) constructor.newInstance();
  }

  /** A query result, and the codec that produced it. */
  record View(Codec codec, ByteString json) {}

  @SuppressWarnings("ReferenceEquality") // The state itself is encoded with its declared type.
  View encodeView(Object state, long measuredBytes) throws ReflectiveOperationException {
    Object copy = requireNonNull(getStateCodec().normalizeValue(state, null));
    Object view = createLogic().createView(copy);
    Codec codec =
        view == copy ? getStateCodec() : codecs.getStateCodec(codecs.resolveType(view.getClass()));
    return new View(codec, codec.encodeJson(view, view == copy ? measuredBytes : 0));
  }

  Codecs getCodecs() {
    return codecs;
  }

  Codec getStateCodec() {
    return stateCodec.codec();
  }

  PayloadReader getEventReader() {
    return eventReader;
  }

  List<PayloadCodec> getEventCodecs() {
    return eventCodecs;
  }

  /** Finds the upcaster or the downcaster from {@code schema} that the manifest lists. */
  public Optional<Converter> findConverter(boolean isUpcaster, Payload schema) {
    if (!isUpcaster) {
      return downcasters.findConverter(schema);
    }
    PayloadCodec codec = eventReader.findCodec(schema.getType(), schema.getSchemaVersion());
    return upcasters.stream()
        .filter(upcaster -> codec != null && upcaster.getSourceClass().equals(codec.type()))
        .findFirst();
  }

  List<Converter> getUpcasters() {
    return upcasters;
  }
}
