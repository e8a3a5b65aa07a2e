package io.pinlog.server.forward;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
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
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;

/** Creates the forwarders of a node, each of which has the rights of one caller. Thread-safe. */
public final class ForwarderFactory {
  private static final int MAX_CACHED_FORWARDERS = 1024;
  private static final int MAX_CONCURRENT_UPLOADS = 16;

  /** With 1,024 partitions and a heap of 1 GiB, this admits about 900 subscribers. */
  private static final int CURSOR_HEAP_DIVISOR = 3;

  private final LoadingCache<Identity, Forwarder> forwarders;
  private final Semaphore uploadPermits = new Semaphore(MAX_CONCURRENT_UPLOADS);
  private final SharedProbes sharedProbes = new SharedProbes();
  private final MemoryBudget cursorBudget =
      new MemoryBudget(Runtime.getRuntime().maxMemory() / CURSOR_HEAP_DIVISOR);
  private final Path spoolDirectory;

  public ForwarderFactory(
      PinlogClient client,
      UnaryOperator<RequestExecutor> interceptor,
      AccessControl access,
      MemoryBudget forwardingBudget,
      MemoryBudget subscriptionBudget,
      RequestBudgets pacing,
      IntSupplier partitionCount,
      Path spoolDirectory) {
    this.spoolDirectory = spoolDirectory;
    forwarders =
        CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHED_FORWARDERS)
            .build(
                CacheLoader.from(
                    caller ->
                        new Forwarder(
                            client.withInterceptor(
                                executor ->
                                    access.restrictExecutor(caller, interceptor.apply(executor))),
                            forwardingBudget,
                            subscriptionBudget,
                            pacing,
                            sharedProbes,
                            cursorBudget,
                            partitionCount)));
  }

  public Forwarder getForwarder(Identity caller) {
    return forwarders.getUnchecked(caller);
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
