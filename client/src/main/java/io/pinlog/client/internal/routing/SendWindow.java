package io.pinlog.client.internal.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Limits the workflow requests and appends that are outstanding on one connection to the credit
 * that its node grants. The others wait here, oldest first, instead of being refused and retried.
 * One slot uses at most half of the credit, and at most the slot credit. Once an item has waited
 * too long, the newest go first until none is waiting: the oldest have the least time left for
 * their round trip. Not thread-safe.
 */
public final class SendWindow<T extends SendWindow.Item> {
  /** Applies until a node grants a credit, which releases before 0.2.0 never do. */
  static final long INITIAL_CREDIT_BYTES = 8 << 20;

  /** Applies until the first response, so that many new connections cannot flood one stream. */
  private static final long INITIAL_SLOT_CREDIT_BYTES = 256 << 10;

  /** Slots that are equal modulo this count share their limit. */
  private static final int COUNTER_COUNT = 2048;

  /** A request. Its values must not change. */
  public interface Item {
    int getSlot();

    /** Returns 0 if the request needs no credit. */
    int getCostBytes();

    long getStartNanos();
  }

  private boolean newestFirst;
  private Queue<T> waitingItems = createQueue();
  private final Map<Integer, Queue<T>> blockedItemsByCounter = new HashMap<>();
  private final int[] slotBytes = new int[COUNTER_COUNT];
  private long creditBytes = INITIAL_CREDIT_BYTES;
  private long slotCreditBytes = INITIAL_SLOT_CREDIT_BYTES;
  private long sentBytes;
  private long waitingBytes;

  public void setCreditBytes(long creditBytes) {
    this.creditBytes = creditBytes;
  }

  /** 0 means that the node sets no limit for a slot. */
  void setSlotCreditBytes(long byteCount) {
    slotCreditBytes = byteCount > 0 ? byteCount : Long.MAX_VALUE;
  }

  /** Takes credit for {@code item}, unless there is none or an older item is waiting for it. */
  public boolean tryAcquire(T item) {
    if (item.getCostBytes() == 0) {
      return true;
    }
    if (sentBytes >= creditBytes || !waitingItems.isEmpty() || isSlotBlocked(item)) {
      return false;
    }
    addSentBytes(item, item.getCostBytes());
    return true;
  }

  public void addWaitingItem(T item) {
    waitingBytes += item.getCostBytes();
    (isSlotBlocked(item) ? getBlockedItems(item) : waitingItems).add(item);
  }

  /** Returns the credit of an item that has been answered. */
  public void releaseItem(T item) {
    addSentBytes(item, -item.getCostBytes());
  }

  /** Returns whether as much is waiting as may be outstanding. */
  public boolean hasLongBacklog() {
    return waitingBytes >= creditBytes;
  }

  /** Takes credit for the waiting items that fit, and returns them. */
  public List<T> acquireWaitingItems() {
    return acquireWaitingItems(item -> false);
  }

  /** Forgets each item whose turn has come, but for which {@code shedder} returns true. */
  public List<T> acquireWaitingItems(Predicate<T> shedder) {
    if (waitingBytes == 0) {
      setNewestFirst(false);
      return List.of();
    }
    blockedItemsByCounter
        .entrySet()
        .removeIf(entry -> unblockItems(entry.getKey(), entry.getValue(), shedder));
    List<T> acquired = new ArrayList<>();
    while (sentBytes < creditBytes && !waitingItems.isEmpty()) {
      T item = waitingItems.remove();
      if (slotBytes[getCounter(item)] >= getMaxSlotBytes()) {
        getBlockedItems(item).add(item);
      } else if (shedder.test(item)) {
        waitingBytes -= item.getCostBytes();
      } else {
        waitingBytes -= item.getCostBytes();
        addSentBytes(item, item.getCostBytes());
        acquired.add(item);
      }
    }
    return acquired;
  }

  void setNewestFirst(boolean newValue) {
    if (newestFirst != newValue) {
      newestFirst = newValue;
      waitingItems = reorderItems(waitingItems);
      blockedItemsByCounter.replaceAll((counter, items) -> reorderItems(items));
    }
  }

  public List<T> removeWaitingItems(Predicate<T> filter) {
    List<T> removed = new ArrayList<>();
    Predicate<T> collector = item -> filter.test(item) && removed.add(item);
    waitingItems.removeIf(collector);
    blockedItemsByCounter.values().forEach(items -> items.removeIf(collector));
    blockedItemsByCounter.values().removeIf(Queue::isEmpty);
    removed.forEach(item -> waitingBytes -= item.getCostBytes());
    return removed;
  }

  /** Moves as many items as the slot has room for, and returns whether none is left. */
  private boolean unblockItems(int counter, Queue<T> blockedItems, Predicate<T> shedder) {
    for (long bytes = slotBytes[counter]; bytes < getMaxSlotBytes() && !blockedItems.isEmpty(); ) {
      T item = blockedItems.remove();
      if (shedder.test(item)) {
        waitingBytes -= item.getCostBytes();
      } else {
        bytes += item.getCostBytes();
        waitingItems.add(item);
      }
    }
    return blockedItems.isEmpty();
  }

  private boolean isSlotBlocked(T item) {
    return slotBytes[getCounter(item)] >= getMaxSlotBytes()
        || (!blockedItemsByCounter.isEmpty()
            && blockedItemsByCounter.containsKey(getCounter(item)));
  }

  private long getMaxSlotBytes() {
    return Math.min(slotCreditBytes, (creditBytes + 1) / 2);
  }

  private Queue<T> getBlockedItems(T item) {
    return blockedItemsByCounter.computeIfAbsent(getCounter(item), counter -> createQueue());
  }

  private void addSentBytes(T item, int byteCount) {
    sentBytes += byteCount;
    slotBytes[getCounter(item)] += byteCount;
  }

  private static int getCounter(Item item) {
    return item.getSlot() % COUNTER_COUNT;
  }

  private Queue<T> reorderItems(Queue<T> items) {
    Queue<T> reordered = createQueue();
    reordered.addAll(items);
    return reordered;
  }

  private Queue<T> createQueue() {
    Comparator<Item> byStart = Comparator.comparingLong(Item::getStartNanos);
    return new PriorityQueue<>(newestFirst ? byStart.reversed() : byStart);
  }
}
