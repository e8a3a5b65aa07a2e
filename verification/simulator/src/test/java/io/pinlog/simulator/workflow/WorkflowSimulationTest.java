package io.pinlog.simulator.workflow;

import io.pinlog.simulator.SeedChecks;
import org.junit.jupiter.api.Test;

class WorkflowSimulationTest {
  private final SeedChecks checks = new SeedChecks("--workflows", WorkflowSimulation::runSeed);

  @Test
  void fixedSeedsPassAndReachEveryFaultAndPath() {
    checks.assertSeedsPassAndReachEveryPath(250, 2);
  }

  @Test
  void seedDeterminesTheRunEvenBesideOtherRuns() throws Exception {
    checks.assertSeedsDetermineTheirTraces(15);
  }
}
