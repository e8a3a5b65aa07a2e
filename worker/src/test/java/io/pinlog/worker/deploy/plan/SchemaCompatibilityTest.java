package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans rollouts of compiled releases. */
class SchemaCompatibilityTest {
  private static final String PAID_V1 = "record Paid(int amount) implements Event {}";
  private static final String PAID_V2 =
      """
      @Schema(version = 2) record Paid(long cents) implements Event {}
      @Schema(name = "Paid") record PaidV1(int amount) {}
      """;
  private static final String UPCASTER =
      "@Upcaster static Paid upcast(PaidV1 paid) { return new Paid(1); }";
  private static final String DOWNCASTER =
      "@Downcaster static PaidV1 downcast(Paid paid) { return new PaidV1(1); }";
  private static final String SCHEDULE = "context.scheduleEffect(\"payout\", new Pay());";
  private static final String SEND = "context.sendSignal(context.getKey(), new Paid(1));";
  private static final String HANDLER =
      """
      record Pay() {}
      @Effect(type = "claim", name = "payout")
      class Payout implements EffectHandler<Pay, Paid> {
        public Paid runEffect(Pay pay, EffectContext context) { return new Paid(100); }
        public Paid createFailureEvent(Pay pay, String message) { return new Paid(0); }
      }
      """;
  private static final String PROJECTOR =
      """
      record Row(long count) {}
      @Projection(type = "claim", name = "totals", version = 1)
      class Totals implements Projector<Paid, Row> {
        public void applyEvent(Paid paid, RecordInfo record, Rows<Row> rows) {}
        public Row mergeRows(Row left, Row right) { return left; }
      }
      """;

  private final ApplicationModel model = new ApplicationModel();

  @Test
  void refusesChangedInputShape() {
    deployRelease(compileRelease(1, PAID_V1, "", ""));
    assertRefused(
        compileRelease(2, PAID_V1.replace("amount", "cents"), "", ""),
        "Paid (schema version 1) of claim has changed its shape: expected {amount:");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "context.emitEvent(new Output(1));",
        "context.sendSignal(\"inbox/\" + context.getKey(), new Output(1));",
        "context.scheduleEffect(context.getKey(), new Output(1));",
        "Object value = context.getKey().isEmpty() ? event : new Output(1); context.emitEvent(value);",
        "class Helper { void emit(Object value) { context.emitEvent(value); } } new Helper().emit(new Output(1));",
        "record Box(Object value) {} context.emitEvent(new Box(new Output(1)).value());",
        "List.of(new Output(1)).forEach(context::emitEvent);",
        "List<Object> values = new ArrayList<>(); values.add(new Output(1)); for (Object value : values) context.emitEvent(value);",
        "java.util.function.Supplier<Object> factory = () -> new Output(1); context.emitEvent(factory.get());"
      })
  void refusesChangedOutputShape(String statements) {
    deployRelease(compileRelease(1, "record Output(int before) {}", statements, ""));
    assertRefused(
        compileRelease(2, "record Output(int after) {}", statements, ""),
        "Output (schema version 1) of claim has changed its shape");
  }

  @Test
  void acceptsChangedClassThatIsNoOutput() {
    String statements = "List.of(new Local(1)); context.emitEvent(event);";
    deployRelease(compileRelease(1, "record Local(int before) {}", statements, ""));
    deployRelease(compileRelease(2, "record Local(int after) {}", statements, ""));
    assertThat(model.getStreamType().getStartVersion()).isEqualTo(2);
  }

  @Test
  void remembersShapesOfRetiredReleasesButNotOfRefusedOnes() {
    String emit = "context.emitEvent(new Output(1));";
    deployRelease(compileRelease(1, "", "", ""));
    model.startTakeover(compileRelease(1, "record Output(int refused) {}", emit, ""));
    model.completeJob(ApplicationModel.MISMATCH);
    deployRelease(
        compileRelease(2, "record Output(int retired) {}", emit, "")
            .setRelease(ByteString.copyFromUtf8("B")));
    deployRelease(compileRelease(3, "", "", ""));
    model.retireRelease("B", (_, _) -> Optional.empty());

    assertRefused(
        compileRelease(4, "record Output(int refused) {}", emit, ""), "expected {retired:");
  }

  @Test
  void senderMayAdoptItsReceiversShape() {
    String send = "context.sendSignal(\"inbox/a\", new Paid(1));";
    deployRelease(compileRelease(1, "record Paid(int wrong) {}", send, ""));
    model.foreignLogic.add(
        compileRelease(1, PAID_V1, "", "").getLogicBuilder(0).setStreamType("inbox").build());

    deployRelease(compileRelease(2, "record Paid(int amount) {}", send, ""));
    assertThat(model.getStreamType().getStartVersion()).isEqualTo(2);
  }

  @Test
  void refusesSignalThatItsReceiverCannotDecode() {
    assertRefused(
        compileRelease(
            1,
            PAID_V1 + "@Schema(name = \"Paid\") record Sent(int other) {}",
            "context.sendSignal(\"claim/a\", new Sent(1));",
            ""),
        "from claim to claim has the wrong shape");
  }

  @Test
  void requiresUpcasterWhileAnOldSenderIsLive() {
    deployRelease(compileRelease(1, PAID_V1, SEND, ""));
    deployRelease(compileRelease(2, PAID_V1, "", ""));
    ReleaseManifest.Builder withoutUpcaster = compileRelease(3, PAID_V2, "", "");
    assertRefused(withoutUpcaster, "version 1 sends it, and claim version 3 cannot read it");
    assertThatThrownBy(
            () -> model.startDeploy(withoutUpcaster, DeployOptions.newBuilder().setRampPercent(1)))
        .hasMessageContaining("Add an upcaster");

    model.openCountPerVersion = 0;
    assertThat(deployRelease(withoutUpcaster)).doesNotContain("Warning");
  }

  @Test
  void warnsOfMissingDowncasterAndOfForeignSender() {
    deployRelease(compileRelease(1, PAID_V1, "", ""));
    model.foreignLogic.add(
        compileRelease(1, "record Paid(int amount) {}", SEND, "")
            .getLogicBuilder(0)
            .setStreamType("bank")
            .build());

    assertThat(deployRelease(compileRelease(2, PAID_V2, SEND, "")))
        .contains(
            "Warning: Signal Paid (schema version 2) from claim to claim",
            "Add a downcaster",
            "Warning: Signal Paid (schema version 1) from bank to claim");
  }

  @Test
  void warnsOfDroppedEventThatLiveStreamsSend() {
    deployRelease(compileRelease(1, PAID_V1, SEND, ""));
    assertThat(deployRelease(compileRelease(2, "", "", "")))
        .contains("version 1 sends it, and claim version 2 cannot read it");
  }

  @Test
  void requiresDowncasterForNewEffectResult() {
    deployRelease(compileRelease(1, PAID_V1 + HANDLER, SCHEDULE, ""));
    String failure =
        "Effect payout can return Paid (schema version 2), which claim version 1 cannot read";
    ReleaseManifest.Builder withoutDowncaster = compileRelease(2, PAID_V2 + HANDLER, SCHEDULE, "");
    assertRefused(withoutDowncaster, failure);
    model.startDeploy(withoutDowncaster, DeployOptions.newBuilder().setRampPercent(10));
    assertThat(finishRollout()).contains("Warning for the full deploy: " + failure);

    assertThat(deployRelease(compileRelease(3, PAID_V2 + HANDLER, SCHEDULE, DOWNCASTER)))
        .contains(
            "Warning for a rollback: Effect payout of claim version 3 keeps its own release's handler");
  }

  @Test
  void refusesEffectWithoutHandler() {
    assertRefused(
        compileRelease(1, "record Pay() {}", SCHEDULE, ""), "Effect payout has no handler for Pay");
  }

  @Test
  void refusesTakeoverThatDropsAnEvent() {
    deployRelease(compileRelease(1, PAID_V1, "", ""));
    assertThatThrownBy(() -> model.startTakeover(compileRelease(1, PAID_V2, "", "")))
        .hasMessageContaining("claim version 1 can no longer read Paid (schema version 1)");
  }

  @Test
  void refusesProjectorThatCannotReadStoredEventsOrRows() {
    deployRelease(compileRelease(1, PAID_V1 + PROJECTOR, "", ""));
    assertRefused(
        compileRelease(2, PAID_V2 + PROJECTOR, "", ""),
        "Projection totals cannot read Paid (schema version 1)");
    assertRefused(
        compileRelease(2, PAID_V1 + PROJECTOR.replace("count", "sum"), "", ""),
        "cannot read its stored rows");
    deployRelease(
        compileRelease(
            2, PAID_V1 + PROJECTOR.replace("count", "count, Optional<Long> sum"), "", ""));
    ByteString second = model.state.getDeployment().getCurrentRelease();

    model.startRollback(0, false).completeJobs();
    assertThat(getBoundRelease("projector/totals")).isEqualTo(second);
  }

  @Test
  void changeOfProjectionTypeNeedsVersionAndChangeOfStorageNeedsFlag() {
    deployRelease(compileRelease(1, PAID_V1 + PROJECTOR, "", ""));
    String retyped = PAID_V1 + PROJECTOR.replace("claim", "invoice");
    assertRefused(compileRelease(1, retyped, "", ""), "expected another version, found 1");
    deployRelease(compileRelease(1, retyped.replace("version = 1", "version = 2"), "", ""));

    String sqlProjector =
        """
        @Projection(type = "invoice", name = "totals", version = 3, jdbcSecret = "reports")
        class Totals implements JdbcProjector<Paid> {
          public void createTables(SqlBatch sql) {}
          public void applyEvent(Paid paid, RecordInfo record, SqlBatch sql) {}
        }
        """;
    ReleaseManifest.Builder moved = compileRelease(1, PAID_V1 + sqlProjector, "", "");
    assertRefused(moved, "--remove-projection totals");
    model.startDeploy(moved, DeployOptions.newBuilder().addRemoveProjections("totals"));
    assertThat(finishRollout()).contains("in database reports");
  }

  @Test
  void branchWithoutProjectionAndHandlerFixNeedsFlagAndIsDescribed() {
    deployRelease(compileRelease(1, PAID_V1 + HANDLER, SCHEDULE, ""));
    assertThat(
            deployRelease(
                compileRelease(
                    1, PAID_V1 + HANDLER.replace("100", "95") + PROJECTOR, SCHEDULE, "")))
        .contains("Projection totals: added", "handler/claim/payout: the classes");

    ReleaseManifest.Builder branch = compileRelease(2, PAID_V1 + HANDLER, SCHEDULE, "");
    String bind = "handler/claim/payout@1..2=" + ReleaseCode.formatRelease(branch.getRelease());
    assertRefused(branch, "--bind " + bind);
    DeployOptions.Builder options = DeployOptions.newBuilder().addBinds(bind);
    assertThatThrownBy(() -> model.startDeploy(branch, options))
        .hasMessageContaining("--remove-projection totals");
    model.startDeploy(branch, options.addRemoveProjections("totals"));
    assertThat(finishRollout()).contains("Projection totals: removed", "handler/claim/payout:");
    assertThat(deployRelease(compileRelease(3, PAID_V1 + HANDLER, SCHEDULE, "")))
        .doesNotContain("handler/");
  }

  @Test
  void fixedHandlerStaysBoundToARequestThatItsSuccessorCannotRead() {
    deployRelease(compileRelease(1, PAID_V1 + HANDLER, SCHEDULE, ""));
    ReleaseManifest.Builder fix =
        compileRelease(1, PAID_V1 + HANDLER.replace("100", "95"), SCHEDULE, "");
    deployRelease(fix);
    String successor = HANDLER.replace("record Pay()", "@Schema(version = 2) record Pay()");

    for (int version = 2; version <= 3; version++) {
      deployRelease(compileRelease(version, PAID_V1 + successor, SCHEDULE, ""));
      assertThat(getBoundRelease("handler/claim/payout/Pay/1")).isEqualTo(fix.getRelease());
    }
  }

  @Test
  void projectionStaysOnNewestReleaseWhenAnOlderOneRamps() {
    deployRelease(compileRelease(1, PAID_V1 + PROJECTOR, "", ""));
    String classes = PAID_V2 + PROJECTOR.replace("version = 1", "version = 2");
    ReleaseManifest.Builder third =
        compileRelease(
            3,
            classes.replace("version = 2", "version = 3")
                + "@Schema(name = \"Paid\", version = 2) record PaidV2(long cents) {}",
            "",
            UPCASTER + UPCASTER.replace("V1", "V2"));
    deployRelease(third);
    model.startRollback(0, false).completeJobs();

    model
        .startDeploy(
            compileRelease(2, classes, "", UPCASTER), DeployOptions.newBuilder().setRampPercent(10))
        .completeJobs();
    assertThat(getBoundRelease("projector/totals")).isEqualTo(third.getRelease());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          record Done(long cents) {}                           | record Done(long cents) {}                    | ''
          record Done(int cents) {}                            | record Done(long cents, Optional<String> note) {} | ''
          record Done(Set<UUID> ids) {}                        | record Done(List<String> ids) {}              | ''
          record Done(Map<Long, Long> sums) {}                 | record Done(Map<String, Long> sums) {}        | ''
          record Done(long paidCents) {}                       | record Done(long cents) {}                    | REFUSED has the wrong shape:
          record Done(String cents) {}                         | record Done(long cents) {}                    | REFUSED has the wrong shape:
          record Done(Sum sum) {} record Sum(long a) {}        | record Done(Sum sum) {} record Sum(long b) {} | REFUSED has the wrong shape:
          record Done(Kind kind) {} enum Kind {A, B}           | record Done(Kind kind) {} enum Kind {C}       | REFUSED has the wrong shape:
          record Done() {}                                     | @Internal record Done() {}                    | REFUSED is @Internal
          record Done(Kind kind) {} enum Kind {A, B}           | record Done(Kind kind) {} enum Kind {A}       | has the wrong shape for some values
          record Done(Optional<Long> tip) {}                   | record Done() {}                              | has the wrong shape for some values
          record Done(Optional<Long> tip) {}                   | record Done(long tip) {}                      | has the wrong shape for some values
          record Done(List<Long> ids) {}                       | record Done(List<String> ids) {}              | has the wrong shape for some values
          @Schema(version = 2) record Done() {}                | record Done() {}                              | Add a downcaster
          record Done() {}                                     | @Schema(version = 2) record Done() {}         | Add an upcaster
          record Done() {}                                     | @Schema(name = "Finished") record Done() {}   | would stay pending
          """)
  void checksASignalToAnotherApplication(
      String sentClass, String receivedClass, String expectedText) {
    ReleaseManifest.Builder sender =
        compileRelease(
            1,
            sentClass.replaceFirst(" \\{}", " implements Event {}"),
            "if (event instanceof Done done) context.sendSignal(\"order/\" + context.getKey(), done);",
            "");
    ApplicationModel receiver = new ApplicationModel();
    receiver
        .startDeploy(
            ReleaseChecks.createManifest(
                Release.load(
                    ReleaseCompiler.compileRelease(
                        """
                            import io.pinlog.sdk.*;
                            import java.util.*;
                            %s
                            @Workflow(type = "order", application = "freight", version = 1, startsOn = Done.class)
                            class OrderLogic implements Logic<String, Done> {
                              public String applyEvent(String state, Done done, Context context) { return ""; }
                            }
                            """
                            .formatted(receivedClass))))
                .toBuilder())
        .completeJobs();
    model.manifests.putAll(receiver.manifests);
    model.foreignDeployments.add(receiver.state.getDeployment());

    if (expectedText.startsWith("REFUSED ")) {
      assertRefused(sender, "from claim to order " + expectedText.substring("REFUSED ".length()));
    } else if (expectedText.isEmpty()) {
      assertThat(deployRelease(sender)).doesNotContain("Warning");
    } else {
      assertThat(deployRelease(sender)).contains("Warning: Signal Done", expectedText);
    }
  }

  @Test
  void warnsOfASignalToAStreamTypeThatNoApplicationHas() {
    assertThat(
            deployRelease(
                compileRelease(1, PAID_V1, "context.sendSignal(\"ordr/1\", new Paid(1));", "")))
        .contains("from claim to ordr: no application has that stream type");
  }

  @Test
  void warnsOfADowncasterWhoseResultALogicWouldUpcast() {
    deployRelease(compileRelease(1, PAID_V2, "", UPCASTER));
    String third = PAID_V1 + "@Schema(name = \"Paid\", version = 3) record PaidV3() {}";
    assertThat(
            deployRelease(
                compileRelease(
                    2,
                    third,
                    "",
                    "@Downcaster static Paid downcast(PaidV3 paid) { return new Paid(1); }")))
        .contains("Paid (schema version 3) cannot be delivered to claim version 1");
  }

  @Test
  void refusesAProjectorThatWouldUpcastTheResultOfADowncaster() {
    String classes =
        PAID_V1
            + "@Schema(name = \"Paid\", version = 2) record PaidV2() {} record Entry() {}"
            + PROJECTOR
                .replace("<Paid,", "<Entry,")
                .replace("public void applyEvent(Paid", "%s public void applyEvent(Entry");
    String upcaster = "@Upcaster static Entry upcast(Paid paid) { return new Entry(); }";
    String downcaster = "@Downcaster static Paid downcast(PaidV2 paid) { return new Paid(1); }";
    assertRefused(
        compileRelease(1, classes.replace("%s", upcaster), "", downcaster),
        "Projection totals cannot read Paid (schema version 2)");
    deployRelease(
        compileRelease(
            1,
            classes.replace("%s", upcaster + upcaster.replace("Paid ", "PaidV2 ")),
            "",
            downcaster));
  }

  private ByteString getBoundRelease(String keyPrefix) {
    return model.state.getDeployment().getBindingTable().getBindingsList().stream()
        .filter(binding -> BindingKeys.formatKey(binding.getKey()).startsWith(keyPrefix))
        .findFirst()
        .orElseThrow()
        .getRelease();
  }

  private void assertRefused(ReleaseManifest.Builder release, String expectedMessage) {
    assertThatThrownBy(() -> model.startDeploy(release))
        .isInstanceOf(PinlogException.class)
        .hasMessageContaining(expectedMessage);
  }

  private String deployRelease(ReleaseManifest.Builder release) {
    model.startDeploy(release);
    return finishRollout();
  }

  /** Returns the rollout's notes. */
  private String finishRollout() {
    model.completeJobs();
    return String.join("\n", model.finishedRollouts.getLast().getNotesList());
  }

  private static ReleaseManifest.Builder compileRelease(
      int logicVersion, String classes, String statements, String converters) {
    String source =
        """
        import io.pinlog.sdk.*;
        import java.util.*;
        sealed interface Event {}
        record Filed() implements Event {}
        record Claim() {}
        %s
        @Workflow(type = "claim", application = "freight", version = %d, startsOn = Filed.class)
        class ClaimLogic implements Logic<Claim, Event> {
          public Claim applyEvent(Claim claim, Event event, Context context) {
            %s
            return new Claim();
          }
          %s
        }
        """
            .formatted(classes, logicVersion, statements, converters);
    return ReleaseChecks.createManifest(Release.load(ReleaseCompiler.compileRelease(source)))
        .toBuilder();
  }
}
