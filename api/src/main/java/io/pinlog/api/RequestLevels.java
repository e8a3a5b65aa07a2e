package io.pinlog.api;

import static io.pinlog.api.FeatureLevels.FOURTH_LEVEL;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.pinlog.api.v1.Request;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The options that a node of an earlier release would ignore while it reports success. A client
 * sends one only to a cluster at its feature level, whose nodes all know it.
 */
public final class RequestLevels {
  /** By the name of the message and of the field. */
  static final Map<String, Integer> LEVELS_BY_OPTION =
      Map.ofEntries(
          Map.entry("DeployOptions.binds", FOURTH_LEVEL),
          Map.entry("DeployOptions.continue_builds", FOURTH_LEVEL),
          Map.entry("DeployOptions.expected_generation", FOURTH_LEVEL),
          Map.entry("DeployOptions.fail_on_warning", FOURTH_LEVEL),
          Map.entry("RetirementOptions.binds", FOURTH_LEVEL),
          Map.entry("RetryTaskRequest.discarded_attempt", FOURTH_LEVEL),
          Map.entry("RollbackOptions.binds", FOURTH_LEVEL),
          Map.entry("RollbackOptions.expected_generation", FOURTH_LEVEL),
          Map.entry("RollbackOptions.immediate", FOURTH_LEVEL),
          Map.entry("RollbackOptions.keep", FOURTH_LEVEL),
          Map.entry("RollbackOptions.undo_generation", FOURTH_LEVEL));

  /** An option that a request has set, and the lowest feature level that honors it. */
  public record Requirement(String option, int featureLevel) {}

  private RequestLevels() {}

  /** Returns the highest requirement of the options of {@code request}. */
  public static Optional<Requirement> findRequirement(Request request) {
    // Reflection is too slow for the requests of steps, which have no such option.
    return request.getDeploy().hasRollout() || request.getWorkflow().hasRetryTask()
        ? listRequirements(request).max(Comparator.comparingInt(Requirement::featureLevel))
        : Optional.empty();
  }

  static String formatOption(FieldDescriptor field) {
    return field.getContainingType().getName() + "." + field.getName();
  }

  private static Stream<Requirement> listRequirements(Message message) {
    return message.getAllFields().entrySet().stream()
        .flatMap(
            field -> {
              String option = formatOption(field.getKey());
              return Stream.concat(
                  Stream.ofNullable(LEVELS_BY_OPTION.get(option))
                      .map(level -> new Requirement(option, level)),
                  field.getValue() instanceof Message child
                      ? listRequirements(child)
                      : Stream.empty());
            });
  }
}
