package io.pinlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.StreamRecord;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecordIteratorTest {
  private final Random random = new Random(1);
  private long recordCount = 20_000;
  private long failingPosition = -1;
  private int requestCount;
  private boolean truncatingPages;

  @Test
  void returnsEachRecordOnceWhenPagesEndEarly() {
    truncatingPages = true;
    for (int iteration = 0; iteration < 50; iteration++) {
      recordCount = random.nextInt(20_000);
      long fromPosition = random.nextInt(3000);
      assertThat(
              PageIterator.streamInOrder(new RecordIterator(this::readPage, "log/1", fromPosition))
                  .mapToLong(StreamRecord::getPosition)
                  .toArray())
          .isEqualTo(LongStream.range(fromPosition, recordCount).toArray());
    }
  }

  @Test
  void boundsPendingPagesAndReadsLaterAppends() {
    RecordIterator records = new RecordIterator(this::readPage, "log/1", 0);
    for (int position = 0; position < 30_000; position++) {
      assertThat(records.next().getPosition()).isEqualTo(position);
      assertThat(requestCount)
          .isLessThanOrEqualTo(
              position < 1000 ? 2 : position / 1000 + RecordIterator.MAX_PENDING_COUNT);
      recordCount = 30_000;
    }
    assertThat(records.hasNext()).isFalse();
  }

  @Test
  void neverSkipsAFailedPage() {
    failingPosition = 2000;
    RecordIterator records = new RecordIterator(this::readPage, "log/1", 0);
    for (int position = 0; position < failingPosition; position++) {
      assertThat(records.next().getPosition()).isEqualTo(position);
    }
    assertThatThrownBy(records::next).hasMessage("injected failure");
    assertThatThrownBy(records::next).hasMessage("injected failure");
  }

  private CompletableFuture<ReadStreamResponse> readPage(ReadStreamRequest request) {
    requestCount++;
    long fromPosition = request.getFromPosition();
    if (fromPosition == failingPosition) {
      return CompletableFuture.failedFuture(
          new PinlogException(ErrorCode.UNAVAILABLE, "injected failure"));
    }
    int maxCount = request.getMaxRecordCount() == 0 ? 1000 : request.getMaxRecordCount();
    int count = truncatingPages ? Math.min(maxCount, 1 + random.nextInt(1500)) : maxCount;
    long endPosition = Math.min(recordCount, fromPosition + count);
    ReadStreamResponse.Builder page = ReadStreamResponse.newBuilder();
    page.getHeadBuilder().setNextPosition(recordCount);
    for (long position = fromPosition; position < endPosition; position++) {
      page.addSerializedRecords(
          StreamRecord.newBuilder().setPosition(position).build().toByteString());
    }
    if (endPosition < recordCount) {
      page.setNext(endPosition);
    }
    return CompletableFuture.completedFuture(page.build());
  }
}
