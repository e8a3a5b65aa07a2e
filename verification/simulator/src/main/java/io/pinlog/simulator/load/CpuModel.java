package io.pinlog.simulator.load;

/**
 * One node's core. Costs are in milliseconds, about ten times those of a real core, so that a seed
 * needs few steps. The leader's code starts five times slower, like a cold JVM, and gets faster
 * with each step.
 */
final class CpuModel {
  static final double ADMISSION_COST = 0.5;
  static final double STEP_COST = 3;
  static final double BATCH_COST = 2;
  static final double FOLLOWER_COST = 0.5;
  static final double STANDBY_COST = 0.4;

  private static final double COLD_FACTOR = 5;
  private static final int COLD_STEP_COUNT = 600;

  /** Relative to the fastest machine. */
  final double speed;

  private double remainingColdSteps;
  private double budget;
  private double idleBudget;
  private double sampledBudget;
  private int percent;

  CpuModel(double speed) {
    this.speed = speed;
  }

  /** {@code coldShare} is the part of the leader's code that has not been compiled. */
  void setColdShare(double coldShare) {
    remainingColdSteps = coldShare * COLD_STEP_COUNT;
  }

  /** Unused time is lost, and work that exceeded the last tick continues in this one. */
  void startTick(long durationMs) {
    idleBudget += Math.max(0, budget);
    sampledBudget += durationMs * speed;
    budget = Math.min(0, budget) + durationMs * speed;
  }

  double getBudget() {
    return budget;
  }

  void useTime(double cost) {
    budget -= cost;
  }

  void useLeaderTime(double cost) {
    useTime(cost * (1 + (COLD_FACTOR - 1) * remainingColdSteps / COLD_STEP_COUNT));
  }

  void recordStep() {
    remainingColdSteps = Math.max(0, remainingColdSteps - 1);
  }

  void sampleUse() {
    percent = (percent + (int) Math.max(0, 100 - 100 * idleBudget / sampledBudget)) / 2;
    idleBudget = 0;
    sampledBudget = 0;
  }

  int getPercent() {
    return percent;
  }
}
