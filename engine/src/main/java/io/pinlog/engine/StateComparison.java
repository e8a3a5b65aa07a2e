package io.pinlog.engine;

import static io.pinlog.engine.json.JsonValueCodec.parseJson;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.engine.json.JsonField;
import io.pinlog.engine.loading.InterruptChecks;
import io.pinlog.engine.loading.UserCode;
import io.pinlog.sdk.JsonValue;
import java.lang.reflect.Method;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Compares two instances of one stream field by field. Every method calls user code. */
public final class StateComparison {
  /** A correct takeover may replace these by an empty value, as it does a count by a list. */
  private static final Set<String> DEFAULT_SCALARS = Set.of("0", "false", "");

  private StateComparison() {}

  /** Compares the query results that two releases give at the same position. */
  public static List<FieldChange> compareViews(WorkflowInstance baseline, WorkflowInstance other) {
    Object state = baseline.getState();
    if (state == null) {
      return List.of();
    }
    WorkflowDefinition.View view;
    try {
      view =
          LargeStack.callWithRetry(
              () -> UserCode.callLogic(() -> baseline.getDefinition().encodeView(state)));
    } catch (PinlogException e) {
      rethrowIfTransient(e);
      // The baseline has no query result to preserve, and the other release may be its fix.
      return List.of();
    }
    ByteString json = other.getStateJson();
    return json.equals(view.json())
        ? List.of()
        : addStream(
            baseline,
            JsonField.createRoot(view.codec())
                .compareValues(parseJson(view.json()), parseJson(json)));
  }

  /**
   * Returns whether two releases' states at the same position differ in a field that has kept its
   * name and its JSON type. Returns false if the baseline has no JSON form.
   */
  public static boolean differInCommonField(WorkflowInstance baseline, WorkflowInstance other) {
    JsonValue state = tryEncodeJson(() -> baseline.encodeState().getData());
    return state != null
        && createStateRoot(baseline)
            .differInCommonField(
                state, createStateRoot(other), parseJson(other.encodeState().getData()));
  }

  /**
   * Returns whether {@code other} may have renamed or retyped a field and changed its value: each
   * state has a value in a field that the other lacks, and those fields of the other do not contain
   * it. A value in the baseline's view does not count, because {@link #compareViews} covers it.
   */
  public static boolean differInReplacedField(WorkflowInstance baseline, WorkflowInstance other) {
    JsonValue state = tryEncodeJson(() -> baseline.encodeState().getData());
    if (state == null) {
      return false;
    }
    JsonValue otherState = parseJson(other.encodeState().getData());
    JsonField root = createStateRoot(baseline);
    JsonField otherRoot = createStateRoot(other);
    Set<String> removedValues = root.listUnpairedScalars(state, otherRoot, otherState);
    Set<String> addedValues = otherRoot.listUnpairedScalars(otherState, root, state);
    Set<String> newValues = Sets.difference(addedValues, removedValues);
    Set<String> lostValues = new HashSet<>(Sets.difference(removedValues, addedValues));
    lostValues.remove(JsonField.EMPTY_VALUE);
    if (newValues.equals(Set.of(JsonField.EMPTY_VALUE))) {
      lostValues.removeAll(DEFAULT_SCALARS);
    }
    if (newValues.isEmpty() || lostValues.isEmpty()) {
      return false;
    }
    JsonValue view = tryEncodeJson(baseline::getStateJson);
    // With the state's type, the keys of maps count if the view is the state.
    return view == null || !root.listScalars(view).containsAll(lostValues);
  }

  private static JsonField createStateRoot(WorkflowInstance instance) {
    return JsonField.createRoot(instance.getDefinition().getStateCodec());
  }

  /** Returns null if the baseline's code in {@code encoder} fails. */
  private static @Nullable JsonValue tryEncodeJson(Supplier<ByteString> encoder) {
    ByteString json;
    try {
      json = encoder.get();
    } catch (PinlogException e) {
      rethrowIfTransient(e);
      return null;
    }
    return parseJson(json);
  }

  /**
   * Compares the states before and after a migration, and finds the fields that it drops.
   *
   * @param usages returns how a migration method uses the field at a path
   */
  public static List<FieldChange> compareMigration(
      WorkflowInstance source,
      WorkflowInstance migrated,
      BiFunction<Method, String, FieldUsage> usages) {
    try {
      return addStream(
          source,
          UserCode.callLogic(
              () -> new MigrationAnalysis(source, migrated.getDefinition(), usages).listChanges()));
    } catch (PinlogException e) {
      throw UserCode.addLocation(source.getStreamId(), source.getNextPosition(), e);
    }
  }

  /** These errors may not recur, so they do not show that the baseline is faulty. */
  private static void rethrowIfTransient(PinlogException error) {
    if (error.getCause() instanceof OutOfMemoryError
        || error.getCause() instanceof InterruptedException
        || error.getCause() instanceof InterruptChecks.DeadlineExceededError) {
      throw error;
    }
  }

  private static List<FieldChange> addStream(WorkflowInstance instance, List<FieldChange> changes) {
    return changes.stream()
        .map(
            change ->
                change.toBuilder().setStreamId(instance.getStreamId()).setStreamCount(1).build())
        .toList();
  }
}
