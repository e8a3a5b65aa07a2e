package io.pinlog.benchmarks.backup;

import static io.pinlog.client.Futures.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.SetMultimap;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.load.Acknowledgement;
import io.pinlog.local.load.ClusterAudit;
import io.pinlog.local.load.StoreHistoryReader;
import io.pinlog.local.load.Violations;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a promoted standby against what the primary acknowledged, and against the promotion's
 * report. It then resends every signal, as clients would, and checks each credit and effect.
 */
final class PromotionAudit {
  private static final int RESEND_BATCH_COUNT = 2_000;
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(3);
  private static final Pattern NUMBER = Pattern.compile("\"number\":(\\d+)");

  private final ScenarioRun run;
  private final PinlogClient standby;
  private final PaymentWorkload workload;
  private final JsonNode report;

  /** The payments whose effects the cut has decided. */
  private final Set<Long> decidedNumbers = new HashSet<>();

  PromotionAudit(ScenarioRun run, PinlogClient standby, PaymentWorkload workload, JsonNode report) {
    this.run = run;
    this.standby = standby;
    this.workload = workload;
    this.report = report;
  }

  /** Returns the count of the primary's acknowledgements. */
  long auditStandby() throws IOException {
    Map<Long, Acknowledgement> restored = readCut();
    checkLosses(restored);
    resendOrders(restored);
    checkHistories();
    checkEffects();
    ClusterAudit.replayAllStreams(standby, run.violations());
    return workload.outcomes.values().stream()
        .filter(outcome -> outcome.acknowledgement() != null)
        .count();
  }

  /** Returns the orders up to the reported log indexes. */
  private Map<Long, Acknowledgement> readCut() {
    NavigableMap<Integer, Long> logIndexesBySlot = new TreeMap<>();
    report
        .get("partitions")
        .forEach(
            partition ->
                logIndexesBySlot.put(
                    partition.get("startSlot").asInt(), partition.get("logIndex").asLong()));
    Map<Long, Acknowledgement> orders = new HashMap<>();
    scanRecords(
        (streamId, record) -> {
          if (record.getLogIndex()
              > logIndexesBySlot.floorEntry(Slots.computeSlot(streamId)).getValue()) {
            return;
          }
          switch (record.getPayload().getType()) {
            case "Order" ->
                orders.put(
                    parseNumber(record),
                    new Acknowledgement(
                        record.getPosition(), record.getEpoch(), record.getDigest()));
            case "Due" -> decidedNumbers.add(parseNumber(record));
            default -> {}
          }
        });
    return orders;
  }

  private void checkLosses(Map<Long, Acknowledgement> restored) {
    long lostCount = 0;
    long lastLossTimeMs = report.get("cutTimeMs").asLong();
    for (Map.Entry<Long, PaymentWorkload.Outcome> entry : workload.outcomes.entrySet()) {
      PaymentWorkload.Outcome outcome = entry.getValue();
      Acknowledgement found = restored.get(entry.getKey());
      if (outcome.acknowledgement() == null || outcome.acknowledgement().equals(found)) {
        continue;
      }
      lostCount++;
      lastLossTimeMs = Math.max(lastLossTimeMs, outcome.timeMs());
      if (found != null
          || report.get("complete").asBoolean()
          || outcome.timeMs() < report.get("cutTimeMs").asLong()) {
        addViolation(Violations.Kind.LOST, entry.getKey(), outcome, found);
      }
    }
    run.putResult("lostCount", lostCount);
    run.putResult("lostSeconds", (lastLossTimeMs - report.get("cutTimeMs").asLong()) / 1000.0);
  }

  /** An order that the cut has must get its first answer. */
  private void resendOrders(Map<Long, Acknowledgement> restored) {
    WorkflowClient workflows = new WorkflowClient(standby);
    for (List<Map.Entry<Long, PaymentWorkload.Outcome>> batch :
        Iterables.partition(new TreeMap<>(workload.outcomes).entrySet(), RESEND_BATCH_COUNT)) {
      Map<Long, CompletableFuture<Acknowledgement>> answers = new HashMap<>();
      for (Map.Entry<Long, PaymentWorkload.Outcome> entry : batch) {
        long number = entry.getKey();
        answers.put(
            number,
            workload.sendOrder(
                workflows, entry.getValue().streamIndex(), number, workload.createPayload(number)));
      }
      answers.forEach(
          (number, answer) -> {
            Acknowledgement found = await(answer);
            if (!restored.getOrDefault(number, found).equals(found)) {
              addViolation(Violations.Kind.DUPLICATED, number, restored.get(number), found);
            }
          });
    }
  }

  /** A cut that is inconsistent between workflows would lose or repeat a credit. */
  private void checkHistories() {
    Multiset<String> expected = HashMultiset.create();
    for (long number : workload.outcomes.keySet()) {
      expected.add("Order " + number);
      if (number % PaymentWorkload.PAYMENT_INTERVAL == 0) {
        expected.addAll(
            List.of("Due " + number, "Credit " + number, "Paid " + number, "Paid " + number));
        expected.add("SignalDelivered -1");
      }
    }
    Multiset<String> found = HashMultiset.create();
    Polling.waitUntil(
        () -> {
          found.clear();
          scanRecords(
              (_, record) -> found.add(record.getPayload().getType() + " " + parseNumber(record)));
          return found.size() >= expected.size();
        },
        DRAIN_TIMEOUT,
        Duration.ofSeconds(1));
    Multisets.difference(expected, found)
        .forEach(event -> run.violations().addViolation(Violations.Kind.LOST, event));
    Multisets.difference(found, expected)
        .forEach(event -> run.violations().addViolation(Violations.Kind.DUPLICATED, event));
  }

  private void checkEffects() throws IOException {
    SetMultimap<List<String>, String> keysByEffect = HashMultimap.create();
    for (String line : Files.readAllLines(workload.effectLog)) {
      List<String> fields = Splitter.on(' ').splitToList(line);
      keysByEffect.put(fields.subList(0, 2), fields.get(2));
    }
    long newKeyCount = 0;
    for (List<String> effect : keysByEffect.keySet()) {
      long number = Long.parseLong(effect.getFirst());
      if (keysByEffect.get(effect).size() == 1) {
        continue;
      }
      newKeyCount++;
      if (effect.getLast().equals("keyed")
          || decidedNumbers.contains(number)
          || report.get("complete").asBoolean()) {
        addViolation(
            Violations.Kind.DUPLICATED, number, "one key for " + effect, keysByEffect.get(effect));
      }
    }
    run.putResult("effectCount", keysByEffect.keySet().size());
    run.putResult("lostEffectsUnderNewKeyCount", newKeyCount);
  }

  private void scanRecords(BiConsumer<String, StreamRecord> visitor) {
    StoreHistoryReader reader = new StoreHistoryReader(standby);
    try (ExecutorService threads = Executors.newFixedThreadPool(32)) {
      IntStream.range(0, workload.getStreamCount())
          .mapToObj(workload::getStreamId)
          .map(
              streamId ->
                  CompletableFuture.runAsync(
                      () ->
                          reader
                              .readHistory(streamId)
                              .forEachRemaining(record -> visitRecord(visitor, streamId, record)),
                      threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private synchronized void visitRecord(
      BiConsumer<String, StreamRecord> visitor, String streamId, StreamRecord record) {
    visitor.accept(streamId, record);
  }

  private static long parseNumber(StreamRecord record) {
    Matcher number = NUMBER.matcher(record.getPayload().getData().toStringUtf8());
    return number.find() ? Long.parseLong(number.group(1)) : -1;
  }

  private void addViolation(
      Violations.Kind kind, long number, @Nullable Object expected, @Nullable Object found) {
    run.violations()
        .addViolation(kind, "Order %s: expected %s, found %s".formatted(number, expected, found));
  }
}
