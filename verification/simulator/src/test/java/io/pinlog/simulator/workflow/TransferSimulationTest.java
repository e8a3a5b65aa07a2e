package io.pinlog.simulator.workflow;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.simulator.SeedChecks;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TransferSimulationTest {
  private static final long PARKED_STREAM_SEED = 46;

  private final SeedChecks checks = new SeedChecks("--transfers", TransferSimulation::runSeed);

  @Test
  void fixedSeedsPassAndReachEveryFaultAndPath() {
    checks.assertSeedsPassAndReachEveryPath(60, Set.of(PARKED_STREAM_SEED));
  }

  /** Expects the failure in docs/known-issues.md, so it fails once that seed passes. */
  @Test
  void knownIssueLeavesAMigratedStreamParked() {
    assertThatThrownBy(() -> TransferSimulation.runSeed(PARKED_STREAM_SEED, null))
        .hasMessageContainingAll(
            "BACKLOG_DRAINS", "expected Refund with a schema version in [2], found 1");
  }

  @Test
  void seedDeterminesTheRunEvenBesideOtherRuns() throws Exception {
    checks.assertSeedsDetermineTheirTraces(5);
  }

  @Test
  void projectorSeedsPassAndReachEveryFaultAndPath() {
    new SeedChecks("--projectors", TransferSimulation::runProjectorSeed)
        .assertSeedsPassAndReachEveryPath(60);
  }

  @Test
  void jobSeedsPassAndDetermineTheirRuns() throws Exception {
    SeedChecks jobChecks = new SeedChecks("--jobs", TransferSimulation::runJobSeed);
    jobChecks.assertSeedsPassAndReachEveryPath(30);
    jobChecks.assertSeedsDetermineTheirTraces(2);
  }

  @Test
  void projectorSeedDeterminesTheRun() throws Exception {
    new SeedChecks("--projectors", TransferSimulation::runProjectorSeed)
        .assertSeedsDetermineTheirTraces(3);
  }
}
