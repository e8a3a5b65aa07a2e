package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.Payload;
import io.pinlog.engine.check.Bindings;
import io.pinlog.engine.check.SchemaKey;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release B renames Scan to Scanned, which the projection consumes. C lacks that upcaster. */
class UnavailableConverterTest {
  private static final String UNBIND = "retire B --bind upcaster/claim/Scan/1=none";

  private final CommandRunner runner = new CommandRunner();

  @BeforeEach
  void deployRenaming() {
    runner.runCommand("jar A v1 reads=Scan1");
    runner.runCommand(
        "jar B v2 reads=Scan1,Scanned1 up=Scan1>Scanned1:u projector=p events=Scan1,Scanned1");
    runner.runCommand("jar C v3 reads=Scanned1 projector=p events=Scanned1");
    runner.runCommand(
        "jar D v4 reads=Scan1,Scanned1 up=Scan1>Scanned1:u projector=p events=Scan1,Scanned1");
    runner.runCommand("deploy A");
    runner.runCommand("deploy B");
  }

  @Test
  void suspendedUpcasterKeepsItsTargets() {
    assertThat(listUnavailableTargets()).isEmpty();
    runner.runCommand("rollback --park");
    assertThat(listUnavailableTargets()).containsExactly("Scanned");
  }

  @Test
  void upcasterOfStoredEventsCannotBeUnbound() {
    runner.application.openCountPerVersion = 1;
    runner.runCommand("deploy C");
    assertThatThrownBy(() -> runner.runCommand(UNBIND))
        .hasMessageContaining("Projection totals cannot read Scan");
  }

  /** An archive can still have the event. */
  @Test
  void unboundUpcasterKeepsItsTargetsUntilItIsBoundAgain() {
    runner.application.openCountPerVersion = 0;
    runner.runCommand("deploy C");
    runner.runCommand(UNBIND);
    runner.runCommand("retire A");
    assertThat(listUnavailableTargets()).containsExactly("Scanned");

    runner.runCommand("deploy D");
    assertThat(runner.getDeployment().getBindingTable().getUnboundConvertersList()).isEmpty();
  }

  /** Release E reads Scan and Scanned as distinct events, so B's upcaster was faulty. */
  @ParameterizedTest
  @ValueSource(strings = {"rollback", "rollback --park"})
  void faultyUpcasterOfStoredEventsCanBeUnbound(String rollback) {
    runner.application.openCountPerVersion = 1;
    runner.runCommand("jar E v3 reads=Scan1,Scanned1 projector=p events=Scanned1");
    runner.runCommand(rollback);
    runner.runCommand("deploy E --bind upcaster/claim/Scan/1=none");
    assertThat(listUnavailableTargets()).isEmpty();
  }

  @Test
  void withdrawnRenamingKeepsItsTargets() {
    runner.application.openCountPerVersion = 0;
    runner.runCommand("rollback --bind upcaster/claim/Scan/1=none");
    assertThat(listUnavailableTargets()).containsExactly("Scanned");
  }

  private List<String> listUnavailableTargets() {
    return new Bindings(runner.getDeployment(), runner.application::getManifest)
        .listUnavailableTargets(ApplicationModel.TYPE, new SchemaKey("Scan", 1)).stream()
            .map(Payload::getType)
            .toList();
  }
}
