package io.pinlog.server.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import io.pinlog.server.node.AbandonedConnectionFilter.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class AbandonedConnectionFilterTest {
  private static final int MAX_LATE_COUNT = 100;

  private final Map<Channel, State> states = new HashMap<>();
  private final EmbeddedChannel server =
      new EmbeddedChannel(
          new AbandonedConnectionFilter(
              () -> 8 * MAX_LATE_COUNT, channel -> requireNonNull(states.get(channel))));

  @BeforeEach
  void freezeTime() {
    server.freezeTime();
  }

  @Test
  void newConnectionsOvertakeLateOnesWithoutStarvingThem() {
    List<Channel> late = acceptChannels(State.LATE, 30);
    List<Channel> fresh = acceptChannels(State.NEW, 16);
    assertThat(takeServedChannels()).isEqualTo(fresh);

    assertThat(runIteration()).isEqualTo(late.subList(0, 4));
    assertThat(runIteration()).isEqualTo(late.subList(4, 20));
    assertThat(runIteration()).isEqualTo(late.subList(20, 30));
  }

  @Test
  void lateConnectionIsDroppedOnceItsClientHasClosedIt() {
    List<Channel> closed = acceptChannels(State.LATE, 50);
    List<Channel> open = acceptChannels(State.LATE, 1);
    closed.forEach(channel -> states.put(channel, State.ABANDONED));

    assertThat(runIteration()).isEqualTo(open);
    assertThat(closed).noneMatch(Channel::isOpen);
  }

  @Test
  void lateConnectionsAreLimitedAndEndWithThePort() {
    List<Channel> late = acceptChannels(State.LATE, MAX_LATE_COUNT + 1);
    assertThat(takeServedChannels()).containsExactly(late.getLast());

    server.close();
    assertThat(late.subList(0, MAX_LATE_COUNT)).noneMatch(Channel::isOpen);
  }

  private List<Channel> acceptChannels(State state, int count) {
    List<Channel> channels = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Channel channel = new EmbeddedChannel(DefaultChannelId.newInstance());
      states.put(channel, state);
      channels.add(channel);
      server.writeInbound(channel);
    }
    return channels;
  }

  private List<Object> runIteration() {
    server.advanceTimeBy(1, TimeUnit.MILLISECONDS);
    server.runScheduledPendingTasks();
    return takeServedChannels();
  }

  private List<Object> takeServedChannels() {
    List<Object> served = List.copyOf(server.inboundMessages());
    server.inboundMessages().clear();
    return served;
  }
}
