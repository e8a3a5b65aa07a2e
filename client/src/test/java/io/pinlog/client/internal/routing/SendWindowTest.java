package io.pinlog.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private record Item(int getSlot, int getCostBytes, long getStartNanos)
      implements SendWindow.Item {}

  private final SendWindow<Item> window = new SendWindow<>();

  @Test
  void sendsBacklogOldestFirstWithinCredit() {
    window.setCreditBytes(2);
    Item first = new Item(1, 1, 1);
    assertThat(window.tryAcquire(first) && window.tryAcquire(new Item(2, 1, 2))).isTrue();
    assertThat(window.tryAcquire(new Item(3, 1, 4))).isFalse();
    window.addWaitingItem(new Item(3, 1, 4));
    window.addWaitingItem(new Item(4, 1, 3));
    assertThat(window.tryAcquire(new Item(5, 0, 5))).as("a request without a cost").isTrue();
    assertThat(window.acquireWaitingItems()).isEmpty();

    window.releaseItem(first);
    assertThat(window.acquireWaitingItems()).containsExactly(new Item(4, 1, 3));
  }

  @Test
  void sendsNewestFirstUntilNothingWaits() {
    window.setCreditBytes(1);
    for (boolean newestFirst : new boolean[] {true, false}) {
      window.addWaitingItem(new Item(1, 1, 1));
      window.addWaitingItem(new Item(2, 1, 2));
      if (newestFirst) {
        window.setNewestFirst(true);
      }
      for (int slot : newestFirst ? new int[] {2, 1} : new int[] {1, 2}) {
        assertThat(window.acquireWaitingItems()).containsExactly(new Item(slot, 1, slot));
        window.releaseItem(new Item(slot, 1, slot));
      }
      assertThat(window.acquireWaitingItems()).isEmpty();
    }
  }

  @Test
  void slotCreditLimitsEachSlot() {
    window.setSlotCreditBytes(1);
    assertThat(window.tryAcquire(new Item(7, 1, 0))).isTrue();
    assertThat(window.tryAcquire(new Item(7, 1, 1))).isFalse();
    assertThat(window.tryAcquire(new Item(8, 1, 2))).isTrue();

    window.setSlotCreditBytes(0);
    assertThat(window.tryAcquire(new Item(7, 1, 1))).isTrue();
  }

  @Test
  void keepsOrderOfBusySlotWithoutBlockingOthers() {
    window.setCreditBytes(10);
    Queue<Item> sent = new ArrayDeque<>();
    for (int index = 0; index < 100; index++) {
      Item item = new Item(7, 1, index);
      if (window.tryAcquire(item)) {
        sent.add(item);
      } else {
        window.addWaitingItem(item);
      }
    }
    assertThat(sent).hasSize(5);
    assertThat(window.tryAcquire(new Item(8, 1, 100))).isTrue();

    for (int index = 0; index < 100; index++) {
      assertThat(sent.element().getStartNanos()).isEqualTo(index);
      window.releaseItem(sent.remove());
      sent.addAll(window.acquireWaitingItems());
    }
    assertThat(sent).isEmpty();
  }

  @Test
  void shedItemsOfABusySlotUseNoneOfItsCredit() {
    window.setSlotCreditBytes(1);
    Item sent = new Item(7, 1, 0);
    assertThat(window.tryAcquire(sent)).isTrue();
    for (int index = 1; index <= 10; index++) {
      window.addWaitingItem(new Item(7, 1, index));
    }

    window.releaseItem(sent);

    assertThat(window.acquireWaitingItems(item -> item.getStartNanos() < 9))
        .containsExactly(new Item(7, 1, 9));
  }
}
