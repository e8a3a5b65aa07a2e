package io.pinlog.testsupport.isolation;

import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Deploys two new applications, makes one misbehave, and then replaces its code.
 *
 * @param addresses every node of a cluster without security
 * @param compiler builds a release from Java source
 * @param sizePercent scales the counts of {@link TenantFault}
 * @param warmUpSeconds how long the healthy application runs alone and unmeasured
 */
public record IsolationTrial(
    List<String> addresses,
    Path outputDirectory,
    Function<String, byte[]> compiler,
    int sizePercent,
    int warmUpSeconds) {
  public static final long MAX_STEP_MS = 2000;
  public static final long MAX_TIMER_DELAY_MS = 1000;

  public static final int DEFAULT_WARM_UP_SECONDS = 3;

  /** The faulty clients continue for this long after the deploy of the fix has started. */
  private static final Duration DEPLOY_OVERLAP = Duration.ofSeconds(5);

  /**
   * What the healthy application has seen during the fault and the deploy of its fix.
   *
   * @param maxSendDelayMs the load generator's own worst delay, which the latencies include
   * @param faultEvidenceCount the faulty application's responses that show the fault
   */
  public record Result(
      int stepCount,
      long p99StepMs,
      long maxStepMs,
      long maxTimerDelayMs,
      long maxSendDelayMs,
      boolean appliedOnce,
      long fixDeployMs,
      long faultEvidenceCount) {}

  /** Throws if a deploy fails. */
  public Result runFault(TenantFault fault, Duration duration) throws IOException {
    String suffix = Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
    String faultyType = "faulty-" + suffix;
    String healthyType = "healthy-" + suffix;
    try (PinlogClient client = PinlogClient.connect(String.join(",", addresses));
        PinlogClient faultyClient = PinlogClient.connect(String.join(",", addresses));
        HealthyTenant healthy = new HealthyTenant(healthyType, addresses)) {
      DeployClient deploys = new DeployClient(client);
      Futures.await(deploys.deployRelease(buildRelease(healthyType, false)));
      Futures.await(deploys.deployRelease(buildRelease(faultyType, true)));
      Path fix = buildRelease(faultyType, false);
      healthy.measureSteps(
          new CompletableFuture<>().completeOnTimeout(true, warmUpSeconds, TimeUnit.SECONDS));
      healthy.resetDelays();
      FaultyTenant faulty =
          new FaultyTenant(
              faultyClient, addresses, faultyType, sizePercent, duration.plus(DEPLOY_OVERLAP));
      // A virtual thread would keep a carrier from the healthy application's HTTP clients.
      CompletableFuture<Long> evidenceCount =
          CompletableFuture.supplyAsync(
              () -> countEvidence(faulty, fault), Thread.ofPlatform().daemon()::start);
      CompletableFuture<Long> fixDeployMs =
          CompletableFuture.supplyAsync(
              () -> {
                Polling.sleepFor(duration);
                faulty.awaitEvidence(fault, DEPLOY_OVERLAP);
                return measureDeployMs(deploys, fix);
              },
              Thread::startVirtualThread);
      List<Long> latenciesMs =
          healthy.measureSteps(CompletableFuture.allOf(evidenceCount, fixDeployMs));
      Result result =
          new Result(
              latenciesMs.size(),
              latenciesMs.get(latenciesMs.size() * 99 / 100),
              latenciesMs.getLast(),
              healthy.measureTimerDelayMs(),
              healthy.getMaxSendDelayMs(),
              healthy.hasAppliedEachSignalOnce(),
              Futures.await(fixDeployMs),
              Futures.await(evidenceCount));
      Futures.await(deploys.finalizeTakeover(faultyType));
      return result;
    }
  }

  private static long countEvidence(FaultyTenant faulty, TenantFault fault) {
    try {
      return faulty.runFault(fault);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long measureDeployMs(DeployClient deploys, Path fix) {
    long startNanos = System.nanoTime();
    Futures.await(deploys.deployTakeover(fix));
    return (System.nanoTime() - startNanos) / 1_000_000;
  }

  private Path buildRelease(String streamType, boolean faulty) throws IOException {
    return Files.write(
        outputDirectory.resolve(streamType + "-" + faulty + ".jar"),
        compiler.apply(TenantRelease.createSource(streamType, faulty)));
  }
}
