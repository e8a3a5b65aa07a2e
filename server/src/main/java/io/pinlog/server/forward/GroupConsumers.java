package io.pinlog.server.forward;

import com.google.common.cache.CacheBuilder;
import io.pinlog.api.ConsumerGroups;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.BatchRequest;
import io.pinlog.api.v1.ConsumerBatch;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.PollGroupRequest;
import io.pinlog.client.ConsumerGroupClient;
import io.pinlog.client.GroupConsumer;
import io.pinlog.server.limits.MemoryBudget;
import java.time.Duration;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Consumes groups for one caller, whose polls of a group share their probes of its partitions.
 * Thread-safe, and its methods block.
 */
public final class GroupConsumers {
  private static final int MAX_WAIT_MS = 60_000;

  private final ConsumerGroupClient client;
  private final ConsumerGroupClient readerClient;
  private final MemoryBudget budget;
  private final Map<String, GroupConsumer> consumers =
      CacheBuilder.newBuilder()
          .expireAfterAccess(Duration.ofMinutes(10))
          .maximumSize(ConsumerGroups.MAX_GROUP_COUNT)
          .<String, GroupConsumer>build()
          .asMap();

  GroupConsumers(RequestExecutor executor, RequestExecutor readerExecutor, MemoryBudget budget) {
    readerClient = new ConsumerGroupClient(readerExecutor);
    client = new ConsumerGroupClient(executor);
    this.budget = budget;
  }

  public ConsumerGroupClient getClient() {
    return client;
  }

  /** {@code isAbandoned} says whether the caller has disconnected, so that it gets no lease. */
  public ConsumerBatch pollBatch(PollGroupRequest request, BooleanSupplier isAbandoned) {
    if (budget.isExhausted()) {
      throw new PinlogException(ErrorCode.OVERLOADED, "The node's subscription buffer is full");
    }
    PollGroupRequest bounded =
        request.toBuilder().setWaitMs(Math.min(request.getWaitMs(), MAX_WAIT_MS)).build();
    return callConsumer(
        request.getName(),
        consumer -> {
          try {
            return consumer.pollBatch(bounded, isAbandoned);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new PinlogException(ErrorCode.UNAVAILABLE, "The poll was interrupted", e);
          }
        });
  }

  /** {@code update} acknowledges, extends or releases the batch. */
  public Empty updateBatch(BatchRequest request, BiConsumer<GroupConsumer, String> update) {
    return callConsumer(
        request.getName(),
        consumer -> {
          update.accept(consumer, request.getReceipt());
          return Empty.getDefaultInstance();
        });
  }

  private <T> T callConsumer(String name, Function<GroupConsumer, T> call) {
    GroupConsumer cached = consumers.get(name);
    if (cached != null) {
      try {
        return call.apply(cached);
      } catch (PinlogException e) {
        if (e.getCode() != ErrorCode.NOT_FOUND) {
          throw e;
        }
        consumers.remove(name, cached); // Another group may have the name now.
      }
    }
    GroupConsumer opened = readerClient.openConsumer(name);
    return call.apply(consumers.computeIfAbsent(name, _ -> opened));
  }
}
