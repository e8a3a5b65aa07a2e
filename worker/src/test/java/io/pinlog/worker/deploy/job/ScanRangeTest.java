package io.pinlog.worker.deploy.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.StreamHead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScanRangeTest {
  /** Enough that many slots have several streams, and so continue on the next page. */
  private static final List<StreamHead> HEADS =
      IntStream.range(0, 20_000)
          .mapToObj(key -> StreamHead.newBuilder().setStreamId("account/" + key).build())
          .sorted(Comparator.comparingInt(head -> Slots.computeSlot(head.getStreamId())))
          .toList();

  private static final int[] SLOTS =
      HEADS.stream().mapToInt(head -> Slots.computeSlot(head.getStreamId())).toArray();

  @Test
  void everyStreamIsClaimedOnceWheneverItsRangeIsSplit() {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      List<StreamHead> claimed = new ArrayList<>();
      Queue<ScanRange> ranges = new ArrayDeque<>(List.of(new ScanRange(Slots.ALL)));
      while (!ranges.isEmpty()) {
        ScanRange range = ranges.remove();
        int startSlot = range.getSlots().getStart();
        int index = (int) IntStream.of(SLOTS).filter(slot -> slot < startSlot).count();
        ListStreamsResponse page;
        do {
          int endIndex = Math.min(HEADS.size(), index + random.nextInt(60));
          if (random.nextInt(8) == 0) {
            range
                .splitRange(1 + random.nextInt(3), 1 + random.nextInt(4))
                .ifPresent(slots -> ranges.add(new ScanRange(slots)));
          }
          page = range.claimStreams(createPage(index, endIndex));
          claimed.addAll(page.getHeadsList());
          index = endIndex;
        } while (!page.getCursor().isEmpty());
      }

      assertThat(claimed.size()).isEqualTo(HEADS.size());
      assertThat(claimed.stream().distinct().count()).isEqualTo(HEADS.size());
    }
  }

  @Test
  void rangeIsNotSplitBeforeItsFirstStreamOrOnceFrozen() {
    ScanRange range = new ScanRange(Slots.ALL);
    assertThat(range.splitRange(2, 1)).isEmpty();

    range.claimStreams(createPage(0, 1));
    assertThat(range.splitRange(2, 1)).isPresent();

    range.freezeSlots();
    range.claimStreams(createPage(1, 2));
    assertThat(range.splitRange(2, 1)).isEmpty();
  }

  private static ListStreamsResponse createPage(int startIndex, int endIndex) {
    return ListStreamsResponse.newBuilder()
        .addAllHeads(HEADS.subList(startIndex, endIndex))
        .setCursor(endIndex == HEADS.size() ? ByteString.EMPTY : ByteString.copyFromUtf8("next"))
        .build();
  }
}
