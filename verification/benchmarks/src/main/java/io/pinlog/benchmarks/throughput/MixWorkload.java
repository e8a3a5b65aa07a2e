package io.pinlog.benchmarks.throughput;

import static io.pinlog.client.Futures.await;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Range;
import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.load.Acknowledgement;
import io.pinlog.local.load.HistoryAudit;
import io.pinlog.local.load.RandomBytes;
import io.pinlog.local.load.Violations;
import io.pinlog.local.load.Workload;
import io.pinlog.local.load.ZipfSampler;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A realistic mix of signals and queries to the workflows of {@link MixRelease}. Every second
 * signal is sent together with a query to another workflow, and counts as answered once both are.
 * docs/internals/benchmarks.md has the distributions.
 */
final class MixWorkload implements Workload {
  static final int SHORT_LIVED_SIGNAL_COUNT = 4;
  static final int ITEM_LENGTH = 64;
  static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

  /** One in this many signals goes to a short-lived workflow. */
  private static final int SHORT_LIVED_INTERVAL = 5;

  private static final int OPEN_SHORT_LIVED_COUNT = 1_024;
  private static final int MIN_PAYLOAD_BYTES = 100;
  private static final int MAX_PAYLOAD_BYTES = 100_000;
  private static final int MIN_ITEM_COUNT = 15;
  private static final int MAX_ITEM_COUNT = 955;
  private static final Pattern DRAINED_TOTALS =
      Pattern.compile("\\[\\{\"amount\":(\\d+),\"taskCount\":0}]");

  private final WorkflowClient workflows;
  private final Supplier<List<String>> totalsReader;
  private final Violations violations;
  private final long seed;
  private final String streamType;
  private final int longLivedCount;
  private final ZipfSampler querySampler;
  private final AtomicLong drawCount = new AtomicLong();
  private final LongAdder sentAmount = new LongAdder();
  private final LongAdder acknowledgedAmount = new LongAdder();

  /** For each long-lived workflow, the record count that a later query must include. */
  private final AtomicLongArray confirmedRecordCounts;

  private final QueryLog queryLog;

  MixWorkload(
      RequestExecutor executor,
      String streamType,
      int longLivedCount,
      long seed,
      Violations violations) {
    this(
        executor,
        () -> readTotals(executor, streamType),
        streamType,
        longLivedCount,
        seed,
        violations);
  }

  /** {@code totalsReader} returns the JSON of the projection's rows. */
  MixWorkload(
      RequestExecutor executor,
      Supplier<List<String>> totalsReader,
      String streamType,
      int longLivedCount,
      long seed,
      Violations violations) {
    this.workflows = new WorkflowClient(executor);
    this.totalsReader = totalsReader;
    this.violations = violations;
    this.seed = seed;
    this.streamType = streamType;
    this.longLivedCount = longLivedCount;
    this.querySampler = new ZipfSampler(longLivedCount);
    this.confirmedRecordCounts = new AtomicLongArray(longLivedCount);
    this.queryLog = new QueryLog(longLivedCount);
  }

  /** Grows as short-lived workflows start. Their indexes follow those of the long-lived ones. */
  @Override
  public int getStreamCount() {
    long cohortDrawCount =
        (long) SHORT_LIVED_INTERVAL * SHORT_LIVED_SIGNAL_COUNT * OPEN_SHORT_LIVED_COUNT;
    return longLivedCount
        + (int) Math.ceilDiv(drawCount.get(), cohortDrawCount) * OPEN_SHORT_LIVED_COUNT;
  }

  @Override
  public int selectStream(int drawnIndex) {
    long drawNumber = drawCount.getAndIncrement();
    if (drawNumber % SHORT_LIVED_INTERVAL != 0) {
      return drawnIndex;
    }
    int signalNumber = (int) (drawNumber / SHORT_LIVED_INTERVAL);
    int cohortIndex = signalNumber / (SHORT_LIVED_SIGNAL_COUNT * OPEN_SHORT_LIVED_COUNT);
    return longLivedCount
        + cohortIndex * OPEN_SHORT_LIVED_COUNT
        + signalNumber % OPEN_SHORT_LIVED_COUNT;
  }

  @Override
  public String getStreamId(int streamIndex) {
    // Independent of the seed, so that the busiest workflows have the same sizes in every run.
    int itemCount = drawSize(new SplittableRandom(streamIndex), MIN_ITEM_COUNT, MAX_ITEM_COUNT);
    return streamType
        + "/"
        + streamIndex
        + (streamIndex < longLivedCount ? "-long-" : "-short-")
        + itemCount;
  }

  @Override
  public Payload createPayload(long requestNumber) {
    SplittableRandom random = createRandom(requestNumber).split();
    int noteLength = drawSize(random, MIN_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES) - MIN_PAYLOAD_BYTES;
    String json =
        "{\"amount\":"
            + getAmount(requestNumber)
            + ",\"item\":\""
            + new String(createItem(requestNumber), US_ASCII)
            + "\",\"note\":\""
            + new String(createText(random.nextLong(), noteLength), US_ASCII)
            + "\"}";
    return Payload.newBuilder()
        .setType("Update")
        .setSchemaVersion(1)
        .setData(UnsafeByteOperations.unsafeWrap(json.getBytes(US_ASCII)))
        .build();
  }

  @Override
  public CompletableFuture<Acknowledgement> sendWrite(
      int streamIndex, String requestId, Payload payload) {
    long requestNumber = Long.parseLong(requestId);
    sentAmount.add(getAmount(requestNumber));
    CompletableFuture<Acknowledgement> signal =
        workflows
            .sendSignal(getStreamId(streamIndex), requestId, payload)
            .thenApply(
                response -> {
                  acknowledgedAmount.add(getAmount(requestNumber));
                  if (streamIndex < longLivedCount) {
                    confirmedRecordCounts.accumulateAndGet(
                        streamIndex, response.getPosition() + 1, Math::max);
                  }
                  return new Acknowledgement(
                      response.getPosition(), response.getEpoch(), response.getDigest());
                });
    if (requestNumber % 2 != 0) {
      return signal;
    }
    int queriedIndex = querySampler.drawIndex(createRandom(~requestNumber));
    return signal.thenCombine(sendQuery(queriedIndex), (acknowledgement, _) -> acknowledgement);
  }

  @Override
  public StreamChecker createChecker(String streamId, Violations auditViolations) {
    int keyStart = streamType.length() + 1;
    int streamIndex = Integer.parseInt(streamId, keyStart, streamId.indexOf('-', keyStart), 10);
    return new MixChecker(
        this, workflows, streamId, queryLog.getSortedResults(streamIndex), auditViolations);
  }

  /**
   * Waits until the projection has every acknowledged signal, and shows no pending timer or effect.
   * It may also have signals that failed with an unknown outcome.
   */
  void waitUntilDrained(Duration timeout) {
    waitForTotals(acknowledgedAmount.sum(), sentAmount.sum(), timeout);
  }

  /** Runs {@code scanner}, and then checks that the projection has exactly the stored signals. */
  void scanChanges(
      HistoryAudit.ChangeScanner scanner,
      Consumer<List<StreamChange>> pageConsumer,
      Duration timeout) {
    LongAdder storedAmount = new LongAdder();
    scanner.scanChanges(
        page -> {
          for (StreamChange change : page) {
            Long requestNumber = Longs.tryParse(change.getRecord().getRequestId());
            storedAmount.add(requestNumber == null ? 0 : getAmount(requestNumber));
          }
          pageConsumer.accept(page);
        });
    waitForTotals(storedAmount.sum(), storedAmount.sum(), timeout);
  }

  long getAmount(long requestNumber) {
    return createRandom(requestNumber).nextLong(100, 1_000);
  }

  /** Returns {@link #ITEM_LENGTH} ASCII characters. */
  byte[] createItem(long requestNumber) {
    return createText(seed + requestNumber, ITEM_LENGTH);
  }

  private void waitForTotals(long minAmount, long maxAmount, Duration timeout) {
    BooleanSupplier matches =
        () -> {
          Matcher totals = DRAINED_TOTALS.matcher(totalsReader.get().toString());
          return totals.matches()
              && Range.closed(minAmount, maxAmount).contains(Long.parseLong(totals.group(1)));
        };
    if (!Polling.waitUntil(matches, timeout)) {
      violations.addViolation(
          Violations.Kind.WRONG_STATE,
          "Projection %s: expected an amount from %d to %d and no task, found %s"
              .formatted(streamType, minAmount, maxAmount, totalsReader.get()));
    }
  }

  private static List<String> readTotals(RequestExecutor executor, String streamType) {
    return await(new ProjectionClient(executor).getRow(streamType, "all")).getRowsList().stream()
        .map(row -> row.getValue().toStringUtf8())
        .toList();
  }

  private CompletableFuture<?> sendQuery(int streamIndex) {
    long minRecordCount = confirmedRecordCounts.get(streamIndex);
    if (minRecordCount == 0) {
      return CompletableFuture.allOf();
    }
    String streamId = getStreamId(streamIndex);
    return workflows
        .getWorkflow(streamId)
        .thenAccept(
            response -> {
              long recordCount = response.getHead().getNextPosition();
              if (recordCount < minRecordCount) {
                violations.addViolation(
                    Violations.Kind.WRONG_STATE,
                    "Stream %s: a query returned %d records after %d were confirmed"
                        .formatted(streamId, recordCount, minRecordCount));
              }
              confirmedRecordCounts.accumulateAndGet(streamIndex, recordCount, Math::max);
              queryLog.addResult(streamIndex, QueryLog.encodeResult(response));
            });
  }

  private SplittableRandom createRandom(long requestNumber) {
    return new SplittableRandom(seed + requestNumber);
  }

  /** Draws from a bounded Pareto distribution with shape 1. */
  private static int drawSize(SplittableRandom random, int minSize, int maxSize) {
    return (int) (1 / random.nextDouble(1.0 / maxSize, 1.0 / minSize));
  }

  /** Rounds {@code length} down to a multiple of 4. */
  private static byte[] createText(long textSeed, int length) {
    return Base64.getUrlEncoder().encode(RandomBytes.createBytes(textSeed, length / 4 * 3));
  }
}
