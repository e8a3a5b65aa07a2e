package io.pinlog.client.internal.routing;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A {@link Router}'s network, clock and randomness, which the simulator replaces. Thread-safe. */
@FunctionalInterface
public interface ClientEnvironment {
  static ClientEnvironment createForNetwork(Function<String, NettyChannelBuilder> builderFactory) {
    return (address, loop) ->
        builderFactory
                .apply(address)
                .eventLoopGroup(loop)
                .channelType(NioSocketChannel.class)
                .executor(loop)
            ::build;
  }

  /**
   * The channels' callbacks run on {@code loop}. Fails with {@code INVALID_ARGUMENT} if {@code
   * address} is not of the form HOST:PORT.
   */
  Supplier<ManagedChannel> createChannelFactory(String address, EventLoop loop);

  default long getNanoTime() {
    return System.nanoTime();
  }

  /** Returns a generator for the calling thread. */
  default RandomGenerator getRandom() {
    return ThreadLocalRandom.current();
  }
}
