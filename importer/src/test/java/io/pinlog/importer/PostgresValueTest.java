package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.connector.changelog.MarkerSql;
import io.pinlog.importer.source.RowSet;
import io.pinlog.importer.state.ImportRegistry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Settings and DDL that the feed does not show never leave a wrong value in a stream. */
final class PostgresValueTest extends PostgresTestBase {
  private static final String TYPES_SQL =
      """
      CREATE TYPE status AS ENUM ('open'); CREATE TYPE grade AS ENUM ('low');
      CREATE TYPE unrelated AS ENUM ('first'); CREATE DOMAIN grades AS grade[];
      CREATE TYPE review AS (score int, history grades);
      CREATE TEXT SEARCH CONFIGURATION freight (COPY = english);
      ALTER TABLE claims ADD status status, ADD review review, ADD language regconfig, ADD fee int;
      UPDATE claims SET status = 'open', review = '(1,{low})', language = 'freight';
      CREATE TABLE scans (id int) PARTITION BY LIST (id);
      CREATE TABLE scans_1 PARTITION OF scans DEFAULT;
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ALTER TYPE status RENAME VALUE 'open' TO 'new' | Value 'open' of enum public.status
          ALTER TYPE grade RENAME VALUE 'low' TO 'x'; ALTER TYPE grade RENAME VALUE 'x' TO 'low' | enum public.grade
          ALTER TYPE review DROP ATTRIBUTE score | Composite type public.review
          ALTER TEXT SEARCH CONFIGURATION freight RENAME TO cargo | configuration public.freight
          ALTER TABLE claims DROP amount, ADD amount int | Column amount of table public.claims
          ALTER TABLE claims RENAME fee TO x; ALTER TABLE claims RENAME amount TO fee; ALTER TABLE claims RENAME x TO amount | Column amount
          ALTER TABLE scans DETACH PARTITION scans_1; INSERT INTO scans_1 VALUES (1); ALTER TABLE scans ATTACH PARTITION scans_1 DEFAULT | scans_1
          ALTER TABLE scans_1 SET UNLOGGED | scans_1
          CREATE TABLE old_claims () INHERITS (claims) | partition public.claims
          """)
  void unguardedDdlThatChangesValuesStopsTheImport(String sql, String messagePart)
      throws Exception {
    executeSql(TYPES_SQL);
    editConfiguration("tables: [", "tables: [{name: scans, streamKey: id}, ");
    Importer.acquireImport(cluster, readConfiguration());
    removeDdlGuard();
    executeSql(sql);
    startImporter();
    assertFails(ErrorCode.IMPORT_GAP, messagePart, () -> administrator.cutOverImport(_ -> {}));
  }

  @Test
  void enumValueMayBeAddedButNotRenamed() throws Exception {
    executeSql(TYPES_SQL);
    RunningImporter importer = startStreaming();
    executeSql("CREATE ROLE type_owner; ALTER TYPE status OWNER TO type_owner");
    executeSql("SET ROLE type_owner; ALTER TYPE status ADD VALUE 'filed' BEFORE 'open'");
    executeSql("ALTER TYPE unrelated RENAME VALUE 'first' TO 'second'");
    executeSql("VACUUM (FULL, FREEZE) pg_enum");
    executeSql("UPDATE claims SET status = 'filed' WHERE id = 1");
    String rename = "ALTER TYPE status RENAME VALUE 'filed' TO 'new'";
    assertSqlState("PL002", () -> executeSql(rename));
    assertSqlState("PL002", () -> executeSql("ALTER TYPE review ADD ATTRIBUTE note text"));
    assertVerified();
    assertThat(readField("1", "/after/status")).containsExactly("", "filed");
    assertThat(readField("1", "/after/language")).containsExactly("", "public.freight");

    removeDdlGuard();
    executeSql(rename);
    assertFails(ErrorCode.IMPORT_GAP, "Value 'filed'", importer::awaitExit);
    resynchronizeImport();
    startStreaming();
    assertThat(readField("1", "/tables/claims/0/status")).endsWith("new");
  }

  @Test
  void moneyKeepsTheUnitOfTheDatabase() throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/share/i18n/locales/ja_JP")), "Needs the locales package");
    server.compileLocale("ja_JP");
    server.crashServer();
    server.startServer();
    executeSql("ALTER DATABASE legacy SET lc_monetary = 'ja_JP.UTF-8'");
    executeSql("ALTER TABLE claims ADD payout money; UPDATE claims SET payout = 125000");
    RunningImporter importer = startStreaming();
    executeSql("UPDATE claims SET payout = 7 WHERE id = 1");
    assertVerified();
    assertThat(readField("1", "/tables/claims/0/payout")).startsWith("￥125,000");
    assertThat(readField("1", "/after/payout")).endsWith("￥7");

    // Release 0.1.0 stores no format, and has copied these values with two fractional digits.
    importer.stopImporter();
    ImportRegistry registry = new ImportRegistry(cluster);
    ImportDefinition definition = registry.getDefinition("test");
    registry.replaceDefinition(
        definition,
        definition.toBuilder()
            .setSource(definition.getSource().toBuilder().clearMoneyFormat())
            .build(),
        _ -> {});
    assertFails(ErrorCode.IMPORT_GAP, "2 fractional digits", startImporter()::awaitExit);
  }

  @Test
  void valuesWithoutOneTextFormAreRefused() throws Exception {
    executeSql(
        """
        ALTER TABLE claims ADD payouts money[], ADD origin regclass;
        CREATE ROLE billing; ALTER ROLE billing IN DATABASE legacy SET lc_monetary = 'POSIX';
        """);
    assertThat(checkImport().errors())
        .hasSize(2)
        .anyMatch(text -> text.contains("column origin: a regclass value"))
        .anyMatch(text -> text.contains("column payouts: the unit of money is ambiguous"));
    executeSql(
        "ALTER ROLE CURRENT_USER IN DATABASE legacy SET lc_monetary = 'C'; ALTER TABLE claims ALTER origin TYPE text");
    assertThat(checkImport().errors()).isEmpty();
  }

  @Test
  void beforeImageHasTheDefaultOfAnAddedColumn() throws Exception {
    executeSql("ALTER TABLE claims ADD fee int NOT NULL DEFAULT 5");
    long version = queryLong("SHOW server_version_num");
    if ((version >= 150000 && version < 150006) || (version >= 160000 && version < 160002)) {
      assertFails(ErrorCode.INVALID_ARGUMENT, "VACUUM FULL", this::startImporter);
      executeSql("VACUUM FULL claims");
    }
    startStreaming();
    executeSql(formatUpdate(1, "changed"));
    assertVerified();
    assertThat(readField("1", "/before/fee")).containsExactly("", "5");
  }

  @Test
  void markerNamesItsCutover() throws Exception {
    assertThat(computeMarker("[{name: claims, streamKey: id}]").path("cutoverId").asText())
        .isEqualTo("cutover's ID");
  }

  @Test
  void markerCountsTheValuesOfEveryColumn() throws Exception {
    executeSql(
        "CREATE TABLE visits (id int PRIMARY KEY, due date DEFAULT now(), duration interval); INSERT INTO visits VALUES (1, NULL, '1 h'), (2, 'epoch', '2 h')");
    assertThat(computeMarker("[{name: visits, streamKey: id}]").at("/tables/visits/values"))
        .isEqualTo(parseJson("{\"id\":\"2\",\"due\":\"1\",\"duration\":\"2\"}"));
  }

  @Test
  void markerNamesAKeyWithTwoSpellingsThatTheSourceTreatsAsEqual() throws Exception {
    executeSql(
        """
        CREATE COLLATION case_insensitive (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE codes (code text COLLATE case_insensitive PRIMARY KEY);
        CREATE TABLE scans (code varchar(9) COLLATE "C");
        INSERT INTO codes VALUES ('ABC'), ('def');
        INSERT INTO scans VALUES ('ABC'), ('def'), ('def')
        """);
    String scans = "{name: scans, streamKey: code}";
    String bothTables = "[" + scans + ", {name: codes, streamKey: Code}]";
    assertThat(computeMarker(bothTables).get("ambiguousKey").isNull()).isTrue();

    executeSql("INSERT INTO scans VALUES ('abc')");

    assertThat(computeMarker(bothTables).get("ambiguousKey").asText()).isEqualTo("ABC");
    assertThat(computeMarker("[" + scans + "]").get("ambiguousKey").isNull()).isTrue();
  }

  @Test
  void markerNamesAnAmbiguousKeyOfTypeCitext() throws Exception {
    assumeTrue(queryLong("SELECT count(*) FROM pg_available_extensions WHERE name = 'citext'") > 0);
    executeSql(
        "CREATE EXTENSION citext; CREATE TABLE scans (code citext); INSERT INTO scans VALUES ('abc'), ('ABC')");
    assertThat(computeMarker("[{name: scans, streamKey: code}]").get("ambiguousKey").asText())
        .isEqualTo("ABC");

    executeSql(
        """
        CREATE DOMAIN short_name AS citext CHECK (length(VALUE) < 4);
        CREATE DOMAIN user_name AS short_name;
        CREATE TABLE users (name user_name);
        CREATE TABLE logins (name text);
        INSERT INTO users VALUES ('abc');
        INSERT INTO logins VALUES ('abc'), ('outside the domain')
        """);
    String tables = "[{name: users, streamKey: name}, {name: logins, streamKey: name}]";
    assertThat(computeMarker(tables).get("ambiguousKey").isNull()).isTrue();
    executeSql("INSERT INTO users VALUES ('ABC')");
    assertThat(computeMarker(tables).get("ambiguousKey").asText()).isEqualTo("ABC");
  }

  @Test
  void markerComparesEachKeyColumnUnderItsOwnCollation() throws Exception {
    executeSql(
        """
        CREATE COLLATION "Tenant Collation" (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE scans (tenant text COLLATE "Tenant Collation", code text, page int);
        INSERT INTO scans VALUES ('acme', 'aB', 1), ('acme', 'Ab', 1), ('ACME', 'aB', 2)
        """);
    String tables = "[{name: scans, streamKey: [tenant, code, page]}]";
    assertThat(computeMarker(tables).get("ambiguousKey").isNull()).isTrue();

    executeSql("INSERT INTO scans VALUES ('ACME', 'aB', 1)");

    assertThat(computeMarker(tables).get("ambiguousKey").asText()).isEqualTo("ACME:aB:1");
  }

  @Test
  void markerCountsTheValuesThatAreOutOfRange() throws Exception {
    executeSql(
        """
        CREATE TABLE visits (id int PRIMARY KEY, due date, distance float8, paid timestamp);
        INSERT INTO visits VALUES
          (1, 'infinity', 1.8e12, '2020-01-01'), (2, '2020-01-01', 'NaN', NULL), (3, NULL, 0, NULL)
        """);
    assertThat(computeMarker("[{name: visits, streamKey: id}]").at("/tables/visits/outOfRange"))
        .isEqualTo(parseJson("{\"due\":\"1\",\"distance\":\"2\",\"paid\":\"0\"}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "payee_id int PRIMARY KEY, claim_id int | claim_id | 1",
        "id numeric PRIMARY KEY, claim_id int | claim_id | 1",
        "number int, claim_id int, PRIMARY KEY (claim_id, number) | claim_id | 1",
        "number int, claim_id int | claim_id | 1",
        "number int, claim_id int | number | 0",
        "id int PRIMARY KEY, claim_id int | claim_id | 0",
        "id int, claim_id int | claim_id | 0",
        "number int PRIMARY KEY, id int | id | 1",
        "number int, claim_id int, PRIMARY KEY (claim_id, number) | [Claim_Id, number] | 0"
      })
  void markerCountsTheRowsThatItsChecksumsDoNotDistinguish(
      String columns, String streamKey, int expectedCount) throws Exception {
    executeSql(
        "CREATE TABLE payees (%s); INSERT INTO payees VALUES (1, 1), (2, 1), (3, 2)"
            .formatted(columns));
    JsonNode marker = computeMarker("[{name: payees, streamKey: " + streamKey + "}]");
    assertThat(marker.at("/tables/payees/duplicateRowIds").asInt(-1)).isEqualTo(expectedCount);
  }

  @Test
  void markerComparesAKeyUnderTheCollationOfTheColumnThatItReferences() throws Exception {
    assumeTrue(queryLong("SHOW server_version_num") < 180000, "18 refuses such a foreign key");
    executeSql(
        """
        CREATE COLLATION case_insensitive (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE codes (region text, code text COLLATE case_insensitive, PRIMARY KEY (region, code));
        CREATE TABLE scans (code text, region text, FOREIGN KEY (region, code) REFERENCES codes);
        INSERT INTO codes VALUES ('eu', 'abc'), ('EU', 'abc');
        INSERT INTO scans VALUES ('abc', 'eu'), ('ABC', 'EU')
        """);
    assertThat(computeMarker("[{name: scans, streamKey: region}]").get("ambiguousKey").isNull())
        .isTrue();
    assertThat(computeMarker("[{name: scans, streamKey: code}]").get("ambiguousKey").asText())
        .isEqualTo("ABC");
  }

  @ParameterizedTest
  @CsvSource({
    "char(3), char(5), true",
    "char(3), varchar(5), true",
    "bpchar, bpchar, true",
    "char(5), char(5), false",
    "text, varchar(5), false"
  })
  void markerNamesAKeyWhoseSpellingsDifferInPadding(
      String parentType, String childType, boolean isAmbiguous) throws Exception {
    executeSql(
        "CREATE TABLE codes AS SELECT 'abc'::%s AS code; CREATE TABLE scans AS SELECT 'abc '::%s AS code"
            .formatted(parentType, childType));
    JsonNode marker =
        computeMarker("[{name: codes, streamKey: code}, {name: scans, streamKey: code}]");
    assertThat(marker.get("ambiguousKey").textValue()).isEqualTo(isAmbiguous ? "abc" : null);
  }

  @Test
  void markerFollowsAChainOfForeignKeys() throws Exception {
    executeSql(
        """
        CREATE TABLE codes (code char(3) PRIMARY KEY REFERENCES codes);
        CREATE TABLE labels (code varchar(5) PRIMARY KEY REFERENCES codes);
        CREATE TABLE scans (code varchar(5) REFERENCES labels);
        INSERT INTO codes VALUES ('abc');
        INSERT INTO labels VALUES ('abc'), ('abc ');
        INSERT INTO scans TABLE labels
        """);
    assertThat(computeMarker("[{name: scans, streamKey: code}]").get("ambiguousKey").asText())
        .isEqualTo("abc");
  }

  @Test
  void markerKeepsTheLocksOfItsTransaction() throws Exception {
    computeMarker(
        openSession("BEGIN; LOCK TABLE claims IN EXCLUSIVE MODE; SELECT"),
        generateMarkerSql("[{name: claims, streamKey: id}]"));
    assertSqlState("55P03", () -> executeSql("BEGIN; LOCK claims IN ROW EXCLUSIVE MODE NOWAIT"));
  }

  @Test
  void autocommittedMarkerStatementsLeaveTheSessionReadOnly() throws Exception {
    Connection session = openSession("SET default_transaction_read_only = on");
    // As in psql, each top-level statement is a transaction.
    Matcher statements =
        Pattern.compile("(?s)(?:(\\$\\w*\\$).*?\\1|[^;$]++)+;")
            .matcher(generateMarkerSql("[{name: claims, streamKey: id}]"));
    while (statements.find()) {
      executeSql(session, statements.group());
    }
    executeSql(session, "SELECT pg_temp.pinlog_find_ambiguous_key('{}')");
    assertSqlState("25006", () -> executeSql(session, "DELETE FROM claims"));
  }

  @Test
  void markerIsComputedInAReadOnlyDatabase() throws Exception {
    executeSql("ALTER DATABASE legacy SET default_transaction_read_only = on");
    assertThat(computeMarker("[{name: claims, streamKey: id}]").at("/tables/claims/rows").asInt())
        .isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({
    "float8, double, 1e-9",
    "float8, double, -1.7e300",
    "float4, real, -0.25",
    "float8, double, -0"
  })
  void markerHasTheBitsOfAFloatingPointColumn(String type, String encoding, double value)
      throws Exception {
    executeSql(
        "CREATE TABLE visits AS SELECT 1 AS id, '%s'::%s AS distance".formatted(value, type));
    long bits = (long) Math.signum(value) * Double.doubleToLongBits(Math.abs(value));
    assertThat(
            computeMarker("[{name: visits, streamKey: id}]")
                .at("/tables/visits/floatChecksums/distance:" + encoding)
                .asLong())
        .isEqualTo(RowSet.computeFingerprint("1|1|" + bits) >>> 4);
  }

  @Test
  void markerResolvesTableNamesAsTheImporterDoes() throws Exception {
    executeSql(
        """
        CREATE SCHEMA sales; CREATE SCHEMA archive;
        CREATE TABLE sales."Visits" AS SELECT generate_series(1, 1) AS id;
        CREATE TABLE sales.orders AS SELECT generate_series(1, 2) AS id;
        CREATE TABLE archive.orders AS SELECT generate_series(1, 3) AS id;
        CREATE TABLE "Claims" AS SELECT generate_series(1, 4) AS id;
        CREATE TABLE archive.items AS SELECT generate_series(1, 5) AS id
        """);
    JsonNode tables =
        computeMarker(
                """
                [{name: visits, streamKey: id}, {name: orders, streamKey: id},
                 {name: legacy.Archive.orders, streamKey: id}, {name: Claims, streamKey: id},
                 {name: claims, streamKey: id}, {name: items, streamKey: id}]
                """)
            .get("tables");
    assertThat(Stream.of("visits", "orders", "legacy.Archive.orders", "Claims", "claims", "items"))
        .extracting(name -> tables.get(name).get("rows").asInt())
        .containsExactly(1, 2, 3, 4, 200, 200);
    assertSqlState("42P09", () -> computeMarker("[{name: orders, streamKey: id}]"));
    assertSqlState("42P01", () -> computeMarker("[{name: '\"visits\"', streamKey: id}]"));
  }

  private JsonNode computeMarker(String tables) throws Exception {
    return computeMarker(openSession("SELECT"), generateMarkerSql(tables));
  }

  private String generateMarkerSql(String tables) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("log.yaml"),
            "{name: log, streamPrefix: claim/log, source: {type: changelog, path: log}, tables: "
                + tables
                + "}");
    return MarkerSql.generateSql(
        ConfigurationParser.parseFile(file), MarkerSql.Dialect.POSTGRES, "cutover's ID");
  }
}
