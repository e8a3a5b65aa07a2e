package io.pinlog.engine;

import static io.pinlog.engine.json.JsonValueCodec.parseJson;

import com.google.protobuf.ByteString;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.FieldChangeKind;
import io.pinlog.engine.json.Codec;
import io.pinlog.engine.json.JsonException;
import io.pinlog.engine.json.JsonField;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.engine.loading.InterruptChecks;
import io.pinlog.sdk.JsonValue;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a migration does to one state. A comparison cannot tell a dropped field from one that
 * was renamed or converted, so the migration, which is pure, runs again with that field altered: if
 * the result stays the same, the value is lost. {@link FieldUsage} decides where no run can.
 */
final class MigrationAnalysis {
  private static final Set<String> EMPTY_VALUES =
      Set.of("", "null", "0", "0.0", "false", "\"\"", "[]", "{}");

  /** Above this many fields, each removed or reset subtree is altered as a whole. */
  private static final int MAX_PROBED_FIELD_COUNT = 256;

  @SuppressWarnings("UnnecessaryLambda") // The probe recognizes this instance.
  private static final UnaryOperator<JsonValue> NULL_ALTERATION = value -> JsonValue.NULL;

  private static final List<UnaryOperator<JsonValue>> ALTERATIONS =
      List.of(
          MigrationAnalysis::incrementScalar,
          NULL_ALTERATION,
          MigrationAnalysis::resetScalar,
          value ->
              value.isNumber() || value.isBoolean() ? value : JsonValue.of("0" + value.asString()));

  private enum ProbeResult {
    UNCHANGED,
    CHANGED,
    /** The field's type has no such value. */
    INVALID,
    THROWN
  }

  /**
   * A variant with only empty fields at {@code path}, as the {@code value} of the sealed {@code
   * field}.
   */
  private record EmptyVariant(String path, JsonField field, JsonValue value) {}

  private final WorkflowDefinition target;
  private final int sourceVersion;
  private final Function<String, FieldUsage> usagesByPath;
  private final JsonField root;
  private final JsonValue oldState;
  private final ByteString newState;

  MigrationAnalysis(
      WorkflowInstance source,
      WorkflowDefinition target,
      BiFunction<Method, String, FieldUsage> usages)
      throws ReflectiveOperationException {
    Codec codec = source.getDefinition().getStateCodec();
    this.target = target;
    sourceVersion = source.getPin().getLogicVersion();
    usagesByPath = path -> usages.apply(target.getMigrationMethod(sourceVersion), path);
    root = JsonField.createRoot(codec);
    oldState = parseJson(codec.encodeJson(source.getState()));
    newState = migrateState(oldState);
  }

  /** Returns the dropped fields, then the other differences. */
  List<FieldChange> listChanges() throws ReflectiveOperationException {
    List<FieldChange> changes = root.compareValues(oldState, parseJson(newState));
    if (changes.isEmpty()) {
      return changes;
    }
    List<FieldChange> resets = listResets(changes);
    List<FieldChange> scalars = listScalars(resets);
    Map<String, FieldChange> drops = new TreeMap<>();
    for (FieldChange candidate : scalars.size() > MAX_PROBED_FIELD_COUNT ? resets : scalars) {
      if (isIgnored(candidate.getPath())) {
        drops.put(
            candidate.getPath(),
            candidate.toBuilder().setKind(FieldChangeKind.FIELD_DROPPED).build());
      }
    }
    for (EmptyVariant variant : listEmptyVariants(resets)) {
      if (ignoresVariant(variant)) {
        drops.put(
            variant.path(),
            FieldChange.newBuilder()
                .setPath(variant.path())
                .setKind(FieldChangeKind.FIELD_DROPPED)
                .setOldValue(
                    JsonField.abbreviateValue(variant.value().asMap().values().iterator().next()))
                .build());
      }
    }
    for (FieldChange reset : resets.stream().limit(MAX_PROBED_FIELD_COUNT).toList()) {
      if (scalars.stream().noneMatch(scalar -> haveOverlappingPaths(reset, scalar))
          && ignoresEmptyValues(reset)) {
        drops.putIfAbsent(
            reset.getPath(), reset.toBuilder().setKind(FieldChangeKind.FIELD_DROPPED).build());
      }
    }
    return Stream.concat(
            drops.values().stream(),
            changes.stream().filter(change -> !drops.containsKey(change.getPath())))
        .toList();
  }

  /** Returns the changes that an omission explains: the new value is absent, empty or initial. */
  private List<FieldChange> listResets(List<FieldChange> changes)
      throws ReflectiveOperationException {
    Codec codec = target.getStateCodec();
    Object initialState = target.createLogic().createInitialState();
    List<FieldChange> assignments =
        JsonField.createRoot(codec)
            .compareValues(
                initialState == null ? JsonValue.NULL : parseJson(codec.encodeJson(initialState)),
                parseJson(newState));
    return changes.stream()
        .filter(change -> change.getKind() != FieldChangeKind.FIELD_ADDED)
        .filter(
            change ->
                EMPTY_VALUES.contains(change.getNewValue())
                    || assignments.stream().noneMatch(other -> haveOverlappingPaths(change, other)))
        .toList();
  }

  private static boolean haveOverlappingPaths(FieldChange left, FieldChange right) {
    return FieldChanges.coversPath(left.getPath(), right.getPath())
        || FieldChanges.coversPath(right.getPath(), left.getPath());
  }

  /** Returns one change for each scalar field in {@code resets} that has a value to lose. */
  private List<FieldChange> listScalars(List<FieldChange> resets) {
    Map<String, String> valuesByPath = new TreeMap<>();
    root.replaceScalars(
        oldState,
        (field, value) -> {
          if (EMPTY_VALUES.contains(valuesByPath.getOrDefault(field.path(), ""))) {
            valuesByPath.put(field.path(), JsonField.abbreviateValue(value));
          }
          return value;
        });
    List<FieldChange> scalars = new ArrayList<>();
    for (FieldChange reset : resets) {
      valuesByPath.forEach(
          (path, value) -> {
            boolean hasValue = !EMPTY_VALUES.contains(value);
            if (path.equals(reset.getPath())) {
              if (hasValue
                  || !EMPTY_VALUES.containsAll(List.of(reset.getOldValue(), reset.getNewValue()))) {
                scalars.add(reset);
              }
            } else if (hasValue && FieldChanges.coversPath(reset.getPath(), path)) {
              scalars.add(FieldChange.newBuilder().setPath(path).setOldValue(value).build());
            }
          });
    }
    return scalars;
  }

  /** Returns the variants in {@code resets} whose only information is their name. */
  private List<EmptyVariant> listEmptyVariants(List<FieldChange> resets) {
    Map<String, EmptyVariant> variantsByPath = new TreeMap<>();
    root.replaceValues(
        oldState,
        (field, value) -> {
          if (value.isObject() && value.asMap().size() == 1) {
            value
                .asMap()
                .forEach(
                    (name, content) -> {
                      if (content.isObject()
                          && content.asMap().values().stream()
                              .allMatch(MigrationAnalysis::isEmptyValue)
                          && field.listSampleVariants().size() > 1) {
                        String path = field.getChild(name).path();
                        variantsByPath.put(path, new EmptyVariant(path, field, value));
                      }
                    });
          }
          return value;
        });
    return variantsByPath.values().stream()
        .filter(
            variant ->
                resets.stream()
                    .anyMatch(reset -> FieldChanges.coversPath(reset.getPath(), variant.path())))
        .limit(MAX_PROBED_FIELD_COUNT)
        .toList();
  }

  /** Returns whether the migration gives the same result for every variant of the sealed type. */
  private boolean ignoresVariant(EmptyVariant variant) throws ReflectiveOperationException {
    for (JsonValue replacement : variant.field().listSampleVariants()) {
      if (resolveFailure(variant.field().path(), probeVariant(variant, replacement))
          != ProbeResult.UNCHANGED) {
        return false;
      }
    }
    return probeVariant(variant, JsonValue.NULL) != ProbeResult.CHANGED;
  }

  private ProbeResult probeVariant(EmptyVariant variant, JsonValue replacement)
      throws ReflectiveOperationException {
    return probeState(
        root.replaceValues(
            oldState,
            (field, value) ->
                field.equals(variant.field()) && value.equals(variant.value())
                    ? replacement
                    : value));
  }

  /**
   * Probes a field without a scalar to alter. It has a value to lose if it is empty and its new
   * value is not, or if it is a map with keys.
   */
  private boolean ignoresEmptyValues(FieldChange reset) throws ReflectiveOperationException {
    String path = reset.getPath();
    boolean altered = false;
    if (!EMPTY_VALUES.contains(reset.getOldValue())) {
      JsonValue state =
          root.replaceValues(
              oldState,
              (field, value) ->
                  value.isObject() && field.isMap() && field.path().equals(path)
                      ? JsonValue.of(Map.of())
                      : value);
      if (state.equals(oldState) || probeState(state) != ProbeResult.UNCHANGED) {
        return false;
      }
      altered = !isTested(path);
    } else if (EMPTY_VALUES.contains(reset.getNewValue()) || isTested(path)) {
      return false;
    }
    Map<JsonField, List<JsonValue>> samplesByField = new HashMap<>();
    for (int count = 0; ; count++) {
      int index = count;
      JsonValue state =
          replaceEmptyValues(
              path,
              (field, value) -> {
                List<JsonValue> samples =
                    samplesByField.computeIfAbsent(field, key -> listOtherSamples(key, reset));
                return index < samples.size() ? samples.get(index) : value;
              });
      if (state.equals(oldState)) {
        return altered;
      }
      ProbeResult result = resolveFailure(path, probeState(state));
      if (result == ProbeResult.CHANGED || result == ProbeResult.THROWN) {
        return false;
      }
      altered |= result == ProbeResult.UNCHANGED;
    }
  }

  /** A sample that equals the new value gives the same result even if the migration copies it. */
  private static List<JsonValue> listOtherSamples(JsonField field, FieldChange reset) {
    return field.listSamples().stream()
        .filter(sample -> !JsonField.abbreviateValue(sample).equals(reset.getNewValue()))
        .toList();
  }

  /** Replaces the empty values at {@code path}, including an empty Optional, which is omitted. */
  private JsonValue replaceEmptyValues(
      String path, BiFunction<JsonField, JsonValue, JsonValue> replacer) {
    String name = path.substring(path.lastIndexOf('.') + 1);
    return root.replaceValues(
        oldState,
        (field, value) -> {
          if (field.path().equals(path)) {
            return isEmptyValue(value) ? replacer.apply(field, value) : value;
          }
          if (!value.isObject()
              || value.asMap().containsKey(name)
              || !field.getChild(name).path().equals(path)
              || !field.listSampleVariants().isEmpty()) {
            return value;
          }
          Map<String, JsonValue> fields = new TreeMap<>(value.asMap());
          fields.put(name, replacer.apply(field.getChild(name), JsonValue.NULL));
          fields.remove(name, JsonValue.NULL);
          return JsonValue.of(fields);
        });
  }

  private static boolean isEmptyValue(JsonValue value) {
    return EMPTY_VALUES.contains(JsonField.abbreviateValue(value));
  }

  /** Returns whether the field can be altered, and no alteration changes the migration's result. */
  private boolean isIgnored(String path) throws ReflectiveOperationException {
    boolean altered = false;
    for (UnaryOperator<JsonValue> alteration : ALTERATIONS) {
      JsonValue state = alterField(path, (field, value) -> alteration.apply(value));
      if (!state.equals(oldState)) {
        ProbeResult result = probeState(state);
        // Any read can throw on null, even one whose result is discarded.
        if (result == ProbeResult.CHANGED
            || (result == ProbeResult.THROWN
                && !alteration.equals(NULL_ALTERATION)
                && !isUnused(path))) {
          return false;
        }
        altered |= result == ProbeResult.UNCHANGED;
      }
    }
    return altered || ignoresOtherValues(path);
  }

  /** Probes a field whose type admits none of {@link #ALTERATIONS}, such as an enum or a date. */
  private boolean ignoresOtherValues(String path) throws ReflectiveOperationException {
    boolean altered = false;
    boolean hasOtherValues = false;
    for (int count = 0; ; count++) {
      int index = count;
      JsonValue allAltered = alterField(path, (field, value) -> field.getOtherValue(value, index));
      if (allAltered.equals(oldState)) {
        return altered || (hasOtherValues && ignoresElements(path)) || isUnused(path);
      }
      hasOtherValues = true;
      // Altering all the elements of a set mostly gives duplicates.
      Set<String> alteredPaths = new HashSet<>();
      JsonValue firstAltered =
          alterField(
              path,
              (field, value) ->
                  alteredPaths.add(field.path()) ? field.getOtherValue(value, index) : value);
      for (JsonValue state : Stream.of(allAltered, firstAltered).distinct().toList()) {
        ProbeResult result = probeState(state);
        if (result == ProbeResult.CHANGED) {
          return false;
        }
        // A permutation of a set's elements is the same set.
        if (!altered && result == ProbeResult.UNCHANGED) {
          altered = !sortArrays(state).equals(sortArrays(oldState));
        }
      }
    }
  }

  /** Probes a set that contains every constant, by emptying the arrays at {@code path}. */
  private boolean ignoresElements(String path) throws ReflectiveOperationException {
    JsonValue state =
        root.replaceValues(
            oldState,
            (field, value) ->
                value.isArray() && field.path().equals(path) ? JsonValue.of(List.of()) : value);
    return !state.equals(oldState) && probeState(state) == ProbeResult.UNCHANGED;
  }

  private JsonValue sortArrays(JsonValue state) {
    Comparator<JsonValue> order =
        Comparator.comparing(
            JsonValueCodec.INSTANCE::encodeJson, ByteString.unsignedLexicographicalComparator());
    return root.replaceValues(
        state,
        (field, value) ->
            value.isArray() ? JsonValue.of(value.asList().stream().sorted(order).toList()) : value);
  }

  private JsonValue alterField(
      String path, BiFunction<JsonField, JsonValue, JsonValue> alteration) {
    return root.replaceScalars(
        oldState,
        (field, value) ->
            FieldChanges.coversPath(path, field.path()) ? alteration.apply(field, value) : value);
  }

  private boolean isTested(String path) {
    return usagesByPath.apply(path) == FieldUsage.TESTED;
  }

  private boolean isUnused(String path) {
    return usagesByPath.apply(path) == FieldUsage.UNUSED;
  }

  /** A probe that fails is no evidence of a dependency if the field cannot reach the result. */
  private ProbeResult resolveFailure(String path, ProbeResult result) {
    boolean hasFailed = result == ProbeResult.INVALID || result == ProbeResult.THROWN;
    return hasFailed && isUnused(path) ? ProbeResult.UNCHANGED : result;
  }

  private ProbeResult probeState(JsonValue state) throws ReflectiveOperationException {
    try {
      return migrateState(state).equals(newState) ? ProbeResult.UNCHANGED : ProbeResult.CHANGED;
    } catch (JsonException e) {
      return ProbeResult.INVALID;
    } catch (ReflectiveOperationException | PinlogException e) {
      if (isResourceError(e.getCause())) {
        throw e;
      }
      return ProbeResult.THROWN;
    } catch (Error e) {
      // A codec does not wrap the error of a constructor, such as an AssertionError.
      if (isResourceError(e)) {
        throw e;
      }
      return ProbeResult.INVALID;
    }
  }

  private static boolean isResourceError(@Nullable Throwable error) {
    return error instanceof InterruptChecks.DeadlineExceededError
        || error instanceof VirtualMachineError;
  }

  private ByteString migrateState(JsonValue state) throws ReflectiveOperationException {
    return target.migrateState(sourceVersion, JsonValueCodec.INSTANCE.encodeJson(state)).getData();
  }

  private static JsonValue incrementScalar(JsonValue value) {
    if (value.isNumber()) {
      return JsonValue.of(value.asDecimal().add(BigDecimal.ONE));
    }
    return value.isBoolean()
        ? JsonValue.of(!value.asBoolean())
        : JsonValue.of(value.asString() + "0");
  }

  private static JsonValue resetScalar(JsonValue value) {
    if (value.isNumber()) {
      return JsonValue.of(0);
    }
    return value.isBoolean() ? value : JsonValue.of("");
  }
}
