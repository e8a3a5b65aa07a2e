package io.pinlog.engine;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JavaType;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.json.Codec;
import io.pinlog.engine.json.Codecs;
import io.pinlog.engine.json.PayloadCodec;
import io.pinlog.engine.loading.UserCode;
import io.pinlog.engine.schema.ConversionRoutes;
import io.pinlog.engine.schema.ConversionRoutes.Access;
import io.pinlog.engine.schema.Converter;
import io.pinlog.engine.schema.Manifests;
import io.pinlog.engine.schema.PayloadReader;
import io.pinlog.sdk.Deletion;
import io.pinlog.sdk.JdbcProjector;
import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.Projection;
import io.pinlog.sdk.Projector;
import io.pinlog.sdk.RecordInfo;
import io.pinlog.sdk.RowChange;
import io.pinlog.sdk.Rows;
import io.pinlog.sdk.SqlBatch;
import io.pinlog.sdk.StateMigration;
import io.pinlog.sdk.StateReset;
import io.pinlog.sdk.Upcaster;
import java.lang.reflect.Constructor;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A projection, as one release implements it. Thread-safe. */
public final class ProjectionDefinition {
  /** Fits the longest stream ID with a prefix, and the store's key limit in UTF-8. */
  private static final int MAX_ROW_KEY_LENGTH = 2 * Protocol.MAX_KEY_LENGTH;

  private final ByteString releaseId;
  private final Codecs codecs;
  private final ProjectionManifest manifest;
  private final Constructor<?> constructor;
  private final JavaType eventType;
  private final JavaType rowType;
  private final Codec rowCodec;
  private final Set<String> eventNames;
  private final List<Converter> upcasters;
  private final PayloadReader reader;

  /** The events that reach the projector, including through upcasters. */
  private final List<EventSchema> sourceSchemas;

  /** False if the projector keeps the empty default of applyRowChange, so rows need no parsing. */
  private final boolean receivesRowChanges;

  private final boolean mirrorsState;
  private final boolean ignoresStateChanges;
  private final boolean receivesCancellations;
  private final @Nullable String declarationError;
  private final @Nullable String fourthLevelError;

  /** Reads with the upcasters of the projector's class and those of {@code workflow}. */
  ProjectionDefinition(
      ByteString releaseId,
      Codecs codecs,
      Class<?> type,
      Projection annotation,
      @Nullable WorkflowDefinition workflow) {
    this.releaseId = releaseId;
    this.codecs = codecs;
    StreamIds.validateName("projection name", annotation.name());
    StreamIds.validateName("stream type", annotation.type());
    UserCode.checkDeclaration(
        annotation.version() >= 1,
        "expected a version of at least 1, found " + annotation.version());
    boolean isJdbc = JdbcProjector.class.isAssignableFrom(type);
    UserCode.checkDeclaration(
        isJdbc != annotation.jdbcSecret().isEmpty(),
        isJdbc ? "a JdbcProjector needs a jdbcSecret" : "jdbcSecret needs a JdbcProjector");
    manifest =
        ProjectionManifest.newBuilder()
            .setName(annotation.name())
            .setStreamType(annotation.type())
            .setVersion(annotation.version())
            .setJdbcSecret(annotation.jdbcSecret())
            .setForgetsDeletedStreams(annotation.forgetsDeletedStreams())
            .build();
    constructor = UserCode.findConstructor(type);
    Class<?> sdkInterface = isJdbc ? JdbcProjector.class : Projector.class;
    receivesRowChanges = overridesMethod(type, sdkInterface, "applyRowChange");
    mirrorsState = overridesMethod(type, sdkInterface, "applyReset");
    receivesCancellations = overridesMethod(type, sdkInterface, "applyCancellation");
    ignoresStateChanges = annotation.ignoresStateChanges() && !mirrorsState;
    declarationError =
        findDeclarationError(name -> overridesMethod(type, sdkInterface, name), annotation);
    fourthLevelError =
        findDeclarationError(name -> hasOwnMethod(type, sdkInterface, name), annotation);
    eventType = codecs.resolveTypeArgument(type, sdkInterface, 0);
    // A JDBC projector has no row class.
    rowType =
        isJdbc
            ? codecs.resolveType(String.class)
            : codecs.resolveTypeArgument(type, Projector.class, 1);
    rowCodec = codecs.getStateCodec(rowType);
    List<PayloadCodec> targets = new ArrayList<>(codecs.listEventCodecs(eventType));
    eventNames = targets.stream().map(PayloadCodec::name).collect(Collectors.toSet());
    upcasters = new ArrayList<>(Converter.findConverters(List.of(type), Upcaster.class));
    targets.addAll(listIgnoredEvents(workflow));
    if (workflow != null) {
      upcasters.addAll(workflow.getUpcasters());
    }
    reader = new PayloadReader(codecs, targets, upcasters, codecs::getEventCodec);
    sourceSchemas = Manifests.describeSources(codecs, eventType, upcasters);
  }

  /**
   * Returns the other events at which upcasting ends: those of the logic, and those that an
   * upcaster returns beside the projector's. An event for which the projector has an upcaster is
   * not one.
   */
  private List<PayloadCodec> listIgnoredEvents(@Nullable WorkflowDefinition workflow) {
    List<PayloadCodec> events =
        new ArrayList<>(workflow == null ? List.of() : workflow.getEventCodecs());
    for (Converter upcaster : upcasters) {
      List<Class<?>> results = Codecs.listConcreteClasses(upcaster.getResultClass(codecs));
      if (results.stream().anyMatch(eventType.getRawClass()::isAssignableFrom)) {
        results.forEach(result -> events.add(codecs.getEventCodec(result)));
      }
    }
    upcasters.forEach(
        upcaster -> events.removeIf(event -> event.type() == upcaster.getSourceClass()));
    return events;
  }

  /** Returns whether the payload's schema is known, and needs no converter of another release. */
  public boolean canReadPayload(Payload payload) {
    return reader.canReadPayload(payload)
        && (reader.needsUpcasting(payload) || !isOtherVersion(reader.getCodec(payload).type()));
  }

  /** Returns whether the payload has the name of a projected event, or may be upcast to one. */
  boolean subscribesTo(Payload payload) {
    return eventNames.contains(payload.getType())
        || (reader.canReadPayload(payload) && reader.needsUpcasting(payload));
  }

  /** Returns whether {@code eventClass} is a projected event in another schema version. */
  private boolean isOtherVersion(Class<?> eventClass) {
    return !eventType.getRawClass().isAssignableFrom(eventClass)
        && eventNames.contains(codecs.getEventCodec(eventClass).name());
  }

  public ByteString getReleaseId() {
    return releaseId;
  }

  public ProjectionManifest getManifest() {
    return manifest;
  }

  /** Returns whether the projector receives resets, migrations and cancellations. */
  public boolean mirrorsState() {
    return mirrorsState;
  }

  /** Only a deploy checks this, because a release that an earlier build deployed must load. */
  public void checkDeclaration() {
    UserCode.checkDeclaration(
        declarationError == null,
        constructor.getDeclaringClass().getName() + ": " + declarationError);
  }

  /** Returns why release 0.4.0, which recognizes methods by their names, cannot load this. */
  public Optional<String> findFourthLevelError() {
    return Optional.ofNullable(fourthLevelError)
        .map(error -> constructor.getDeclaringClass().getName() + ": " + error);
  }

  public boolean ignoresStateChanges() {
    return ignoresStateChanges;
  }

  /** Returns whether it is unknown if a reset, a migration or a cancellation changes the rows. */
  public boolean isStateUseUndeclared() {
    return !mirrorsState && !ignoresStateChanges;
  }

  /** Returns whether a cancellation would leave the rows wrong, and therefore stops them. */
  public boolean missesCancellations() {
    return mirrorsState && !receivesCancellations;
  }

  public static String describeMissingMethod(ProjectionManifest projection) {
    return "the projector of %s has applyReset, so it also needs applyCancellation(String reason, Optional<JsonValue> state, RecordInfo record, %s). Deploy it with that method, which may be empty if the rows do not depend on cancellations"
        .formatted(
            projection.getName(),
            projection.getJdbcSecret().isEmpty() ? "Rows<R> rows" : "SqlBatch sql");
  }

  ProjectorManifest createProjectorManifest() {
    return ProjectorManifest.newBuilder()
        .setProjection(manifest)
        .addAllEvents(sourceSchemas)
        .addAllUpcastEvents(
            sourceSchemas.stream()
                .filter(schema -> getAccess(ConversionRoutes.getSchema(schema)) == Access.UPCAST)
                .map(schema -> schema.toBuilder().clearShape().build())
                .toList())
        .setRowShape(manifest.getJdbcSecret().isEmpty() ? rowCodec.describeShape() : "")
        .build();
  }

  /** Returns the classes that the engine calls or instantiates by reflection, projector first. */
  public List<Class<?>> getRootClasses() {
    Set<Class<?>> classes = new LinkedHashSet<>();
    classes.add(constructor.getDeclaringClass());
    codecs.collectClasses(rowType, classes);
    reader
        .listCodecs()
        .forEach(codec -> codecs.collectClasses(codecs.resolveType(codec.type()), classes));
    upcasters.forEach(upcaster -> classes.add(upcaster.method().getDeclaringClass()));
    return List.copyOf(classes);
  }

  /** Returns the decoded classes that the projector's own methods can receive. */
  public List<Class<?>> listDecodedClasses() {
    Set<Class<?>> classes = new LinkedHashSet<>();
    codecs.collectClasses(rowType, classes);
    codecs.collectClasses(eventType, classes);
    for (Converter upcaster : upcasters) {
      if (upcaster.method().getDeclaringClass().isAssignableFrom(constructor.getDeclaringClass())) {
        codecs.collectClasses(codecs.resolveType(upcaster.getSourceClass()), classes);
      }
    }
    return List.copyOf(classes);
  }

  void updateRows(ProjectionStep step, RowStore store) {
    if (!manifest.getJdbcSecret().isEmpty()) {
      throw new IllegalArgumentException(
          "Projection " + manifest.getName() + " produces SQL statements, not keyed rows");
    }
    BufferedRows rows = new BufferedRows(store);
    try {
      UserCode.callLogic(() -> projectRecord(step, rows));
    } catch (PinlogException e) {
      rows.rethrowStoreFailure();
      throw UserCode.addLocation(step.streamId(), step.record().getPosition(), e);
    }
    rows.rethrowStoreFailure();
    rows.changes.forEach(
        (key, row) ->
            row.ifPresentOrElse(json -> store.putRow(key, json), () -> store.deleteRow(key)));
  }

  /** An event that the projector's upcasters turn into ignored ones counts as read directly. */
  Access getAccess(Payload payload) {
    if (!canReadPayload(payload)) {
      return Access.NONE;
    }
    return ConversionRoutes.containsSchema(sourceSchemas, payload) && reader.needsUpcasting(payload)
        ? Access.UPCAST
        : Access.DIRECT;
  }

  /** Returns whether some schema version of an event with that name reaches the projector. */
  public boolean consumesName(String eventName) {
    return sourceSchemas.stream().anyMatch(schema -> schema.getType().equals(eventName));
  }

  public ByteString mergeRows(ByteString left, ByteString right) {
    return UserCode.callLogic(
        () -> rowCodec.encodeJson(createProjector().mergeRows(decodeRow(left), decodeRow(right))));
  }

  /** Combines the fragments of a row, of which there must be at least one. */
  public ByteString mergeRows(List<ByteString> fragments) {
    return UserCode.callLogic(
        () ->
            rowCodec.encodeJson(
                fragments.stream()
                    .map(this::decodeRow)
                    .reduce(createProjector()::mergeRows)
                    .orElseThrow()));
  }

  /** Returns the statements that create a JDBC projector's tables. */
  public List<SqlStatement> createSchemaStatements() {
    return collectStatements("createTables", JdbcProjector::createTables);
  }

  List<SqlStatement> createStatements(ProjectionStep step) {
    String streamId = step.streamId();
    StreamRecord record = step.record();
    RecordInfo info = describeRecord(streamId, record);
    try {
      return collectStatements(
          "Stream " + streamId + " at position " + record.getPosition(),
          (projector, sql) ->
              deliverRecord(
                  step,
                  event -> projector.applyEvent(event, info, sql),
                  change -> projector.applyRowChange(change, info, sql),
                  reset -> projector.applyReset(reset, info, sql),
                  migration -> projector.applyMigration(migration, info, sql),
                  (reason, state) -> projector.applyCancellation(reason, state, info, sql),
                  deletion -> projector.applyDeletion(deletion, info, sql)));
    } catch (PinlogException e) {
      throw UserCode.addLocation(streamId, record.getPosition(), e);
    }
  }

  @SuppressWarnings("unchecked") // The codecs produce only the projector's own type argument.
  private List<SqlStatement> collectStatements(String origin, JdbcCall call) {
    return UserCode.callLogic(
        () -> {
          List<SqlStatement> statements = new ArrayList<>();
          call.addStatements(
              (JdbcProjector<Object>) constructor.newInstance(),
              (sql, parameters) -> statements.add(SqlStatement.create(sql, parameters, origin)));
          return statements;
        });
  }

  private BufferedRows projectRecord(ProjectionStep step, BufferedRows rows)
      throws ReflectiveOperationException {
    Projector<Object, Object> projector = createProjector();
    RecordInfo info = describeRecord(step.streamId(), step.record());
    deliverRecord(
        step,
        event -> projector.applyEvent(event, info, rows),
        change -> projector.applyRowChange(change, info, rows),
        reset -> projector.applyReset(reset, info, rows),
        migration -> projector.applyMigration(migration, info, rows),
        (reason, state) -> projector.applyCancellation(reason, state, info, rows),
        deletion -> projector.applyDeletion(deletion, info, rows));
    return rows;
  }

  /** A method with the same name and other parameters is the projector's own. */
  private static boolean overridesMethod(Class<?> type, Class<?> sdkInterface, String name) {
    return Stream.of(sdkInterface.getMethods())
        .filter(declared -> declared.getName().equals(name))
        .anyMatch(
            declared ->
                Stream.of(type.getMethods())
                    .anyMatch(
                        method ->
                            method.getName().equals(name)
                                && method.getDeclaringClass() != sdkInterface
                                && Arrays.equals(
                                    method.getParameterTypes(), declared.getParameterTypes())));
  }

  private static boolean hasOwnMethod(Class<?> type, Class<?> sdkInterface, String name) {
    return Stream.of(type.getMethods())
        .anyMatch(
            method -> method.getName().equals(name) && method.getDeclaringClass() != sdkInterface);
  }

  private static @Nullable String findDeclarationError(
      Predicate<String> hasMethod, Projection annotation) {
    if (hasMethod.test("applyReset")) {
      return annotation.ignoresStateChanges()
          ? "expected either applyReset or ignoresStateChanges, found both"
          : null;
    }
    return hasMethod.test("applyCancellation") || hasMethod.test("applyMigration")
        ? "a projector with applyMigration or applyCancellation needs applyReset too, because a reset undoes both"
        : null;
  }

  private static RecordInfo describeRecord(String streamId, StreamRecord record) {
    return new RecordInfo(streamId, record.getPosition(), Instant.ofEpochMilli(record.getTimeMs()));
  }

  private void deliverRecord(
      ProjectionStep step,
      Consumer<Object> applyEvent,
      Consumer<RowChange> applyRowChange,
      Consumer<StateReset> applyReset,
      Consumer<StateMigration> applyMigration,
      BiConsumer<String, Optional<JsonValue>> applyCancellation,
      Consumer<Deletion> applyDeletion)
      throws ReflectiveOperationException {
    StreamRecord record = step.record();
    if (record.getKind() == RecordKind.UNRECOGNIZED) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION, "unknown record kind " + record.getKindValue());
    } else if (record.getKind() == RecordKind.IMPORTED && receivesRowChanges) {
      RowChanges.applyPayload(record.getPayload(), applyRowChange);
    } else if (record.getKind() == RecordKind.RESET && mirrorsState) {
      applyReset.accept(StateChanges.describeReset(record));
    } else if (record.getKind() == RecordKind.MIGRATED && mirrorsState) {
      applyMigration.accept(StateChanges.describeMigration(record));
    } else if (record.getKind() == RecordKind.CANCELLED && missesCancellations()) {
      throw new PinlogException(ErrorCode.LOGIC_FAILED, describeMissingMethod(manifest));
    } else if (record.getKind() == RecordKind.CANCELLED && mirrorsState) {
      applyCancellation.accept(
          StateChanges.getCancellationReason(record),
          StateChanges.parseState(record.getPreviousState()));
    } else if (record.getKind() == RecordKind.DELETED) {
      applyDeletion.accept(new Deletion(record.getTombstone().getExpired()));
    }
    for (Payload payload : step.events()) {
      // A subscribed name with an unknown schema version fails in the reader; it is not skipped.
      for (Object event : subscribesTo(payload) ? reader.readPayload(payload) : List.of()) {
        if (eventType.getRawClass().isInstance(event)) {
          applyEvent.accept(event);
        } else if (isOtherVersion(event.getClass())) {
          PayloadCodec codec = codecs.getEventCodec(event.getClass());
          throw new PinlogException(
              ErrorCode.UNKNOWN_VERSION,
              "expected a converter from %s (schema version %d) to the projector's schema version, found none"
                  .formatted(codec.name(), codec.version()));
        }
      }
    }
  }

  @SuppressWarnings("unchecked") // The codecs produce only the projector's own type arguments.
  private Projector<Object, Object> createProjector() {
    return (Projector<Object, Object>) UserCode.<Object>callLogic(() -> constructor.newInstance());
  }

  private Object decodeRow(ByteString json) {
    return requireNonNull(rowCodec.decodeJson(json));
  }

  private interface JdbcCall {
    void addStatements(JdbcProjector<Object> projector, SqlBatch sql)
        throws ReflectiveOperationException;
  }

  private final class BufferedRows implements Rows<Object> {
    private final RowStore store;

    /** An empty value is a deletion. */
    private final Map<String, Optional<ByteString>> changes = new LinkedHashMap<>();

    private @Nullable RuntimeException storeFailure;

    BufferedRows(RowStore store) {
      this.store = store;
    }

    @Override
    public Optional<Object> findRow(String key) {
      return readJson(checkKey(key)).map(json -> decodeRow(json));
    }

    private Optional<ByteString> readJson(String key) {
      try {
        return changes.containsKey(key) ? changes.get(key) : Optional.ofNullable(store.getRow(key));
      } catch (RuntimeException e) {
        storeFailure = e;
        throw e;
      }
    }

    void rethrowStoreFailure() {
      if (storeFailure != null) {
        throw storeFailure;
      }
    }

    @Override
    public void putRow(String key, Object row) {
      ByteString json = rowCodec.encodeJson(requireNonNull(row, "row"));
      StepContext.checkSize("a row", json.size(), Protocol.MAX_EVENT_BYTES);
      changes.put(checkKey(key), Optional.of(json));
    }

    @Override
    public void mergeRow(String key, Object row) {
      Optional<Object> existing = findRow(key);
      putRow(key, existing.isPresent() ? createProjector().mergeRows(existing.get(), row) : row);
    }

    @Override
    public void deleteRow(String key) {
      changes.put(checkKey(key), Optional.empty());
    }

    private static String checkKey(String key) {
      if (key.length() > MAX_ROW_KEY_LENGTH) {
        throw new IllegalArgumentException(
            "Expected a row key of at most %s characters, found %s"
                .formatted(MAX_ROW_KEY_LENGTH, key.length()));
      }
      return key;
    }
  }
}
