package io.pinlog.server.forward;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.TokenRole;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.limits.MemoryBudget;
import io.pinlog.server.limits.RequestBudgets;
import io.pinlog.server.security.AccessControl;
import io.pinlog.server.security.Identities;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;

/** Creates the forwarders of a node, each of which has the rights of one caller. Thread-safe. */
public final class ForwarderFactory {
  private static final int MAX_CONCURRENT_UPLOADS = 16;

  private final PinlogClient client;
  private final BiFunction<Identity, PinlogClient, Forwarder> factory;
  private final Semaphore uploadPermits = new Semaphore(MAX_CONCURRENT_UPLOADS);
  private final Path spoolDirectory;

  public ForwarderFactory(
      PinlogClient client,
      AccessControl access,
      MemoryBudget forwardingBudget,
      MemoryBudget subscriptionBudget,
      RequestBudgets pacing,
      Path spoolDirectory) {
    this.spoolDirectory = spoolDirectory;
    this.client = client;
    factory =
        (caller, sender) ->
            new Forwarder(
                sender.withInterceptor(
                    executor ->
                        access.restrictExecutor(caller, new DelayReportingExecutor(executor))),
                forwardingBudget,
                subscriptionBudget,
                pacing);
  }

  /** For subscriptions and uploads, which no refusal has to fence. */
  public Forwarder getForwarder(Identity caller) {
    return factory.apply(caller, client);
  }

  public Forwarder getForwarder(Identity caller, CallerConnection connection) {
    return factory.apply(caller, client.withAttemptDecorator(connection::decorateAttempt));
  }

  public boolean areUploadsScarce() {
    return uploadPermits.availablePermits() < MAX_CONCURRENT_UPLOADS / 2;
  }

  /** Does not block. The upload must be closed. */
  public ReleaseUpload startUpload(Identity caller) {
    // Storing the release is authorized too, but only after the whole JAR has been received.
    Identities.checkRole(caller, TokenRole.ROLE_DEPLOY);
    if (!uploadPermits.tryAcquire()) {
      throw new PinlogException(
          ErrorCode.OVERLOADED,
          "The node is already receiving " + MAX_CONCURRENT_UPLOADS + " releases");
    }
    return new ReleaseUpload(
        spoolDirectory, getForwarder(caller).getDeployClient(), uploadPermits::release);
  }
}
