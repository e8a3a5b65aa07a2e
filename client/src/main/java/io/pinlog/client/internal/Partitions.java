package io.pinlog.client.internal;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.SlotRange;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Addresses partitions that may split at any time. A request names the slots that its sender
 * expects, and after a {@code WRONG_PARTITION} refusal it is repeated for each half.
 */
public final class Partitions {
  private Partitions() {}

  /** Returns an executor whose requests fail unless their partition has all of {@code slots}. */
  public static RequestExecutor requireSlots(RequestExecutor executor, SlotRange slots) {
    return request -> executor.execute(request.toBuilder().setPartitionSlots(slots).build());
  }

  /** Returns whether {@code error} means that the partition that had {@code slots} has split. */
  public static boolean hasSplit(Throwable error, SlotRange slots) {
    return PinlogException.from(error).getCode() == ErrorCode.WRONG_PARTITION
        && Splits.isDivisible(slots);
  }

  /** Calls {@code partitions}, or what they have split into, and yields the results in order. */
  public static <T> CompletableFuture<List<T>> callEach(
      List<GroupInfo> partitions, Function<GroupInfo, CompletableFuture<T>> call) {
    return callAll(partitions, targets -> targets.stream().map(call).toList());
  }

  /** Like {@link #callEach}, where {@code calls} starts one call for each given partition. */
  public static <T> CompletableFuture<List<T>> callAll(
      List<GroupInfo> partitions, Function<List<GroupInfo>, List<CompletableFuture<T>>> calls) {
    Iterator<CompletableFuture<T>> attempts = calls.apply(partitions).iterator();
    List<CompletableFuture<List<T>>> results = new ArrayList<>();
    for (GroupInfo partition : partitions) {
      results.add(
          attempts
              .next()
              .<List<T>>thenApply(List::of)
              .exceptionallyCompose(
                  error ->
                      hasSplit(error, partition.getSlots())
                          ? callAll(Splits.listHalves(partition), calls)
                          : CompletableFuture.failedFuture(error)));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            completed -> results.stream().flatMap(result -> result.join().stream()).toList());
  }
}
