package io.pinlog.client;

import com.google.common.net.HostAndPort;
import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.NameResolverRegistry;
import io.grpc.Status;
import io.grpc.StatusOr;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Resolves the host names that gRPC's own resolver refuses, such as those with an underscore. */
final class HostResolverProvider extends NameResolverProvider {
  private static final String SCHEME = "pinlog-host";

  static {
    NameResolverRegistry.getDefaultRegistry().register(new HostResolverProvider());
  }

  private HostResolverProvider() {}

  static String createTarget(HostAndPort address) {
    return SCHEME + ":///" + address;
  }

  @Override
  public @Nullable NameResolver newNameResolver(URI target, NameResolver.Args arguments) {
    return SCHEME.equals(target.getScheme())
        ? new HostResolver(
            HostAndPort.fromString(target.getPath().substring(1)),
            Objects.requireNonNull(arguments.getOffloadExecutor()))
        : null;
  }

  @Override
  public String getDefaultScheme() {
    return SCHEME;
  }

  @Override
  protected boolean isAvailable() {
    return true;
  }

  /** The lowest, so that the application's other channels keep their default resolver. */
  @Override
  protected int priority() {
    return 0;
  }

  private static final class HostResolver extends NameResolver {
    private final HostAndPort address;
    private final Executor executor;
    private @Nullable Listener2 listener;

    HostResolver(HostAndPort address, Executor executor) {
      this.address = address;
      this.executor = executor;
    }

    @Override
    public String getServiceAuthority() {
      return address.toString();
    }

    @Override
    public void start(Listener2 listener) {
      this.listener = listener;
      refresh();
    }

    @Override
    public void refresh() {
      Listener2 receiver = Objects.requireNonNull(listener);
      executor.execute(() -> resolveHost(receiver));
    }

    private void resolveHost(Listener2 receiver) {
      try {
        var groups =
            Arrays.stream(InetAddress.getAllByName(address.getHost()))
                .map(ip -> new EquivalentAddressGroup(new InetSocketAddress(ip, address.getPort())))
                .toList();
        receiver.onResult(
            ResolutionResult.newBuilder().setAddressesOrError(StatusOr.fromValue(groups)).build());
      } catch (UnknownHostException e) {
        receiver.onError(Status.UNAVAILABLE.withCause(e));
      }
    }

    @Override
    public void shutdown() {}
  }
}
