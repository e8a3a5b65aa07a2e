package io.pinlog.importer;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.source.StreamKeys;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.importer.verify.VerificationReport;
import io.pinlog.local.postgres.LocalPostgres;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values, keys and table layouts survive both the copy and the feed. */
final class PostgresDataTest extends PostgresTestBase {
  @Test
  void largeEntityIsPublishedInSeveralCommandsThatAnotherImporterResumes() throws Exception {
    cluster.setFeatureLevel(FeatureLevels.THIRD_LEVEL);
    executeSql(
        "INSERT INTO items SELECT -id, 0, repeat('x', 2200000) FROM generate_series(1, 10) id");
    int bucket = Imports.computeBucket(256, Slots.computeSlot(PREFIX + 0));
    AtomicInteger commandCount = new AtomicInteger();
    cluster.commandInterceptor =
        command -> {
          if (command.hasLoadSlice()
              && command.getBucket() == bucket
              && commandCount.incrementAndGet() > 10) {
            throw new PinlogException(ErrorCode.INTERNAL, "Injected failure after the last part");
          }
        };
    editConfiguration("chunkRows: 50", "chunkRows: 50000");
    RunningImporter importer = startImporter();
    await()
        .forever()
        .until(() -> importer.outcome().isDone() || administrator.getStatus().copyPercent() == 100);
    assertThat(importer.outcome()).isCompletedExceptionally();
    assertThat(readTypes("0")).isNotEmpty();

    executeSql("DELETE FROM items WHERE id = -10");
    cluster.commandInterceptor = _ -> {};
    startStreaming();
    assertVerified();
    assertThat(readTypes("0")).hasSize(11).endsWith(Imports.BASELINE_TYPE, Imports.CHANGE_TYPE);
  }

  @Test
  void copyAndFeedEncodeValuesAlikeAndWithoutLoss() throws Exception {
    executeSql(
        """
        CREATE TABLE typed (id bigint, amount numeric, ratio float8, at timestamptz, span interval,
          doc json, tags text[], blob bytea, flag boolean, absent text, empty text, note text,
          doubled bigint GENERATED ALWAYS AS (id / 2) STORED);
        INSERT INTO typed VALUES (-9223372036854775808, 12345678901234567890.1200, 0.1::float8 + 0.2,
          '2026-03-01 12:00:00.123456+05:30', '1 day 2 hours', '{"b": 1.0,  "b": 2}',
          ARRAY['a,b', NULL], '\\x00ff5c', true, NULL, '', E'\\\\N\\t"ü😀"\\r\\n\\b\\f' || chr(11));
        """);
    writeConfiguration(
        "[{name: typed, streamKey: ID}]", "verification: {excludeColumns: {typed: doubled}}");
    assertThat(checkImport().warnings())
        .hasSize(1)
        .anyMatch(text -> text.contains("CREATE INDEX ON public.typed"));
    startStreaming();
    executeSql("UPDATE typed SET flag = true");
    assertVerified();

    JsonNode expected =
        parseJson(
            """
        {"id": -9223372036854775808, "amount": "12345678901234567890.1200",
         "ratio": "0.30000000000000004", "at": "2026-03-01 06:30:00.123456+00",
         "span": "1 day 02:00:00", "doc": "{\\"b\\": 1.0,  \\"b\\": 2}", "tags": "{\\"a,b\\",NULL}",
         "blob": "\\\\x00ff5c", "flag": true, "absent": null, "empty": "",
         "note": "\\\\N\\t\\"ü😀\\"\\r\\n\\b\\f\\u000b"}
        """);
    List<JsonNode> events = readEvents("-9223372036854775808");
    assertThat(events).hasSize(2);
    assertThat(
            List.of(
                events.get(0).at("/tables/typed/0"),
                events.get(1).get("before"),
                events.get(1).get("after")))
        .containsOnly(expected);
  }

  @Test
  void compositeTextAndUuidKeysWithQuotedNamesAreChunkedAndFenced() throws Exception {
    String table = "\"Legacy $$ Data\".\"Claim's ?{d}\"";
    // conda-forge builds PostgreSQL 14 and 15 without ICU.
    boolean hasIcu = queryLong("SELECT count(*) FROM pg_collation WHERE collname = 'en-x-icu'") > 0;
    executeSql(
        """
        CREATE SCHEMA "Legacy $$ Data";
        CREATE TABLE %1$s ("Re""gion $$" text COLLATE "%2$s", "select" uuid, revision int);
        CREATE INDEX ON %1$s ("Re""gion $$" COLLATE "C", "select");
        INSERT INTO %1$s SELECT region, md5(n::text)::uuid, 0
          FROM unnest(ARRAY['a1', 'B1', 'c1', 'a:b', 'a%%3Ab', 'o''\\', '', 'ü', '😀', chr(65377)]) region,
            generate_series(1, 60) n;
        """
            .formatted(table, hasIcu ? "en-x-icu" : "default"));
    writeConfiguration(
        "[{name: '" + table.replace("'", "''") + "', streamKey: ['Re\"gion $$', select]}]", "");
    assertThat(checkImport().warnings()).isEmpty();
    // Every row changes before each chunk is read, so a change in the wrong chunk is lost or
    // doubled.
    try (Connection writer = openSession("SELECT")) {
      updateDuringCopy(
          () -> executeSql(writer, "UPDATE " + table + " SET revision = revision + 1"));
      startStreaming();
    }
    assertThat(verifyImport())
        .extracting(VerificationReport::streamCount, VerificationReport::mismatches)
        .containsExactly(600L, List.of());

    administrator.cutOverBuckets(128, _ -> {});
    String uuid = "c4ca4238-a0b9-2382-0dcc-509a6f75849b";
    for (String region : List.of("a1", "B1", "c1", "a:b", "a%3Ab", "o'\\", "", "ü", "😀")) {
      String key = StreamKeys.formatKey(List.of(region, uuid));
      String update =
          "UPDATE %s SET revision = -1 WHERE \"Re\"\"gion $$\" = '%s' AND \"select\" = '%s'"
              .formatted(table, region.replace("'", "''"), uuid);
      if (Slots.computeSlot(PREFIX + key) < Slots.COUNT / 2) {
        assertSqlState("PL001", () -> executeSql(update));
        appendEvent(key);
      } else {
        executeSql(update);
        assertFails(ErrorCode.NOT_CUT_OVER, key, () -> appendEvent(key));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(n * 100 - 15000)::smallint",
        "(n - 150) * 60000000000000000",
        "md5(n::text)::uuid",
        "(chr(n * 150 + 200) || n)::varchar(40)"
      })
  void keyOfEachTypeIsChunkedAndFenced(String keyExpression) throws Exception {
    executeSql(
        "CREATE TABLE keyed AS SELECT %s AS id, 0 AS revision FROM generate_series(1, 300) n"
            .formatted(keyExpression));
    writeConfiguration("[{name: keyed, streamKey: id}]", "");
    updateDuringCopy(() -> executeSql("UPDATE keyed SET revision = revision + 1"));
    startStreaming();
    administrator.cutOverImport(_ -> {});

    assertThat(verifyImport())
        .extracting(VerificationReport::streamCount, VerificationReport::mismatches)
        .containsExactly(300L, List.of());
    assertSqlState("PL001", () -> executeSql("DELETE FROM keyed"));
  }

  @Test
  void wideRowsShortenTheChunks() throws Exception {
    executeSql(
        "ALTER TABLE claims ALTER note SET STORAGE EXTERNAL; UPDATE claims SET note = repeat('x', 500000)");
    editConfiguration("chunkRows: 50", "chunkRows: 50000");
    Importer.acquireImport(cluster, readConfiguration());
    assertThat(new ImportRegistry(cluster).getDefinition("test").getSource().getChunkCount())
        .isGreaterThan(1);
  }

  @Test
  void unchangedToastValueIsFilledFromTheOldRow() throws Exception {
    executeSql(
        "UPDATE claims SET note = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 1000) n) WHERE id = 1");
    startStreaming();
    executeSql("UPDATE claims SET amount = 5 WHERE id = 1");
    assertVerified();
    assertThat(readField("1", "/after/note").getLast()).hasSize(32_000);
  }

  @Test
  void rowThatChangesItsKeyOrIsDeletedLeavesItsStream() throws Exception {
    startStreaming();
    executeSql("UPDATE items SET claim_id = 2 WHERE id = 1; DELETE FROM items WHERE id = 2");
    assertVerified();
    assertThat(readField("1", "/operation")).containsExactly("", "DELETE");
    assertThat(readField("2", "/operation")).containsExactly("", "INSERT", "DELETE");
    assertThat(readField("1", "/endsTransaction")).containsExactly("", "true");
    assertThat(readField("2", "/endsTransaction")).containsExactly("", "false", "true");
  }

  @Test
  void partitionsMapToTheirRootAndAreFrozen() throws Exception {
    executeSql(
        """
        CREATE TABLE scans (claim_id int, region text) PARTITION BY LIST (region);
        CREATE TABLE scans_eu PARTITION OF scans FOR VALUES IN ('eu');
        CREATE TABLE scans_us (region text, claim_id int);
        CREATE TABLE scans_uk (region text, claim_id int);
        ALTER TABLE scans ATTACH PARTITION scans_us FOR VALUES IN ('us');
        INSERT INTO scans VALUES (1, 'eu');
        """);
    writeConfiguration("[{name: scans, streamKey: claim_id}]", "");
    startStreaming();
    executeSql("UPDATE scans SET region = 'us'");
    for (String statement :
        List.of(
            "ALTER TABLE scans ATTACH PARTITION scans_uk FOR VALUES IN ('uk')",
            "ALTER TABLE scans DETACH PARTITION scans_us",
            "CREATE TABLE scans_jp PARTITION OF scans FOR VALUES IN ('jp')",
            "TRUNCATE scans_us",
            "DROP TABLE scans_us")) {
      assertSqlState("PL002", () -> executeSql(statement));
    }
    administrator.cutOverImport(_ -> {});
    assertVerified();
    assertThat(readField("1", "/table")).containsExactly("", "scans", "scans");
    assertThat(readField("1", "/after/region")).containsExactly("", "", "us");
    assertSqlState("PL001", () -> executeSql("DELETE FROM scans_us"));
  }

  @Test
  void claimLargerThanAnEventIsSplitAcrossBaselines() throws Exception {
    executeSql(
        "INSERT INTO items SELECT id, 1, repeat('x', 100000) FROM generate_series(1001, 1100) id");
    startStreaming();
    assertVerified();
    assertThat(readEvents("1")).hasSizeGreaterThan(2);
    assertThat(administrator.getStatus().copiedRowCount()).isEqualTo(500);
  }

  @Test
  void rowAboveTheLimitStopsTheCopyUntilItIsRepaired() throws Exception {
    executeSql("UPDATE items SET note = repeat('x', 17000000) WHERE id = 7");
    assertFails(ErrorCode.LIMIT_EXCEEDED, "Table items, key 7", startImporter()::awaitExit);
    executeSql("UPDATE items SET note = 'repaired' WHERE id = 7");
    startStreaming();
    assertVerified();
    assertThat(readField("7", "/tables/items/0/note")).containsExactly("repaired");
  }

  @Test
  void invalidKeyStopsTheCopyUntilItIsRepaired() throws Exception {
    executeSql("CREATE TABLE named (id text); INSERT INTO named VALUES (E'a\\n')");
    writeConfiguration("[{name: named, streamKey: id}]", "");
    assertFails(ErrorCode.INVALID_ARGUMENT, "Table named, key a", startImporter()::awaitExit);
    executeSql("UPDATE named SET id = 'a'");
    startStreaming();
    assertVerified();
    assertSqlState("PL002", () -> executeSql("INSERT INTO named VALUES (E'b\\t')"));
    assertSqlState("PL002", () -> executeSql("UPDATE named SET id = NULL"));
  }

  @Test
  void changeAboveTheLimitStopsTheFeedUntilAResynchronization() throws Exception {
    RunningImporter importer = startStreaming();
    executeSql("UPDATE items SET note = repeat('x', 8000000) WHERE id = 7");
    executeSql("UPDATE items SET note = repeat('y', 8000000) WHERE id = 7");
    assertVerified();

    executeSql("UPDATE items SET note = repeat('z', 9000000) WHERE id = 7");
    assertFails(ErrorCode.LIMIT_EXCEEDED, "Table items, key 7, position", importer::awaitExit);

    resynchronizeImport();
    startStreaming();
    assertVerified();
    assertThat(readField("7", "/tables/items/0/note").getLast()).hasSize(9_000_000);
  }

  @Test
  void checkReportsEveryProblemAndChangesNothing() throws Exception {
    assertThat(checkImport().sql())
        .contains(
            "CREATE PUBLICATION pinlog_test",
            "REPLICA IDENTITY FULL",
            "pg_create_logical_replication_slot");
    executeSql(
        """
        CREATE UNLOGGED TABLE scratch (id int); CREATE VIEW summary AS SELECT id FROM claims;
        CREATE TABLE rates (id float8); CREATE TABLE named (id text); CREATE TABLE other (x int);
        INSERT INTO items VALUES (0, NULL, '');
        """);
    writeConfiguration(
        Stream.of(
                "claims",
                "public.claims",
                "missing",
                "scratch",
                "summary",
                "rates",
                "named",
                "other")
            .map(name -> "{name: " + name + ", streamKey: id}")
            .collect(joining(", ", "[", ", {name: items, streamKey: claim_id}]")),
        "");
    assertThat(String.join("\n", checkImport().errors()))
        .contains(
            "hold the same rows",
            "missing does not exist",
            "scratch: expected a logged table",
            "summary: expected an ordinary",
            "found double precision",
            "named: expected the stream key types [INTEGER]",
            "other, streamKey id: expected one of [x]",
            "claim_id: expected a value in every row");
    assertFails(ErrorCode.INVALID_ARGUMENT, "missing does not exist", this::startImporter);
    assertThat(
            queryLong(
                "SELECT (SELECT count(*) FROM pg_replication_slots) + (SELECT count(*) FROM pg_trigger)"))
        .isZero();
  }

  @Test
  void importNeedsNoAccessToSessionStatistics() throws Exception {
    executeSql(
        """
        CREATE ROLE restricted LOGIN REPLICATION; GRANT CREATE ON DATABASE legacy TO restricted;
        ALTER TABLE claims OWNER TO restricted; ALTER TABLE items OWNER TO restricted;
        REVOKE SELECT ON pg_stat_activity FROM PUBLIC
        """);
    editConfiguration("user: " + LocalPostgres.USER, "user: restricted");
    startStreaming();
    executeSql(formatUpdate(1, "changed"));
    administrator.cutOverImport(_ -> {});
    assertThat(readField("1", "/after/note")).containsExactly("", "changed");
  }

  @Test
  void tableOwnerWithReplicationImportsAndOrdinaryWritersAreFenced() throws Exception {
    executeSql(
        """
        CREATE ROLE migrator LOGIN REPLICATION; GRANT CREATE ON DATABASE legacy TO migrator;
        ALTER TABLE claims OWNER TO migrator; ALTER TABLE items OWNER TO migrator;
        CREATE ROLE application; GRANT SELECT, UPDATE ON claims TO application;
        """);
    editConfiguration("user: " + LocalPostgres.USER, "user: migrator");
    assertThat(checkImport().warnings()).singleElement().asString().contains("Only a superuser");
    startStreaming();
    executeSql("SET ROLE application; " + formatUpdate(1, "changed"));
    administrator.cutOverImport(_ -> {});
    assertSqlState("PL001", () -> executeSql("SET ROLE application; " + formatUpdate(1, "late")));
    assertThat(readField("1", "/after/note")).containsExactly("", "changed");
  }

  /** Serializes the copy threads' calls, because concurrent updates of all rows can deadlock. */
  private void updateDuringCopy(Executable update) {
    Object lock = new Object();
    cluster.commandInterceptor =
        command -> {
          if (command.getBucket() == 0 && (command.hasOpenSlice() || command.hasLoadSlice())) {
            synchronized (lock) {
              assertDoesNotThrow(update);
            }
          }
        };
  }
}
