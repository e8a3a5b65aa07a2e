package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.EventConverter;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.schema.ConversionRoutes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs every graph of at most one upcaster and one downcaster from each of four schemas. Each
 * converter has its own release, and appends its direction and its target to the event's trace.
 */
class ConverterGraphTest {
  private static final int SCHEMA_COUNT = 4;

  /** By direction, source and target, such as {@code U12}. */
  private static final Map<String, Release> RELEASES = compileConverters();

  /** Two bits for the target of each converter. A target equal to its source means none. */
  private record Graph(int bits) implements EventConverter.Environment {
    int getTarget(char direction, int source) {
      return 1 + (bits >> (4 * (source - 1) + (direction == 'U' ? 0 : 2)) & 3);
    }

    @Override
    public Optional<Release> findConverterRelease(boolean isUpcaster, Payload schema) {
      char direction = isUpcaster ? 'U' : 'D';
      int source = schema.getSchemaVersion();
      return Optional.ofNullable(
          RELEASES.get("" + direction + source + getTarget(direction, source)));
    }
  }

  /**
   * The signal has schema 1. The receiver reads each schema not at all ({@code -}), with its own
   * upcaster ({@code u}) or directly ({@code d}). Other receivers differ only in the numbering.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {"----", "---u", "---d", "--uu", "--ud", "--dd", "-uuu", "-uud", "-udd", "-ddd"})
  void signalConvertsExactlyIfARouteHasNoUpcastAfterADowncast(String access) {
    WorkflowDefinition receiver = compileReceiver(access);
    StreamRecord signal =
        Inputs.createSignal("signal", Ledgers.createPayload("Pay", 1, "{\"trace\":\"\"}"), 0);
    List<String> failures = new ArrayList<>();
    for (int bits = 0; bits < 1 << (4 * SCHEMA_COUNT); bits++) {
      Graph graph = new Graph(bits);
      Set<String> allowedTraces = new HashSet<>();
      collectTraces(graph, access, 1, "", allowedTraces);
      Optional<String> trace = convertSignal(graph, signal, receiver);
      boolean passesDeployCheck =
          new ConversionRoutes(
                  "account",
                  (isUpcaster, schema) ->
                      graph.findConverterRelease(isUpcaster, schema).map(Release::getManifest),
                  ConversionRoutes.describeLogic(
                      receiver.getRelease().getManifest().getLogicList(), true),
                  true)
              .hasRoute(ConversionRoutes.getSchema(signal.getPayload()));
      if (!trace.map(allowedTraces::contains).orElse(allowedTraces.isEmpty())
          || passesDeployCheck != trace.isPresent()) {
        failures.add(
            "%04x: %s of %s, check %s".formatted(bits, trace, allowedTraces, passesDeployCheck));
      }
    }
    assertThat(failures).isEmpty();
  }

  /** Tries every sequence of converters, and keeps those that the rule allows. */
  private static void collectTraces(
      Graph graph, String access, int schema, String trace, Set<String> traces) {
    char ownStep = access.charAt(schema - 1);
    if (ownStep == 'd' || (ownStep == 'u' && !trace.contains("D"))) {
      traces.add(trace);
    }
    for (char direction : new char[] {'U', 'D'}) {
      int target = graph.getTarget(direction, schema);
      if (ownStep != 'd'
          && target != schema
          && !trace.contains("" + direction + target)
          && (direction == 'D' || !trace.contains("D"))) {
        collectTraces(graph, access, target, trace + direction + target, traces);
      }
    }
  }

  private static Optional<String> convertSignal(
      Graph graph, StreamRecord signal, WorkflowDefinition receiver) {
    try {
      return Optional.of(
              new EventConverter("account", graph).convertInput(signal, List.of(receiver)))
          .filter(StreamRecord::hasDeliveredPayload)
          .map(input -> input.getDeliveredPayload().getData().toStringUtf8().split("\"", -1)[3]);
    } catch (PinlogException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.UNKNOWN_VERSION);
      return Optional.empty();
    }
  }

  private static Map<String, Release> compileConverters() {
    Map<String, Release> releases = new HashMap<>();
    for (int source = 1; source <= SCHEMA_COUNT; source++) {
      for (int target = 1; target <= SCHEMA_COUNT; target++) {
        for (String kind : source == target ? List.<String>of() : List.of("Up", "Down")) {
          String converter =
              "@%1$scaster static Pay%3$d convertPay(Pay%2$d pay) { return new Pay%3$d(pay.trace() + \"%1$.1s%3$d\"); }"
                  .formatted(kind, source, target);
          releases.put(
              "" + kind.charAt(0) + source + target,
              compileLogic("Pay" + target, "----", converter));
        }
      }
    }
    return releases;
  }

  private static WorkflowDefinition compileReceiver(String access) {
    StringBuilder upcasters = new StringBuilder();
    for (int schema = 1; schema <= SCHEMA_COUNT; schema++) {
      if (access.charAt(schema - 1) == 'u') {
        upcasters.append(
            "@Upcaster static Own convertPay(Pay%d pay) { return new Own(); }".formatted(schema));
      }
    }
    return compileLogic("Event", access, upcasters.toString()).getWorkflow("account", 1);
  }

  private static Release compileLogic(String eventClass, String access, String converters) {
    StringBuilder source = new StringBuilder("import io.pinlog.sdk.*;");
    for (int schema = 1; schema <= SCHEMA_COUNT; schema++) {
      source.append(
          "@Schema(name = \"Pay\", version = %1$d) record Pay%1$d(String trace) %2$s {}"
              .formatted(schema, access.charAt(schema - 1) == 'd' ? "implements Event" : ""));
    }
    return EngineTest.compileRelease(
        source
            + """
            sealed interface Event {}
            record Own() implements Event {}
            @Workflow(type = "account", version = 1, startsOn = %1$s.class)
            class AccountLogic implements Logic<Own, %1$s> {
              public Own applyEvent(Own state, %1$s event, Context context) { return new Own(); }
              %2$s
            }
            """
                .formatted(eventClass, converters));
  }
}
