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
}
