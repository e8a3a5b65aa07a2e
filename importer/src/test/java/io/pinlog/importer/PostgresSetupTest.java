package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.pinlog.api.v1.ErrorCode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import keeps the source's tables writable, and restores them when it ends. */
final class PostgresSetupTest extends PostgresTestBase {
  private static final String EXCLUDE_GENERATED_COLUMN =
      "verification: {excludeColumns: {claims: tax}}";
  private static final String ADD_GENERATED_COLUMN =
      "ALTER TABLE claims ADD tax int GENERATED ALWAYS AS (amount / 5) ";

  @Test
  void tableWithAStoredGeneratedColumnStaysWritable() throws Exception {
    executeSql(ADD_GENERATED_COLUMN + "STORED, ADD region text");
    writeConfiguration(EXCLUDE_GENERATED_COLUMN);
    startStreaming();
    executeSql(
        "UPDATE claims SET amount = 50, region = 'eu' WHERE id = 1; DELETE FROM claims WHERE id = 2");
    assertVerified();
    assertThat(readEvents("1").getLast().get("after"))
        .isEqualTo(
            parseJson("{\"id\": 1, \"note\": \"initial\", \"amount\": 50, \"region\": \"eu\"}"));
  }

  @Test
  void generatedColumnMustBeNamed() throws Exception {
    executeSql(ADD_GENERATED_COLUMN + "STORED");
    assertRefused("generated column tax");
    writeConfiguration(EXCLUDE_GENERATED_COLUMN);
    startStreaming();

    ImportStatus status = administrator.cutOverImport(_ -> {});

    assertThat(status.verificationPercent()).isEqualTo(100);
    assertThat(status.verified()).isFalse();
  }

  /** The server executes a message only once it has arrived, so it holds no lock meanwhile. */
  @Test
  void installationIsOneMessageFromItsLockToItsCommit() throws Exception {
    executeSql(
        """
        CREATE TABLE ddl_messages (query text, message_level text);
        CREATE FUNCTION record_message() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO public.ddl_messages VALUES (current_query(), current_setting('client_min_messages'));
        END $$;
        CREATE EVENT TRIGGER record_message ON ddl_command_end EXECUTE FUNCTION record_message()
        """);
    Importer.acquireImport(cluster, readConfiguration());
    assertThat(queryLong("SELECT count(DISTINCT query) FROM ddl_messages")).isEqualTo(1);
    assertThat(
            queryLong(
                "SELECT count(*) FROM ddl_messages WHERE query LIKE 'BEGIN;%ACCESS EXCLUSIVE%COMMIT;%' AND message_level = 'warning'"))
        .isPositive();
  }

  @Test
  void unpublishedGeneratedColumnIsRefused() throws Exception {
    assumeTrue(queryLong("SHOW server_version_num") >= 180000);
    writeConfiguration(EXCLUDE_GENERATED_COLUMN);
    executeSql(ADD_GENERATED_COLUMN + "VIRTUAL");
    assertRefused("virtual generated column");
    executeSql(
        "ALTER TABLE claims DROP tax; "
            + ADD_GENERATED_COLUMN
            + "STORED; CREATE PUBLICATION reports FOR TABLE claims");
    assertRefused("publication reports omits generated columns");
    executeSql("ALTER PUBLICATION reports SET (publish_generated_columns = stored)");
    assertThat(checkImport().errors()).isEmpty();
  }

  @Test
  void publicationWithAColumnListIsRefusedBeforeAndDuringTheImport() throws Exception {
    assumeTrue(queryLong("SHOW server_version_num") >= 150000);
    executeSql("CREATE PUBLICATION reports FOR TABLE claims (id, note)");
    assertRefused("publication reports has a column list");

    executeSql("ALTER PUBLICATION reports SET (publish = 'insert')");
    Importer.acquireImport(cluster, readConfiguration());
    assertSqlState("PL002", () -> executeSql("ALTER PUBLICATION reports SET (publish = 'update')"));
    assertSqlState("PL002", () -> executeSql("CREATE PUBLICATION other FOR TABLE items (id)"));
    executeSql("CREATE PUBLICATION other FOR TABLE claims; " + formatUpdate(1, "accepted"));
  }

  @Test
  void publicationThatWouldSendTheFenceTablesToSubscribersNeedsASetting() throws Exception {
    executeSql("CREATE PUBLICATION replica FOR ALL TABLES");
    assertRefused("Publication replica is FOR ALL TABLES");
    editConfiguration("type: postgres", "type: postgres, allowAllTablesPublication: true");
    startImporter();
    administrator.cutOverImport(_ -> {});
  }

  @Test
  void foreignKeyThatClearsTheStreamKeyIsRefused() throws Exception {
    executeSql("ALTER TABLE items ADD FOREIGN KEY (claim_id) REFERENCES claims ON DELETE SET NULL");
    assertRefused("SET NULL");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endOfTheImportRestoresEachReplicaIdentity(boolean abandons) throws Exception {
    executeSql(
        """
        CREATE UNIQUE INDEX "Item's $$ key" ON items (id);
        ALTER TABLE items REPLICA IDENTITY USING INDEX "Item's $$ key";
        CREATE TABLE scans (id int) PARTITION BY LIST (id);
        CREATE TABLE scans_1 PARTITION OF scans FOR VALUES IN (1);
        CREATE TABLE scans_2 PARTITION OF scans FOR VALUES IN (2);
        ALTER TABLE scans_1 REPLICA IDENTITY FULL;
        ALTER TABLE scans_2 REPLICA IDENTITY NOTHING;
        """);
    editConfiguration("tables: [", "tables: [{name: scans, streamKey: id}, ");
    Importer.acquireImport(cluster, readConfiguration());
    resynchronizeImport();
    startStreaming();
    assertThat(readIdentities("claims", "items", "scans", "scans_1", "scans_2")).isEqualTo("fffff");
    if (abandons) {
      administrator.abandonImport();
    } else {
      administrator.cutOverImport(_ -> {});
    }
    assertThat(readIdentities("claims", "items", "scans", "scans_1", "scans_2")).isEqualTo("didfn");
    assertThat(queryLong("SELECT count(*) FROM pg_index WHERE indisreplident AND NOT indisprimary"))
        .isOne();
  }

  @Test
  void longQueryDelaysTheRestorationButNotTheCompletion() throws Exception {
    RunningImporter importer = startStreaming();
    Connection reader = openSession("BEGIN; SELECT FROM claims");
    administrator.cutOverImport(_ -> {});
    importer.stopImporter();
    assertThat(readIdentities("claims")).isEqualTo("f");
    executeSql(reader, "COMMIT");
    startImporter().awaitExit();
    assertThat(readIdentities("claims", "items")).isEqualTo("dd");
  }

  @Test
  void identityStaysFullIfANewPublicationNeedsIt() throws Exception {
    executeSql("ALTER TABLE items DROP CONSTRAINT items_pkey");
    Importer.acquireImport(cluster, readConfiguration());
    executeSql("CREATE PUBLICATION reports FOR TABLE claims, items");
    new ImportAdministrator(cluster, "test").abandonImport();
    assertThat(readIdentities("claims", "items")).isEqualTo("df");
    executeSql("DELETE FROM items");
  }

  @Test
  void lastOfTwoImportsRestoresTheIdentity() throws Exception {
    Importer.acquireImport(cluster, readConfiguration());
    removeDdlGuard();
    editConfiguration("name: test", "name: second");
    editConfiguration(PREFIX, "claim/second:");
    Importer.acquireImport(cluster, readConfiguration());
    new ImportAdministrator(cluster, "test").abandonImport();
    assertThat(readIdentities("claims")).isEqualTo("f");
    new ImportAdministrator(cluster, "second").abandonImport();
    assertThat(readIdentities("claims")).isEqualTo("d");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COLLATE case_insensitive", "REFERENCES codes"})
  void caseInsensitiveStreamKeyIsRefused(String constraint) throws Exception {
    assumeTrue(
        constraint.startsWith("COLLATE") || queryLong("SHOW server_version_num") < 180000,
        "Version 18 refuses a foreign key with another collation");
    executeSql(
        """
        CREATE COLLATION case_insensitive (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE codes (code text COLLATE case_insensitive PRIMARY KEY);
        CREATE TABLE scans (code text NOT NULL %s)
        """
            .formatted(constraint));
    writeConfiguration("[{name: scans, streamKey: code}]", "");
    assertRefused("expected a deterministic collation");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE", "UPDATE"})
  void foreignKeyThatResetsTheStreamKeyNeedsADefault(String operation) throws Exception {
    executeSql(
        "ALTER TABLE items ADD FOREIGN KEY (claim_id) REFERENCES claims ON %s SET DEFAULT"
            .formatted(operation));
    assertFails(ErrorCode.INVALID_ARGUMENT, "SET DEFAULT", this::startImporter);
    executeSql("ALTER TABLE items ALTER claim_id SET DEFAULT 1");
    assertThat(checkImport().errors()).isEmpty();
  }

  @Test
  void nullKeyThatCommitsDuringTheInstallationIsRefused() throws Exception {
    Connection writer = openSession("BEGIN; INSERT INTO items VALUES (0, NULL, 'late')");
    FutureTask<RunningImporter> start = new FutureTask<>(this::startImporter);
    Thread.ofPlatform().start(start);
    awaitCondition("EXISTS (SELECT FROM pg_locks WHERE NOT granted)");
    executeSql(writer, "COMMIT");
    assertThatThrownBy(start::get).hasMessageContaining("found NULL");

    executeSql("UPDATE items SET claim_id = 1 WHERE id = 0");
    startStreaming();
    assertVerified();
    assertThat(readEvents("1").getFirst().at("/tables/items")).hasSize(2);
  }

  @Test
  void slotOfAnotherDatabaseIsRefusedBeforeTheInstallation() throws Exception {
    try (Connection other = server.openConnection()) {
      executeSql(other, "SELECT pg_create_logical_replication_slot('pinlog_test', 'pgoutput')");
      try {
        assertRefused("Replication slot pinlog_test belongs to another database");
      } finally {
        executeSql(other, "SELECT pg_drop_replication_slot('pinlog_test')");
      }
    }
    assertThat(queryLong("SELECT count(to_regnamespace('pinlog_test'))")).isZero();
  }

  private void assertRefused(String messagePart) throws SQLException {
    assertFails(ErrorCode.INVALID_ARGUMENT, messagePart, this::startImporter);
    executeSql(formatUpdate(1, "accepted") + " DELETE FROM claims WHERE id = 2");
  }

  /** Returns the letters of pg_class.relreplident. */
  private String readIdentities(String... tables) throws SQLException {
    StringBuilder identities = new StringBuilder();
    for (String table : tables) {
      identities.append(
          (char)
              queryLong("SELECT relreplident::int FROM pg_class WHERE relname = '" + table + "'"));
    }
    return identities.toString();
  }
}
