package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.ReleaseManifest;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SchemaCompatibilityTest {
  private static final EventSchema PAID_V1 = createSchema(1, "{amount:int}");
  private static final EventSchema PAID_V2 = createSchema(2, "{amount:int,currency:string}");

  private final ApplicationModel model = new ApplicationModel();

  @BeforeEach
  void deployFirstRelease() {
    model.startDeploy(createRelease("A", 1, PAID_V1)).completeJobs();
  }

  @Test
  void refusesChangedShapeUnderSameSchemaVersion() {
    assertThatThrownBy(
            () -> model.startDeploy(createRelease("B", 2, createSchema(1, "{amount:string}"))))
        .hasMessageContainingAll(
            "Paid (schema version 1)", "expected {amount:int}, found {amount:string}");
  }

  @Test
  void requiresDowncasterForNewEffectResult() {
    ReleaseManifest.Builder release = createRelease("B", 2, PAID_V2);
    assertThatThrownBy(() -> model.startDeploy(release))
        .hasMessageContaining(
            "Effect payout can return Paid (schema version 2), which claim version 1 cannot read");
    release.getLogicBuilder(0).addDowncastersBuilder().setSource(PAID_V2).setTarget(PAID_V1);
    model.startDeploy(release).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=A 2=B start=2 current=B");
  }

  @Test
  void refusesTakeoverThatDropsAnEvent() {
    assertThatThrownBy(() -> model.startTakeover(createRelease("B", 1, PAID_V2)))
        .hasMessageContaining("claim version 1 can no longer read Paid (schema version 1)");
  }

  private static ReleaseManifest.Builder createRelease(
      String name, int logicVersion, EventSchema result) {
    ReleaseManifest.Builder release =
        ApplicationModel.createRelease(name, Map.of(logicVersion, name));
    release.getLogicBuilder(0).addEvents(result);
    release
        .addEffectsBuilder()
        .setName("payout")
        .setStreamType(ApplicationModel.TYPE)
        .addResults(result);
    return release;
  }

  private static EventSchema createSchema(int version, String shape) {
    return EventSchema.newBuilder()
        .setType("Paid")
        .setSchemaVersion(version)
        .setShape(shape)
        .build();
  }
}
