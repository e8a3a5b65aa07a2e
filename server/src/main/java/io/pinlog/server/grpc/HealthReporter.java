package io.pinlog.server.grpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.ServerServiceDefinition;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.protobuf.services.HealthStatusManager;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;

/** Publishes the node's readiness through the standard gRPC health service. */
public final class HealthReporter implements AutoCloseable {
  private static final int UPDATE_INTERVAL_MS = 500;

  private final HealthStatusManager manager = new HealthStatusManager();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("grpc-health").daemon().factory());
  private final BooleanSupplier readiness;

  public HealthReporter(BooleanSupplier readiness) {
    this.readiness = readiness;
    updateStatus();
    executor.scheduleWithFixedDelay(
        this::updateStatus, UPDATE_INTERVAL_MS, UPDATE_INTERVAL_MS, MILLISECONDS);
  }

  public ServerServiceDefinition createService() {
    return manager.getHealthService().bindService();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    manager.enterTerminalState();
  }

  private void updateStatus() {
    manager.setStatus(
        HealthStatusManager.SERVICE_NAME_ALL_SERVICES,
        readiness.getAsBoolean() ? ServingStatus.SERVING : ServingStatus.NOT_SERVING);
  }
}
