package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.EventConverter;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fee of 99 cents completes the workflow. Only schema version 2 of an event has a currency. */
class ConversionTest {
  private static final String STREAM_ID = "account/1";
  private static final String ADD_CURRENCY =
      "@Upcaster static Fee2 addCurrency(Fee1 fee) { return new Fee2(fee.cents(), \"USD\"); }";
  private static final String DROP_CURRENCY =
      "@Downcaster static Fee1 dropCurrency(Fee2 fee) { return new Fee1(fee.cents()); }";
  private static final String DOWNCAST_THIRD =
      "@Downcaster static Fee1 dropCurrency(Fee3 fee) { return new Fee1(fee.cents()); }";
  private static final String SPLIT_FIRST =
      "@Upcaster static List<Fee1> splitBatch(Batch1 batch) { return batch.amounts().stream().map(Fee1::new).toList(); }";
  private static final String SPLIT_SECOND =
      "@Upcaster static List<Fee2> splitBatch(Batch2 batch) { return batch.amounts().stream().map(cents -> new Fee2(cents, batch.currency())).toList(); }";
  private static final String DOWNCAST_BATCH =
      "@Downcaster static Batch1 dropCurrency(Batch2 batch) { return new Batch1(batch.amounts()); }";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          []         | ["Fee1[cents=3]"]
          [1]        | ["Fee1[cents=3]","Fee1[cents=1]"]
          [1,2]      | ["Fee1[cents=3]","Fee1[cents=1]","Fee1[cents=2]"]
          [1,99,500] | ["Fee1[cents=3]","Fee1[cents=1]","Fee1[cents=99]"]
          """)
  void deletedUpcasterDeliversABatchThatReplaysWithoutIt(String amounts, String expectedFees) {
    Release second = compileRelease(2, "Fee1", "");
    try (WorkflowTester tester =
        WorkflowTester.fromRelease(compileRelease(1, "Fee1", SPLIT_FIRST))) {
      tester.deployRelease(second);
      tester.sendSignal(STREAM_ID, "Fee", 1, "{\"cents\":3}");
      tester.sendSignal(STREAM_ID, "Batch", 1, "{\"amounts\":" + amounts + "}");

      WorkflowInstance replayed =
          WorkflowInstance.createEmpty(STREAM_ID)
              .replayRecords(tester.getHistory(STREAM_ID), pin -> second.getWorkflow("account", 2));
      assertThat(replayed.getStateJson().toStringUtf8())
          .isEqualTo(tester.getStateJson(STREAM_ID))
          .isEqualTo("{\"fees\":" + expectedFees + "}");
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 501", "99, 99"})
  void olderLogicGetsANewBatchThroughItsUpcasterAndTheProjectorKeepsItsFields(
      long firstCents, long expectedCents) {
    String batch = "{\"amounts\":[%d,500],\"currency\":\"EUR\"}".formatted(firstCents);
    try (WorkflowTester tester =
        WorkflowTester.fromRelease(compileRelease(1, "Fee1", SPLIT_FIRST))) {
      tester.sendSignal(STREAM_ID, "Fee", 1, "{\"cents\":3}");
      tester.deployRelease(compileRelease(2, "Fee2", ADD_CURRENCY + DOWNCAST_BATCH));
      assertThatThrownBy(() -> tester.sendSignal(STREAM_ID, "Batch", 2, batch))
          .hasMessageContaining("Batch (schema version 2) is downcast to Batch (schema version 1)");

      tester.deployRelease(compileRelease(3, "Fee2", ADD_CURRENCY + SPLIT_SECOND + DROP_CURRENCY));
      tester.sendSignal(STREAM_ID, "Batch", 2, batch);
      assertThat(tester.getStateJson(STREAM_ID)).contains("Fee1[cents=" + firstCents + "]");
      assertThat(tester.readProjection("totals", Long.class))
          .isEqualTo(Map.of("USD", 3L, "EUR", expectedCents));
    }
  }

  /** The values do not matter: a currency that equals the default stops the projector too. */
  @ParameterizedTest
  @CsvSource({"1, EUR", "1, USD", "99, EUR", "99, USD"})
  void projectorStopsAtADowncastRecordOfTheThirdLevelUntilAnUpcasterSplitsIt(
      long firstCents, String currency) {
    Release release = compileRelease(1, "Fee2", ADD_CURRENCY + SPLIT_FIRST + DOWNCAST_BATCH);
    WorkflowDefinition logic = release.getWorkflow("account", 1);
    String batch = "{\"amounts\":[%d,500],\"currency\":\"%s\"}".formatted(firstCents, currency);
    StreamRecord input =
        createSignal("Batch", 2, batch).toBuilder()
            .setDeliveredPayload(
                Ledgers.createPayload("Batch", 1, "{\"amounts\":[%d,500]}".formatted(firstCents)))
            .build();
    StreamRecord record =
        logic.createInstance(STREAM_ID).executeInput(input).requireAccepted().record();

    assertThatThrownBy(() -> listProjectedEvents(record, logic, List.of(release)))
        .hasMessageContainingAll("Batch (schema version 2)", "upcaster");
    assertThat(
            listProjectedEvents(
                record, logic, List.of(release, compileRelease(2, "Fee2", SPLIT_SECOND))))
        .hasSize(firstCents == 99 ? 1 : 2)
        .allMatch(event -> event.getData().toStringUtf8().contains(currency));
  }

  @Test
  void thirdLevelStoresNoBatch() {
    StreamRecord signal = createSignal("Batch", 1, "{\"amounts\":[1,2]}");
    assertThat(
            createThirdLevelConverter(compileRelease(1, "Fee1", SPLIT_FIRST))
                .convertInput(
                    signal, List.of(compileRelease(2, "Fee1", "").getWorkflow("account", 2))))
        .isEqualTo(signal);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takeoverOrShadowUpcastsADowncastEventOnlyToTheOriginal(boolean isRolledBack) {
    Release takeover = compileRelease(1, "Fee2", ADD_CURRENCY + DROP_CURRENCY);
    List<WorkflowDefinition> readers = listReaders(takeover, compileRelease(1, "Fee1", ""));
    List<WorkflowDefinition> ordered =
        isRolledBack ? List.of(readers.get(1), readers.get(0)) : readers;
    EventConverter converter = EventConverter.fromReleases("account", List.of(takeover));
    assertThat(converter.convertInput(createFee(2, "USD"), ordered).getDeliveredPayload())
        .isEqualTo(Ledgers.createPayload("Fee", 1, "{\"cents\":1}"));
    assertThatThrownBy(() -> converter.convertInput(createFee(2, "EUR"), ordered))
        .hasMessageContainingAll("would upcast other values", "pinlog finalize");
  }

  @Test
  void takeoverNeverUpcastsTheDowncastOfASchemaThatItCannotRead() {
    Release takeover = compileRelease(1, "Fee2", ADD_CURRENCY);
    List<WorkflowDefinition> readers = listReaders(takeover, compileRelease(1, "Fee1", ""));
    EventConverter converter =
        EventConverter.fromReleases("account", List.of(compileRelease(3, "Fee3", DOWNCAST_THIRD)));
    assertThatThrownBy(() -> converter.convertInput(createFee(3, "EUR"), readers))
        .hasMessageContaining("Fee (schema version 3) is downcast to Fee (schema version 1)");
  }

  @Test
  void thirdLevelUpcastsADowncastEventOnlyToTheEventsOfARouteWithoutIt() {
    String converters = ADD_CURRENCY + SPLIT_FIRST + DOWNCAST_BATCH;
    List<WorkflowDefinition> readers = listReaders(compileRelease(1, "Fee2", converters));
    StreamRecord dollars = createSignal("Batch", 2, "{\"amounts\":[1,2],\"currency\":\"USD\"}");
    StreamRecord euros = createSignal("Batch", 2, "{\"amounts\":[1,2],\"currency\":\"EUR\"}");
    EventConverter withoutRoute = createThirdLevelConverter(compileRelease(2, "Fee2", converters));
    assertThatThrownBy(() -> withoutRoute.convertInput(dollars, readers))
        .hasMessageContaining("Batch (schema version 2) is downcast to Batch (schema version 1)");

    EventConverter withRoute =
        createThirdLevelConverter(compileRelease(2, "Fee2", converters + SPLIT_SECOND));
    assertThat(withRoute.convertInput(dollars, readers).getDeliveredPayload())
        .isEqualTo(Ledgers.createPayload("Batch", 1, "{\"amounts\":[1,2]}"));
    assertThatThrownBy(() -> withRoute.convertInput(euros, readers))
        .hasMessageContainingAll("would upcast other values", "finalize-upgrade");
  }

  @Test
  void eachStepUsesTheBoundUpcasterRatherThanThatOfTheSupplierOrTheReceiver() {
    try (WorkflowTester tester =
        WorkflowTester.fromRelease(compileRelease(1, "Fee2", SPLIT_FIRST + ADD_CURRENCY))) {
      tester.deployRelease(compileRelease(2, "Fee2", ADD_CURRENCY));
      tester.sendSignal(STREAM_ID, "Fee", 2, "{\"cents\":3,\"currency\":\"EUR\"}");
      tester.deployRelease(compileRelease(3, "Fee2", ADD_CURRENCY.replace("USD", "NOK")));
      tester.sendSignal(STREAM_ID, "Batch", 1, "{\"amounts\":[1]}");
      assertThat(tester.getStateJson(STREAM_ID)).contains("NOK").doesNotContain("USD");
    }
  }

  @Test
  void clientCannotSendABatchOfDeliveredEvents() {
    try (WorkflowTester tester = WorkflowTester.fromRelease(compileRelease(1, "Fee1", ""))) {
      assertThatThrownBy(() -> tester.sendSignal(STREAM_ID, "$Batch", 1, "[]"))
          .hasMessageContaining("expected an event type in [Fee]");
    }
  }

  /** The projector's release has neither Report nor Weight, which another release converts. */
  @ParameterizedTest
  @CsvSource({
    "Fee2, false, 1",
    "Weight, false, 0",
    "Fee3, false, -1",
    "Fee2, true, -1",
    "Weight, true, 0"
  })
  void projectorIgnoresOnlyWhatCannotConvertToItsEvents(
      String resultClass, boolean isUnavailable, int expectedCount) {
    Release supplier =
        EngineTest.compileRelease(
            """
            import io.pinlog.sdk.*;
            import java.util.*;
            sealed interface Event {}
            record Note() implements Event {}
            @Schema(name = "%s", version = %s) record Result(long cents, String currency) implements Event {}
            record Report() {}
            @Workflow(type = "account", version = 2, startsOn = Note.class)
            class AccountLogic implements Logic<Note, Event> {
              public Note applyEvent(Note state, Event event, Context context) { return state; }
              @Upcaster static List<Event> split(Report report) { return List.of(new Note(), new Result(1, "EUR")); }
            }
            """
                .formatted(
                    resultClass.replaceAll("[0-9]", ""), resultClass.equals("Fee3") ? 3 : 2));
    Payload target = Ledgers.createPayload(resultClass.replaceAll("[0-9]", ""), 2, "");
    EventConverter converter =
        !isUnavailable
            ? EventConverter.fromReleases("account", List.of(supplier))
            : new EventConverter(
                "account",
                new EventConverter.Environment() {
                  @Override
                  public Optional<Release> findConverterRelease(
                      boolean isUpcaster, Payload schema) {
                    return Optional.empty();
                  }

                  @Override
                  public List<Payload> listUnavailableTargets(Payload schema) {
                    return schema.getType().equals("Report") ? List.of(target) : List.of();
                  }
                });
    StreamRecord record = createSignal("Report", 1, "{}");
    var projector = compileRelease(1, "Fee2", "").findProjection("totals").orElseThrow();

    if (expectedCount < 0) {
      assertThatThrownBy(
              () -> converter.convertForProjector(record, record.getPayload(), projector))
          .hasMessageContaining("expected a converter from Report");
    } else {
      assertThat(converter.convertForProjector(record, record.getPayload(), projector))
          .filteredOn(event -> event.getType().equals("Fee"))
          .hasSize(expectedCount);
    }
  }

  private static List<Payload> listProjectedEvents(
      StreamRecord record, WorkflowDefinition writer, List<Release> releases) {
    EventConverter converter = EventConverter.fromReleases("account", releases);
    return converter.listAppliedInputs(record, writer, event -> true).stream()
        .flatMap(
            input ->
                converter
                    .convertForProjector(
                        record, input, writer.getRelease().findProjection("totals").orElseThrow())
                    .stream())
        .toList();
  }

  private static EventConverter createThirdLevelConverter(Release release) {
    return new EventConverter(
        "account",
        new EventConverter.Environment() {
          @Override
          public Optional<Release> findConverterRelease(boolean isUpcaster, Payload schema) {
            return Optional.of(release);
          }

          @Override
          public boolean isFourthLevel() {
            return false;
          }
        });
  }

  private static List<WorkflowDefinition> listReaders(Release... releases) {
    return Stream.of(releases).map(release -> release.getWorkflow("account", 1)).toList();
  }

  private static StreamRecord createFee(int schemaVersion, String currency) {
    return createSignal(
        "Fee", schemaVersion, "{\"cents\":1,\"currency\":\"%s\"}".formatted(currency));
  }

  private static StreamRecord createSignal(String type, int schemaVersion, String json) {
    return Inputs.createSignal("signal", Ledgers.createPayload(type, schemaVersion, json), 0);
  }

  private static Release compileRelease(int version, String eventClass, String converters) {
    return EngineTest.compileRelease(
        """
        import io.pinlog.sdk.*;
        import java.util.*;
        record State(List<String> fees) {}
        @Schema(name = "Batch") record Batch1(List<Long> amounts) {}
        @Schema(name = "Batch", version = 2) record Batch2(List<Long> amounts, String currency) {}
        @Schema(name = "Fee") record Fee1(long cents) {}
        @Schema(name = "Fee", version = 2) record Fee2(long cents, String currency) {}
        @Schema(name = "Fee", version = 3) record Fee3(long cents, String currency) {}
        @Workflow(type = "account", version = %1$d, startsOn = %2$s.class)
        class AccountLogic implements Logic<State, %2$s> {
          public State createInitialState() { return new State(List.of()); }
          public State applyEvent(State state, %2$s fee, Context context) {
            state.fees().add(fee.toString());
            return fee.cents() == 99 ? context.completeWorkflow(state) : state;
          }
          %3$s
        }
        @Projection(type = "account", name = "totals")
        class Totals implements Projector<Fee2, Long> {
          public void applyEvent(Fee2 fee, RecordInfo record, Rows<Long> rows) { rows.mergeRow(fee.currency(), fee.cents()); }
          public Long mergeRows(Long left, Long right) { return left + right; }
        }
        """
            .formatted(version, eventClass, converters));
  }
}
