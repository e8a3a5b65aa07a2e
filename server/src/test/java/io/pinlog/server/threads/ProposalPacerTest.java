package io.pinlog.server.threads;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ProposalPacerTest {
  /** Provides an event loop with a manual clock. */
  private final EmbeddedChannel channel = new EmbeddedChannel();

  private final ProposalPacer pacer = new ProposalPacer(channel.eventLoop(), channel.eventLoop());
  private final List<CompletableFuture<String>> entries = new ArrayList<>();

  @BeforeEach
  void startRoundAndQueueTwoProposers() {
    channel.freezeTime();
    for (int count = 0; count < 3; count++) {
      scheduleProposer();
      assertThat(entries).hasSize(1);
    }
  }

  @Test
  void nextRoundStartsWhenTheEntriesCompleteOrFail() {
    entries.getFirst().completeExceptionally(new IllegalStateException("Not the leader"));
    channel.runPendingTasks();
    assertThat(entries).hasSize(3);

    entries.forEach(entry -> entry.complete("applied"));
    channel.runPendingTasks();
    scheduleProposer();
    assertThat(entries).hasSize(4);
  }

  @Test
  void stalledEntryDelaysOnlyOneRound() {
    channel.advanceTimeBy(2, TimeUnit.MILLISECONDS);
    channel.runScheduledPendingTasks();
    channel.runPendingTasks();
    assertThat(entries).hasSize(3);

    entries.subList(1, 3).forEach(entry -> entry.complete("applied"));
    scheduleProposer();
    assertThat(entries).hasSize(4);
  }

  private void scheduleProposer() {
    pacer.scheduleProposer(
        () -> {
          entries.add(new CompletableFuture<>());
          pacer.addEntry(entries.getLast());
        });
    channel.runPendingTasks();
  }
}
