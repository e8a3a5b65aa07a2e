package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.Supplier;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.List;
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
  void rollbackReplacesARetiredSupplier() {
    deployRelease(
        compileRelease(1, PAID_V2, "", UPCASTER).setRelease(ByteString.copyFromUtf8("A")));
    deployRelease(compileRelease(2, PAID_V2, "", ""));
    ReleaseManifest.Builder third = compileRelease(3, PAID_V2, "", UPCASTER);
    deployRelease(third);
    model.retireRelease("A", (_, _) -> Optional.empty());

    model.startRollback(0, false).completeJobs();

    assertThat(model.state.getDeployment().getSuppliersList())
        .extracting(Supplier::getRelease)
        .containsExactly(third.getRelease());
  }

  @Test
  void retirementReplacesAConverterOnlyWithTheSameCode() {
    String fixed = UPCASTER.replace("return ", "Objects.requireNonNull(\"fix\"); return ");
    List<String> upcasters = List.of(UPCASTER, fixed, fixed, fixed, "");
    for (int version = 1; version <= upcasters.size(); version++) {
      // r3 has the logic of r2, so it serves no version.
      deployRelease(
          compileRelease(version == 3 ? 2 : version, PAID_V2, "", upcasters.get(version - 1))
              .setRelease(ByteString.copyFromUtf8("r" + version)));
    }

    model.retireRelease("r4", (_, _) -> Optional.empty());
    model.retireRelease("r3", (_, _) -> Optional.empty());
    assertThatThrownBy(() -> model.retireRelease("r2", (_, _) -> Optional.empty()))
        .hasMessageContaining("other code for the converter from Paid");
    model.retireRelease("r1", (_, _) -> Optional.empty());
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 50, hotfix", "2, 1, 50, ramp", "2, 3, 50, hotfix", "2, 1, 0, hotfix"})
  void passedRampSuppliesAConverterUnlessItIsPausedOrLacksAHotfix(
      int rampCode, int hotfixCode, int percent, String expectedRelease) {
    model.featureLevel = FeatureLevels.THIRD_LEVEL;
    deployRelease(compileConverter("first", 1, 1));
    ReleaseManifest.Builder ramped = compileConverter("ramp", 2, rampCode);
    model.startDeploy(ramped, DeployOptions.newBuilder().setRampPercent(10)).completeJobs();
    model
        .startDeploy(
            compileConverter("hotfix", 1, hotfixCode), DeployOptions.newBuilder().setTakeover(true))
        .completeJobs();
    model.startFinalization().completeJobs();
    model.retireRelease("first", (_, _) -> Optional.empty());
    model.startDeploy(ramped, DeployOptions.newBuilder().setRampPercent(percent)).completeJobs();

    deployRelease(compileRelease(3, PAID_V2, "", ""));

    assertThat(model.state.getDeployment().getSuppliersList())
        .map(supplier -> supplier.getSchemaVersion() + "=" + supplier.getRelease().toStringUtf8())
        .containsExactlyInAnyOrder("1=" + expectedRelease, percent == 0 ? "2=hotfix" : "2=ramp");
  }

  @ParameterizedTest
  @CsvSource({"50, false, ramp", "0, false, first", "50, true, first"})
  void replacedRampKeepsSupplyingAConverterUnlessItIsPausedOrRolledBack(
      int percent, boolean rollsBack, String expectedRelease) {
    deployRelease(compileConverter("first", 1, 1));
    deployRelease(compileRelease(2, PAID_V2, "", ""));
    ReleaseManifest.Builder ramped =
        compileRelease(3, PAID_V2, "", UPCASTER.replace("(1)", "(2)"))
            .setRelease(ByteString.copyFromUtf8("ramp"));
    model.startDeploy(ramped, DeployOptions.newBuilder().setRampPercent(percent)).completeJobs();
    if (rollsBack) {
      model.startRollback(0, false).completeJobs();
    }

    ReleaseManifest.Builder successor = compileRelease(4, PAID_V2, "", "");
    for (int successorPercent : List.of(10, 0, 50, 100)) {
      model
          .startDeploy(successor, DeployOptions.newBuilder().setRampPercent(successorPercent))
          .completeJobs();
      assertThat(model.state.getDeployment().getSuppliersList())
          .map(supplier -> supplier.getSchemaVersion() + "=" + supplier.getRelease().toStringUtf8())
          .containsExactlyInAnyOrder("1=" + expectedRelease, "2=first");
    }
  }

  @Test
  void hotfixPrecedesARampWhoseVersionHasStayedOnAnEarlierJar() {
    model.featureLevel = FeatureLevels.THIRD_LEVEL;
    deployRelease(compileConverter("first", 1, 1));
    ReleaseManifest.Builder second = compileConverter("second", 2, 1);
    deployRelease(second);
    model.startRollback(0, false).completeJobs();
    second.setRelease(ByteString.copyFromUtf8("rebuilt"));
    model.startDeploy(second, DeployOptions.newBuilder().setRampPercent(50)).completeJobs();
    model.startTakeover(compileConverter("hotfix", 1, 2)).completeJobs();

    deployRelease(compileRelease(3, PAID_V2, "", ""));

    assertThat(model.state.getDeployment().getSuppliersList())
        .map(supplier -> supplier.getSchemaVersion() + "=" + supplier.getRelease().toStringUtf8())
        .containsExactlyInAnyOrder("1=hotfix", "2=second");
  }

  @Test
  void rollbackBeforeASecondRampIsNoHotfixOfAConverter() {
    model.featureLevel = FeatureLevels.THIRD_LEVEL;
    deployRelease(compileConverter("first", 1, 1));
    deployRelease(compileConverter("withdrawn", 2, 2));
    ReleaseManifest.Builder ramped = compileConverter("ramp", 3, 3);
    model.startDeploy(ramped, DeployOptions.newBuilder().setRampPercent(50)).completeJobs();
    model.startRollback(1, false).completeJobs();
    model.startDeploy(ramped, DeployOptions.newBuilder().setRampPercent(50)).completeJobs();

    deployRelease(compileRelease(4, PAID_V2, "", ""));

    assertThat(model.state.getDeployment().getSuppliersList())
        .map(supplier -> supplier.getRelease().toStringUtf8())
        .containsOnly("ramp");
  }

  @ParameterizedTest
  @CsvSource({
    "true, ramp, 1, hotfix",
    "true, rebuilt, 1, hotfix",
    "false, rebuilt, 1, hotfix",
    "true, rebuilt, 3, rebuilt",
    "false, rebuilt, 3, rebuilt"
  })
  void repeatedRampFollowsAHotfixUnlessItChangesTheConverter(
      boolean rollsBack, String name, int upcasterCode, String expectedRelease) {
    model.featureLevel = FeatureLevels.THIRD_LEVEL;
    deployRelease(compileConverter("first", 1, 1));
    rampRelease(compileConverter("ramp", 2, 1));
    if (rollsBack) {
      model.startRollback(0, false).completeJobs();
    }
    for (String hotfixName : List.of("earlier hotfix", "hotfix")) {
      model.startTakeover(compileConverter(hotfixName, 1, 2)).completeJobs();
    }
    rampRelease(compileConverter(name, 2, upcasterCode));
    model.startRollback(0, false).completeJobs();
    rampRelease(compileConverter(name, 2, upcasterCode));

    deployRelease(compileRelease(3, PAID_V2, "", ""));

    assertThat(Suppliers.listConverterReleases(model.state.getDeployment(), "claim", "Paid", 1))
        .element(1)
        .isEqualTo(ByteString.copyFromUtf8(expectedRelease));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void neitherAnUndoneHotfixNorOlderCodePrecedesARepeatedRamp(int redeployedCode) {
    model.featureLevel = FeatureLevels.THIRD_LEVEL;
    deployRelease(compileConverter("first", 1, 1));
    deployRelease(compileConverter("withdrawn", 2, 2));
    ReleaseManifest.Builder ramped = compileConverter("ramp", 3, 3);
    rampRelease(ramped);
    model.startTakeover(compileConverter("hotfix", 2, 4)).completeJobs();
    model.startRollback(1, false).completeJobs();
    model.startTakeover(compileConverter("redeployed", 2, redeployedCode)).completeJobs();
    rampRelease(ramped);

    deployRelease(compileRelease(4, PAID_V2, "", ""));

    assertThat(model.state.getDeployment().getSuppliersList())
        .map(Supplier::getRelease)
        .containsOnly(ramped.getRelease());
  }

  @Test
  void deployThatPassesARampKeepsItsConverter() {
    deployRelease(compileRelease(1, PAID_V2, "", UPCASTER));
    ReleaseManifest.Builder ramped = compileRelease(2, PAID_V2, "", UPCASTER.replace("(1)", "(2)"));
    model.startDeploy(ramped, DeployOptions.newBuilder().setRampPercent(90)).completeJobs();

    for (int version = 3; version <= 4; version++) {
      deployRelease(compileRelease(version, PAID_V2, "", ""));
      assertThat(model.state.getDeployment().getSuppliersList())
          .map(Supplier::getRelease)
          .containsExactly(ramped.getRelease());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, true",
    "RATES.getFirst(), false",
    "Table.RATES.getFirst(), false",
    "Unit.DOLLAR.rate, false"
  })
  void retirementComparesOnlyStaticInitializersThatAConverterCanObserve(
      String expression, boolean isAccepted) {
    for (int version = 1; version <= 2; version++) {
      String members =
          """
          static final List<Integer> RATES = List.of(%1$d);
          static class Table { static final List<Integer> RATES = new ArrayList<>(); }
          static { Table.RATES.add(%1$d); }
          enum Unit { DOLLAR; final int rate = Math.abs(%1$d); }
          @Upcaster static Paid upcast(PaidV1 paid) { return new Paid(%2$s); }
          """
              .formatted(version, expression);
      deployRelease(
          compileRelease(version, PAID_V2, "", members)
              .setRelease(ByteString.copyFromUtf8("r" + version)));
    }
    deployRelease(compileRelease(3, PAID_V2, "", ""));

    assertRetirement("r2", isAccepted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void retirementReplacesAFallbackProjectorOnlyWithTheSameCode(boolean hasSameCode) {
    model.featureLevel = FeatureLevels.THIRD_LEVEL;
    deployRelease(compileRelease(1, PAID_V1 + PROJECTOR, "", ""));
    deployRelease(compileRelease(2, PAID_V2 + PROJECTOR, "", UPCASTER + DOWNCASTER));
    String projector = hasSameCode ? PROJECTOR : PROJECTOR.replace("return left", "return right");
    deployRelease(
        compileRelease(3, PAID_V2 + projector, "", UPCASTER + DOWNCASTER)
            .setRelease(ByteString.copyFromUtf8("r3")));
    model.startRollback(1, false).completeJobs();

    assertRetirement("r3", hasSameCode);
  }

  @ParameterizedTest
  @CsvSource({"100, 1, true", "500, 1, false", "500, 0, true"})
  void retirementReplacesAHandlerInUseOnlyWithTheSameCode(
      int cents, int openCount, boolean isAccepted) {
    String notifier = HANDLER.replace("Pay", "Notice").replace("payout", "notify");
    String notification = SCHEDULE.replace("Pay", "Notice").replace("payout", "notify");
    deployRelease(compileRelease(1, PAID_V1 + HANDLER + notifier, notification, ""));
    deployRelease(compileRelease(2, PAID_V1 + HANDLER, SCHEDULE, ""));
    deployRelease(
        compileRelease(2, PAID_V1 + HANDLER.replace("100", Integer.toString(cents)), SCHEDULE, "")
            .setRelease(ByteString.copyFromUtf8("hotfix")));
    deployRelease(compileRelease(3, PAID_V1, "", ""));
    model.openCountPerVersion = openCount;

    assertRetirement("hotfix", isAccepted);
  }

  @ParameterizedTest
  @CsvSource({"2, left, true", "2, right, false", "3, right, false"})
  void retirementPassesAWholeProjectionOnlyToTheSameCode(
      int projectionVersion, String mergedRow, boolean isAccepted) {
    deployRelease(compileRelease(1, PAID_V1 + PROJECTOR, "", ""));
    deployRelease(
        compileRelease(2, PAID_V2 + PROJECTOR.replace("= 1", "= 2"), "", UPCASTER)
            .setRelease(ByteString.copyFromUtf8("r2")));
    String projector =
        PROJECTOR.replace("= 1", "= " + projectionVersion).replace("left;", mergedRow + ";");
    deployRelease(
        compileRelease(3, PAID_V2 + projector, "", UPCASTER)
            .setRelease(ByteString.copyFromUtf8("r3")));
    model.startRollback(1, false).completeJobs();

    assertRetirement("r3", isAccepted);
  }

  @Test
  void retirementOfTheLastWithdrawnVersionReturnsAProjectionToTheCurrentRelease() {
    deployRelease(compileRelease(1, PAID_V1 + PROJECTOR, "", ""));
    String projector =
        PROJECTOR.replace("= 1", "= 2").replace("public Row", UPCASTER + " public Row");
    deployRelease(
        compileRelease(2, PAID_V2 + projector, "", "").setRelease(ByteString.copyFromUtf8("r2")));
    model.startRollback(1, false).completeJobs();
    assertThat(model.state.getDeployment().getProjections(0).getVersion()).isEqualTo(2);

    model.openCountPerVersion = 0;
    model.retireRelease("r2", (_, _) -> Optional.empty());

    assertThat(model.state.getDeployment().getProjections(0).getVersion()).isEqualTo(1);
  }

  @Test
  void retirementComparesTheLibrariesOfFallbackProjectors() {
    model.featureLevel = FeatureLevels.THIRD_LEVEL;
    deployRelease(compileRelease(1, PAID_V1 + PROJECTOR, "", ""));
    for (int version = 2; version <= 4; version++) {
      deployRelease(
          compileRelease(version, PAID_V2 + PROJECTOR, "", UPCASTER + DOWNCASTER)
              .setRelease(ByteString.copyFromUtf8("r" + version))
              .setLibraryFingerprint(ByteString.copyFromUtf8(version == 2 ? "faulty" : "fixed")));
    }
    model.startRollback(1, false).completeJobs();

    assertRetirement("r4", true);
    assertRetirement("r3", false);
  }

  @Test
  void suspendedProjectorRetiresOnlyAfterTheVersionThatNeedsIt() {
    model.featureLevel = FeatureLevels.THIRD_LEVEL;
    deployRelease(compileRelease(1, PAID_V1 + PROJECTOR, "", ""));
    ReleaseManifest.Builder reader =
        compileRelease(2, PAID_V2 + PROJECTOR, "", UPCASTER + DOWNCASTER);
    ReleaseManifest.Builder writer = reader.clone().setRelease(ByteString.copyFromUtf8("writer"));
    writer.setProjectors(0, compileRelease(1, PAID_V1 + PROJECTOR, "", "").getProjectors(0));
    deployRelease(writer);
    deployRelease(reader.setRelease(ByteString.copyFromUtf8("reader")));
    model.startRollback(1, true).completeJobs();

    assertThatThrownBy(() -> model.retireRelease("reader", (_, _) -> Optional.empty()))
        .hasMessageContaining("it alone supplies projection totals");
    model.retireRelease("writer", (_, _) -> Optional.empty());
    model.retireRelease("reader", (_, _) -> Optional.empty());
    assertThat(model.state.getDeployment().getSuspendedProjectorsList()).isEmpty();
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
  void warnsOfADeletedUpcasterThatReturnsAList() {
    String upcaster = "@Upcaster static List<Paid> upcast(PaidV1 paid) { return List.of(); }";
    deployRelease(compileRelease(1, PAID_V2, "", upcaster));

    assertThat(deployRelease(compileRelease(2, PAID_V2, "", upcaster))).doesNotContain("Warning");
    assertThat(deployRelease(compileRelease(3, PAID_V2, "", "")))
        .contains("Warning", "exactly one event");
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
    assertThat(Suppliers.getProjectorRelease(model.state.getDeployment(), "totals"))
        .isEqualTo(second);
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
        .contains("Projection totals: added", "Effect handler payout:", "different code");

    ReleaseManifest.Builder branch = compileRelease(2, PAID_V1 + HANDLER, SCHEDULE, "");
    assertRefused(branch, "--remove-projection totals");
    model.startDeploy(branch, DeployOptions.newBuilder().addRemoveProjections("totals"));
    assertThat(finishRollout())
        .contains("Projection totals: removed", "Effect handler payout:", "already had");
    assertThat(deployRelease(compileRelease(3, PAID_V1 + HANDLER, SCHEDULE, "")))
        .doesNotContain("Effect handler");
  }

  @Test
  void fixedHandlerStaysTheSupplierOfARequestThatItsSuccessorCannotRead() {
    deployRelease(compileRelease(1, PAID_V1 + HANDLER, SCHEDULE, ""));
    ReleaseManifest.Builder fix =
        compileRelease(1, PAID_V1 + HANDLER.replace("100", "95"), SCHEDULE, "");
    deployRelease(fix);
    String successor = HANDLER.replace("record Pay()", "@Schema(version = 2) record Pay()");

    for (int version = 2; version <= 3; version++) {
      deployRelease(compileRelease(version, PAID_V1 + successor, SCHEDULE, ""));
      assertThat(model.state.getDeployment().getSuppliersList())
          .map(Supplier::getRelease)
          .containsExactly(fix.getRelease());
    }
  }

  @Test
  void droppedHandlerStaysOnItsLastSupplierWhichRollbackRestores() {
    ByteString fix = ByteString.copyFromUtf8("fix");
    deployRelease(compileRelease(1, PAID_V1 + HANDLER, SCHEDULE, ""));
    deployRelease(
        compileRelease(1, PAID_V1 + HANDLER.replace("100", "95"), SCHEDULE, "").setRelease(fix));
    deployRelease(compileRelease(2, PAID_V1, "", ""));
    List<Supplier> suppliers = model.state.getDeployment().getSuppliersList();
    assertThat(suppliers).map(Supplier::getRelease).containsExactly(fix);
    assertThatThrownBy(() -> model.retireRelease("fix", (_, _) -> Optional.empty()))
        .hasMessageContaining("it alone supplies the handler of effect payout");

    deployRelease(compileRelease(3, PAID_V1 + HANDLER, "", ""));
    assertThat(model.state.getDeployment().getSuppliersList()).isEmpty();
    model.startRollback(0, false).completeJobs();
    assertThat(model.state.getDeployment().getSuppliersList()).isEqualTo(suppliers);
  }

  @Test
  void rollbackListsWhatOnlyTheWithdrawnReleaseRunsAndParkSuspendsIt() {
    deployRelease(compileRelease(1, PAID_V1 + PROJECTOR, "", ""));
    deployRelease(compileRelease(2, PAID_V2 + PROJECTOR, "", UPCASTER + DOWNCASTER));

    model.startRollback(0, false);
    assertThat(finishRollout())
        .contains(
            "the converter from Paid (schema version 2)", "projection totals for its newer events");
    model.startRollback(1, true).completeJobs();
    Deployment parked = model.state.getDeployment();
    assertThat(Suppliers.listConverterReleases(parked, "claim", "Paid", 2))
        .containsExactly(parked.getCurrentRelease());
    assertThat(Suppliers.listProjectorReleases(parked, "claim", "totals"))
        .containsExactly(parked.getCurrentRelease());
  }

  @Test
  void deploymentOfFirstFeatureLevelGetsRegistryWithItsNextGeneration() {
    model.featureLevel = FeatureLevels.FIRST_LEVEL;
    deployRelease(compileRelease(1, PAID_V1, "", ""));
    ReleaseManifest.Builder second = compileRelease(2, PAID_V2, "", UPCASTER + DOWNCASTER);
    model.startDeploy(second, DeployOptions.newBuilder().setRampPercent(10)).completeJobs();
    assertThat(model.state.getSchemasList()).isEmpty();
    assertThat(model.state.getDeployment().getSuppliersList()).isEmpty();
    assertThat(Suppliers.listConverterReleases(model.state.getDeployment(), "claim", "Paid", 2))
        .contains(second.getRelease());

    model.featureLevel = FeatureLevels.SECOND_LEVEL;
    deployRelease(compileRelease(3, PAID_V2, "", ""));
    assertThat(model.state.getSchemasList()).hasSize(3);
    assertThat(model.state.getDeployment().getSuppliersList())
        .map(Supplier::getRelease)
        .containsExactly(second.getRelease(), second.getRelease());
  }

  @Test
  void upgradeGivesStalledProjectionItsSupplierAndKeepsTheRollbackTarget() {
    model.featureLevel = FeatureLevels.FIRST_LEVEL;
    deployRelease(compileRelease(1, PAID_V1 + PROJECTOR, "", ""));
    ReleaseManifest.Builder second =
        compileRelease(2, PAID_V2 + PROJECTOR.replace("version = 1", "version = 2"), "", UPCASTER);
    assertThat(deployRelease(second))
        .contains("Warning for a rollback: Projection totals cannot read");
    model.startRollback(0, false).completeJobs();

    model.featureLevel = FeatureLevels.SECOND_LEVEL;
    model.startSupplierAssignment().completeJobs();
    assertThat(Suppliers.getProjectorRelease(model.state.getDeployment(), "totals"))
        .isEqualTo(second.getRelease());
    assertThat(model.state.getParentGeneration()).isZero();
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
    assertThat(Suppliers.getProjectorRelease(model.state.getDeployment(), "totals"))
        .isEqualTo(third.getRelease());
  }

  private void assertRetirement(String supplier, boolean isAccepted) {
    if (isAccepted) {
      model.retireRelease(supplier, (_, _) -> Optional.empty());
      assertThat(model.state.getDeployment().getSuppliersList())
          .map(Supplier::getRelease)
          .isNotEmpty()
          .doesNotContain(ByteString.copyFromUtf8(supplier));
    } else {
      assertThatThrownBy(() -> model.retireRelease(supplier, (_, _) -> Optional.empty()))
          .hasMessageContaining("the next supplier has other code");
    }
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

  @Test
  void repeatedRampKeepsItsOwnChangeOfAConverter() {
    model.featureLevel = FeatureLevels.THIRD_LEVEL;
    deployRelease(compileConverter("first", 1, 1));
    rampRelease(compileConverter("ramp", 3, 3));
    model.startRollback(0, false).completeJobs();
    deployRelease(compileConverter("refactored", 2, 2));
    rampRelease(compileConverter("ramp", 3, 3));

    deployRelease(compileRelease(4, PAID_V2, "", ""));

    assertThat(Suppliers.listConverterReleases(model.state.getDeployment(), "claim", "Paid", 1))
        .element(1)
        .isEqualTo(ByteString.copyFromUtf8("ramp"));
  }

  @Test
  void retirementReturnsAWholeProjectionToARunningRamp() {
    deployRelease(compileRelease(1, PAID_V1 + PROJECTOR, "", ""));
    String emission = "context.emitEvent(new Paid(1));";
    ReleaseManifest.Builder ramped =
        compileRelease(
            2,
            PAID_V2
                + PROJECTOR.replace("= 1", "= 2").replace("public Row", UPCASTER + " public Row"),
            emission,
            "");
    rampRelease(ramped);
    String events =
        PAID_V2.replace("= 2", "= 3")
            + "@Schema(name = \"Paid\", version = 2) record PaidV2(long cents) {}";
    String projector = PROJECTOR.replace("= 1", "= 3").replace("left;", "right;");
    rampRelease(
        compileRelease(
                3,
                events
                    + projector.replace(
                        "public Row", UPCASTER + UPCASTER.replace("V1", "V2") + " public Row"),
                emission,
                "")
            .setRelease(ByteString.copyFromUtf8("r3")));
    model.startRollback(0, false).completeJobs();
    rampRelease(ramped);
    assertThat(model.state.getDeployment().getProjections(0).getVersion()).isEqualTo(3);

    model.openCountPerVersion = 0;
    assertRetirement("r3", true);
  }

  private void rampRelease(ReleaseManifest.Builder release) {
    model
        .startDeploy(release, DeployOptions.newBuilder().setTakeover(true).setRampPercent(50))
        .completeJobs();
  }

  /** Returns the rollout's notes. */
  private String finishRollout() {
    model.completeJobs();
    return String.join("\n", model.finishedRollouts.getLast().getNotesList());
  }

  /** The code of the downcaster depends only on {@code logicVersion}. */
  private static ReleaseManifest.Builder compileConverter(
      String name, int logicVersion, int upcasterCode) {
    String converters =
        UPCASTER.replace("(1)", "(" + upcasterCode + ")")
            + DOWNCASTER.replace("(1)", "(" + logicVersion + ")");
    return compileRelease(
            logicVersion, PAID_V2, "Objects.requireNonNull(\"" + name + "\");", converters)
        .setRelease(ByteString.copyFromUtf8(name));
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
