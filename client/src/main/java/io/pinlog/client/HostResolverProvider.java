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
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Resolves host names with a {@link NodeAddressBook}. gRPC's own resolver has another cache, and
 * refuses names with an underscore.
 */
final class HostResolverProvider extends NameResolverProvider {
  static final NameResolver.Args.Key<NodeAddressBook> ADDRESS_BOOK =
      NameResolver.Args.Key.create("pinlog-address-book");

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
            Objects.requireNonNullElseGet(arguments.getArg(ADDRESS_BOOK), NodeAddressBook::new),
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
    private final NodeAddressBook addressBook;
    private final Executor executor;
    private @Nullable Listener2 listener;

    HostResolver(HostAndPort address, NodeAddressBook addressBook, Executor executor) {
      this.addressBook = addressBook;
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
      List<InetAddress> resolvedIps = List.of();
      Status failure = Status.UNAVAILABLE;
      try {
        resolvedIps = List.of(InetAddress.getAllByName(address.getHost()));
      } catch (UnknownHostException e) {
        failure =
            failure.withDescription("Unable to resolve host " + address.getHost()).withCause(e);
      }
      var groups =
          addressBook.selectIps(address.toString(), resolvedIps).stream()
              .map(ip -> new EquivalentAddressGroup(new InetSocketAddress(ip, address.getPort())))
              .toList();
      if (groups.isEmpty()) {
        receiver.onError(failure);
      } else {
        receiver.onResult(
            ResolutionResult.newBuilder().setAddressesOrError(StatusOr.fromValue(groups)).build());
      }
    }

    @Override
    public void shutdown() {}
  }
}
