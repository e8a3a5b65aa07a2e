package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.client.ProjectionClient;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Reads all rows of one projection, one read at a time, and compares them with the model. */
final class ProjectionReader {
  private static final int MAX_ROW_COUNT = 1_000;
  private static final String TOTAL_KEY = "all";

  private record Row(long entryCount, long cents, long cardCents) {
    static final Row EMPTY = new Row(0, 0, 0);

    Row addRow(Row other) {
      return new Row(
          entryCount + other.entryCount, cents + other.cents, cardCents + other.cardCents);
    }
  }

  private record Read(long timeMs, ProjectionView view, Map<String, Row> rows) {
    Row getRow(String key) {
      return rows.getOrDefault(key, Row.EMPTY);
    }

    long getWatermark(String accountId) {
      int slot = Slots.computeSlot(accountId);
      return view.getPartitionsList().stream()
          .filter(partition -> Slots.containsSlot(partition.getSlots(), slot))
          .findAny()
          .orElseThrow()
          .getWatermark();
    }

    @Override
    public String toString() {
      return "%s, read at %d ms".formatted(view.getName(), timeMs);
    }
  }

  final String application;
  private final RunContext context;
  private final ProjectionClient projections;
  private final String name;
  private final List<Read> reads = new ArrayList<>();

  ProjectionReader(RunContext context, RequestExecutor executor, String application, String name) {
    this.context = context;
    this.application = application;
    this.name = name;
    projections = new ProjectionClient(executor);
  }

  void sendRandomRequest(RandomGenerator random) {
    try {
      if (random.nextInt(40) == 0) {
        context.environment.writeTrace(() -> "rebuild of " + name);
        await(projections.startRebuild(name));
      } else {
        readRows();
      }
    } catch (PinlogException e) {
      context.checkFailure(name, e.getFailure(), false);
    }
  }

  /** Reads the rows, and describes an account of {@code ledger} that is above its watermark. */
  Optional<String> findLag(Ledger ledger) {
    Read read;
    try {
      read = readRows();
    } catch (PinlogException e) {
      context.checkFailure(name, e.getFailure(), false);
      return Optional.of(
          e.getMessage() + ": " + await(projections.getStatus(name)).getPartitionsList());
    }
    return listAccounts(ledger).stream()
        .filter(
            account ->
                read.getWatermark(account.getId()) < account.steps.getLast().record().getLogIndex())
        .findFirst()
        .map(
            account ->
                "%s is behind %s: %s".formatted(read, account, read.view().getPartitionsList()));
  }

  void checkReads(Ledger ledger) {
    listAccounts(ledger).forEach(this::checkRows);
    for (Read read : reads) {
      context.environment.checkEqual(
          TransferInvariant.ROWS_AGREE_WITH_THE_LOGIC,
          read,
          listAccounts(ledger).stream()
              .map(account -> read.getRow(account.getId()))
              .reduce(Row.EMPTY, Row::addRow),
          read.getRow(TOTAL_KEY));
    }
  }

  private Read readRows() {
    ProjectionView view = await(projections.listRows(name, null, MAX_ROW_COUNT));
    Map<String, Row> rows = new HashMap<>();
    for (ProjectionRow row : view.getRowsList()) {
      JsonNode json = Entry.parseJson(row.getValue());
      rows.put(
          row.getKey(),
          new Row(
              json.required("entryCount").asLong(),
              json.required("cents").asLong(),
              json.required("cardCents").asLong()));
    }
    reads.add(new Read(context.environment.getTimeMillis(), view, rows));
    context.environment.writeTrace(
        () -> name + ": " + view.getPartitionsList().toString().replaceAll("\\s+", " "));
    return reads.getLast();
  }

  private void checkRows(Account account) {
    // The row after each log entry that has a record of the account.
    NavigableMap<Long, Row> rowsByLogIndex = new TreeMap<>(Map.of(0L, Row.EMPTY));
    Row sum = Row.EMPTY;
    for (Account.Step step : account.steps) {
      for (Entry entry : step.listEntries()) {
        sum = sum.addRow(new Row(1, entry.cents(), entry.byCard() ? entry.cents() : 0));
      }
      rowsByLogIndex.put(step.record().getLogIndex(), sum);
    }
    String accountId = account.getId();
    for (int index = 0; index < reads.size(); index++) {
      Read read = reads.get(index);
      Read previous = reads.get(Math.max(0, index - 1));
      Row row = read.getRow(accountId);
      long watermark = read.getWatermark(accountId);
      // Rows of version 1 may come from a projector that has no channels.
      boolean hasChannels = read.view().getPartitions(0).getVersion() > 1;
      Collection<Row> candidates =
          rowsByLogIndex.tailMap(requireNonNull(rowsByLogIndex.floorKey(watermark))).values();
      context.environment.checkCondition(
          TransferInvariant.ROWS_AGREE_WITH_THE_LOGIC,
          candidates.stream()
              .anyMatch(
                  expected ->
                      hasChannels
                          ? expected.equals(row)
                          : expected.entryCount() == row.entryCount()
                              && expected.cents() == row.cents()),
          () ->
              "%s: %s at watermark %d: expected one of %s, found %s"
                  .formatted(
                      read, accountId, watermark, candidates.stream().distinct().toList(), row));
      context.environment.checkCondition(
          TransferInvariant.ROWS_AND_WATERMARKS_ARE_MONOTONIC,
          watermark >= previous.getWatermark(accountId)
              && row.entryCount() >= previous.getRow(accountId).entryCount(),
          () ->
              "%s: %s had %s at watermark %d, and then %s at watermark %d"
                  .formatted(
                      read,
                      accountId,
                      previous.getRow(accountId),
                      previous.getWatermark(accountId),
                      row,
                      watermark));
    }
  }

  private List<Account> listAccounts(Ledger ledger) {
    return ledger.listAccounts().stream()
        .filter(account -> account.getApplication().equals(application))
        .toList();
  }
}
