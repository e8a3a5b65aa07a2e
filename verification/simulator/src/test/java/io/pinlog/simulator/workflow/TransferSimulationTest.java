package io.pinlog.simulator.workflow;

import io.pinlog.simulator.SeedChecks;
import org.junit.jupiter.api.Test;

class TransferSimulationTest {
  private final SeedChecks checks = new SeedChecks("--transfers", TransferSimulation::runSeed);

  @Test
  void fixedSeedsPassAndReachEveryFaultAndPath() {
    checks.assertSeedsPassAndReachEveryPath(60);
  }

  @Test
  void seedDeterminesTheRunEvenBesideOtherRuns() throws Exception {
    checks.assertSeedsDetermineTheirTraces(5);
  }

  @Test
  void projectorSeedsPassAndReachEveryFaultAndPath() {
    new SeedChecks("--projectors", TransferSimulation::runProjectorSeed)
        .assertSeedsPassAndReachEveryPath(150);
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
