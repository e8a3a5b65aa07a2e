package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListRowsRequest;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RowSet;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.client.StoreClient;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.worker.ownership.OwnedApplication;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowTablesTest {
  private static final Deployment DEPLOYMENT =
      Deployment.newBuilder().setApplication("freight").setGeneration(1).build();
  private static final OwnedApplication OWNERSHIP =
      new OwnedApplication(1, Slots.ALL, 1, DEPLOYMENT);

  private final PartitionStateMachine machine =
      new PartitionStateMachine(new InMemoryHistoryStore(), Slots.ALL);
  private final StoreClient store = new StoreClient(this::executeRequest);
  private int featureLevel = FeatureLevels.THIRD_LEVEL;
  private final RowTables tables = createTables();
  private Runnable readListener = () -> {};
  private int fragmentReadCount;
  private ProjectionCheckpoint checkpoint = ProjectionCheckpoint.getDefaultInstance();

  @BeforeEach
  void acquireApplication() {
    await(store.installDeployment(1, DEPLOYMENT));
    StoreCommand.Builder command = StoreCommand.newBuilder();
    command
        .getHandoffBuilder()
        .setRequestId("handoff")
        .setApplication("freight")
        .setGeneration(1)
        .setNewOwner("worker");
    await(executeRequest(Request.newBuilder().setStoreCommand(command).build()));
  }

  /** The padding makes the fragments of one key span several pages of the store. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 7})
  void everyPageSizeListsEachKeyOnceWithAllOfItsFragments(int pageSize) {
    featureLevel = FeatureLevels.FOURTH_LEVEL;
    RowSet rows = RowSet.newBuilder().setBuildId(1).setIsDivided(true).build();
    Random random = new Random(pageSize);
    Map<String, Long> expected = new TreeMap<>();
    Map<RowKey, ByteString> fragments = new HashMap<>();
    for (int index = 0; index < 200; index++) {
      RowKey key = new RowKey("k".repeat(random.nextInt(1 + random.nextInt(12))), 4 * index);
      fragments.put(key, ByteString.copyFromUtf8(index + " ".repeat(random.nextInt(80_000))));
      expected.merge(key.key(), (long) index, Long::sum);
      commitRows(rows, Map.of(key, Optional.of(fragments.get(key))));
    }

    Map<String, Long> listed = new TreeMap<>();
    ListRowsRequest.Builder request = ListRowsRequest.newBuilder().setMaxRowCount(pageSize);
    RowTables.RowPage page;
    do {
      page = tables.listRows(rows, request.build(), ByteString.EMPTY, RowTablesTest::addValues);
      assertThat(page.rows()).hasSizeBetween(1, pageSize == 0 ? expected.size() : pageSize);
      page.rows()
          .forEach(
              row -> assertThat(listed.put(row.getKey(), parseValue(row.getValue()))).isNull());
      request.setAfterKey(page.rows().getLast().getKey());
    } while (page.hasMore());
    assertThat(listed).isEqualTo(expected);
    expected.forEach(
        (key, sum) ->
            assertThat(tables.getRow(rows, key, RowTablesTest::addValues).rows())
                .extracting(row -> parseValue(row.getValue()))
                .containsExactly(sum));
    Map<RowKey, ByteString> found = new HashMap<>();
    tables
        .createReader(rows, tables.readCheckpoint())
        .readFragments(fragments.keySet(), found::put);
    assertThat(found).isEqualTo(fragments);
  }

  /**
   * The runner also writes between the store's pages of a scan, and another writer between reads.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void repeatedListingEqualsAScanWhileRowsChange(int seed) {
    featureLevel = FeatureLevels.FOURTH_LEVEL;
    RowSet rows = RowSet.newBuilder().setBuildId(1).setIsDivided(true).build();
    Random random = new Random(seed);
    ListRowsRequest request =
        ListRowsRequest.newBuilder().setAfterKey("a").setMaxRowCount(1 + seed).build();
    int cachedCount = 0;
    for (int round = 0; round < 300; round++) {
      commitRows(random.nextInt(20) == 0 ? createTables() : tables, rows, drawChanges(random));
      fragmentReadCount = 0;
      readListener =
          () -> {
            if (fragmentReadCount++ == 0) {
              commitRows(rows, drawChanges(random));
            }
          };
      RowTables.RowPage page =
          tables.listRows(rows, request, ByteString.EMPTY, RowTablesTest::addValues);
      readListener = () -> {};
      if (fragmentReadCount == 0) {
        cachedCount++;
        assertThat(describePage(page))
            .isEqualTo(
                describePage(
                    createTables()
                        .listRows(rows, request, ByteString.EMPTY, RowTablesTest::addValues)));
      }
    }
    assertThat(cachedCount).isGreaterThan(50);
  }

  /** The last two keys have another order in UTF-16. Sometimes a whole row is deleted. */
  private static Map<RowKey, Optional<ByteString>> drawChanges(Random random) {
    List<String> keys = List.of("a", "b", "c", "d", "\uffff", "\ud83d\ude00");
    Map<RowKey, Optional<ByteString>> changes = new HashMap<>();
    for (int index = 0; index < 20; index++) {
      String value = random.nextInt(1000) + " ".repeat(random.nextInt(20_000));
      changes.put(
          new RowKey(keys.get(random.nextInt(keys.size())), 4 * random.nextInt(50)),
          Optional.of(ByteString.copyFromUtf8(value)).filter(_ -> random.nextInt(5) > 0));
    }
    if (random.nextInt(20) == 0) {
      String key = keys.get(random.nextInt(keys.size()));
      for (int slot = 0; slot < 200; slot += 4) {
        changes.put(new RowKey(key, slot), Optional.empty());
      }
    }
    return changes;
  }

  private static List<Object> describePage(RowTables.RowPage page) {
    return List.of(page.rows(), page.hasMore(), page.checkpoint());
  }

  private RowTables createTables() {
    return new RowTables(store, "worker", OWNERSHIP, "totals", () -> featureLevel);
  }

  @Test
  void levelFourContinuesAndDeletesTheRowsOfLevelThree() {
    RowSet rows = RowSet.newBuilder().setBuildId(1).build();
    commitRows(rows, Map.of(new RowKey("a", 0), Optional.of(ByteString.copyFromUtf8("1"))));
    assertThat(RowTables.listRegisteredNames(store, OWNERSHIP)).containsExactly("totals");
    ProjectionCheckpoint stale = checkpoint;
    featureLevel = FeatureLevels.FOURTH_LEVEL;
    commitRows(rows, Map.of(new RowKey("b", 0), Optional.of(ByteString.copyFromUtf8("2"))));

    assertThatThrownBy(() -> tables.commitRows(stale, stale, rows, Map.of()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    RowTables.DeletionPage page = tables.planDeletion(1);
    assertThat(page.rows()).containsOnlyKeys(new RowKey("a", 0), new RowKey("b", 0));
    commitRows(page.rowSet(), page.rows());
    assertThat(tables.planDeletion(1).rows()).isEmpty();
  }

  private void commitRows(RowSet rows, Map<RowKey, Optional<ByteString>> changes) {
    commitRows(tables, rows, changes);
  }

  private void commitRows(
      RowTables writer, RowSet rows, Map<RowKey, Optional<ByteString>> changes) {
    ProjectionCheckpoint next =
        checkpoint.toBuilder()
            .setFormatVersion(RowTables.FORMAT_VERSION)
            .setEpoch(checkpoint.getEpoch() + 1)
            .build();
    writer.commitRows(checkpoint, next, rows, changes);
    checkpoint = tables.readCheckpoint();
    assertThat(checkpoint).isEqualTo(next);
  }

  private static ByteString addValues(List<ByteString> values) {
    return ByteString.copyFromUtf8(
        Long.toString(values.stream().mapToLong(RowTablesTest::parseValue).sum()));
  }

  private static long parseValue(ByteString value) {
    return Long.parseLong(value.toStringUtf8().strip());
  }

  private CompletableFuture<Response> executeRequest(Request request) {
    Response response;
    if (request.hasStoreCommand()) {
      RequestBatch entry =
          RequestBatch.newBuilder()
              .setFormatVersion(Protocol.FORMAT_VERSION)
              .setFeatureLevel(featureLevel)
              .addRequests(request)
              .build();
      response =
          machine.applyCommand(machine.getAppliedIndex() + 1, entry.toByteArray()).getFirst();
      machine.finishBatch();
    } else {
      response = machine.executeQuery(request);
      if (request.getStoreQuery().getRows().getReadRows().hasRows()) {
        readListener.run();
      }
    }
    return response.hasFailure()
        ? CompletableFuture.failedFuture(new PinlogException(response.getFailure()))
        : CompletableFuture.completedFuture(response);
  }
}
