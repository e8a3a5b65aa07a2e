package io.pinlog.importer.connector.postgres;

import io.pinlog.api.v1.SourceColumn;
import io.pinlog.api.v1.SourceTable;
import io.pinlog.importer.config.Exemptions;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.CheckReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Resolves the mapped tables and collects every reason why the import cannot start. */
final class Preconditions {
  private static final String SERVER_ERRORS_SQL =
      """
      SELECT message FROM (VALUES
        (current_setting('server_version_num')::int < 140000,
          'Expected PostgreSQL 14 or later, found ' || current_setting('server_version')),
        (current_setting('wal_level') <> 'logical',
          'Expected wal_level = logical, found ' || current_setting('wal_level')),
        (current_setting('server_encoding') <> 'UTF8',
          'Expected the database encoding UTF8, found ' || current_setting('server_encoding')),
        (pg_is_in_recovery(), 'Expected a primary server, found a standby'),
        ((SELECT NOT (rolsuper OR rolreplication) FROM pg_roles WHERE rolname = current_user),
          'Role ' || current_user || ' needs the REPLICATION attribute'),
        (NOT has_database_privilege(current_database(), 'CREATE'),
          'Role ' || current_user || ' needs the CREATE privilege on ' || current_database()),
        ((SELECT count(*) FROM pg_replication_slots WHERE slot_name <> ?)
            >= current_setting('max_replication_slots')::int,
          'Expected a free replication slot; raise max_replication_slots'),
        ((SELECT count(*) FROM pg_stat_replication) >= current_setting('max_wal_senders')::int,
          'Expected a free WAL sender; raise max_wal_senders')
      ) checks (failed, message) WHERE failed
      """;
  private static final String ALL_TABLES_PUBLICATION_ERRORS_SQL =
      """
      SELECT format('Publication %I is FOR ALL TABLES, so it would publish the new tables in schema %s, '
        || 'which stops a subscriber that lacks them; create them there, or make its consumers ignore '
        || 'them, and set source.allowAllTablesPublication', pubname, ?::text)
      FROM pg_publication WHERE puballtables
      """;
  private static final String FOREIGN_SLOT_ERRORS_SQL =
      """
      SELECT format('Replication slot %s belongs to another database of the server; choose another import name', slot_name)
      FROM pg_replication_slots WHERE slot_name = ? AND database IS DISTINCT FROM current_database()
      """;

  private static final String PREPARED_TRANSACTIONS_SQL =
      """
      SELECT format('Prepared transaction %L, open since %s, blocks the import until it ends',
        gid, prepared)
      FROM pg_prepared_xacts
      """;
  private static final String TABLE_ERRORS_SQL =
      """
      SELECT format('Table %s: %s', c.oid::regclass, message) FROM pg_class c, LATERAL (VALUES
        (relkind NOT IN ('r', 'p'), 'expected an ordinary or a partitioned table'),
        (relpersistence <> 'p', 'expected a logged table, found an unlogged or temporary one'),
        (relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid),
          'expected no inheritance children'),
        (EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v'),
          'PostgreSQL would refuse UPDATE and DELETE under REPLICA IDENTITY FULL, because it cannot '
            || 'publish a virtual generated column; replace the column with a STORED one'),
        (NOT pg_has_role(relowner, 'USAGE'), 'role ' || current_user || ' must own it'),
        (row_security_active(c.oid), 'row-level security hides rows from role ' || current_user)
      ) checks (failed, message) WHERE failed AND c.oid IN
      """
          + Catalog.TABLE_TREE_SQL;

  /** From version 15, confdelsetcols can limit ON DELETE SET to some of the key's columns. */
  private static final String SET_ACTION_CONDITION =
      """
      NOT attnotnull AND EXISTS (SELECT FROM pg_constraint c
        WHERE conrelid = attrelid AND attnum = ANY (conkey) AND (confupdtype = '%1$s' OR confdeltype = '%1$s'
          AND coalesce((to_jsonb(c) ->> 'confdelsetcols')::jsonb @> to_jsonb(attnum), true)))
      """;

  private static final String SET_NULL_CONDITION =
      """
      (%s OR %s AND attidentity = '' AND NOT EXISTS (SELECT FROM pg_attrdef
        WHERE adrelid = attrelid AND adnum = attnum AND pg_get_expr(adbin, adrelid) !~ '^NULL::'))
      """
          .formatted(SET_ACTION_CONDITION.formatted("n"), SET_ACTION_CONDITION.formatted("d"));

  /** A foreign key compares under the collation of the column that it references. */
  private static final String NONDETERMINISTIC_CONDITION =
      """
      EXISTS (SELECT FROM pg_collation WHERE NOT collisdeterministic AND oid IN (
        SELECT pg_attribute.attcollation
        UNION ALL
        SELECT parent.attcollation FROM pg_constraint JOIN pg_attribute parent ON parent.attrelid = confrelid
        WHERE conrelid = pg_attribute.attrelid
          AND parent.attnum = confkey[array_position(conkey, pg_attribute.attnum)]))
      """;

  private final Database.Session session;
  private final Exemptions exemptions;
  private final List<SourceTable> tables = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private final boolean superuser;
  private final String publicationErrorsSql;

  /** {@code session} must have enable_sort off, so that plans reveal missing indexes. */
  Preconditions(
      Database.Session session, ImportMapping mapping, Exemptions exemptions, String slotName) {
    this.exemptions = exemptions;
    this.session = session;
    this.publicationErrorsSql =
        SqlTemplates.renderPublicationConflicts(slotName, Catalog.TABLE_TREE_SQL);
    this.superuser = session.queryTexts("SHOW is_superuser").contains("on");
    errors.addAll(session.queryTexts(SERVER_ERRORS_SQL, slotName));
    errors.addAll(session.queryTexts(FOREIGN_SLOT_ERRORS_SQL, slotName));
    if (mapping.source() instanceof ImportMapping.Postgres settings
        && !settings.allowAllTablesPublication()) {
      errors.addAll(session.queryTexts(ALL_TABLES_PUBLICATION_ERRORS_SQL, slotName));
    }
    warnings.addAll(session.queryTexts(PREPARED_TRANSACTIONS_SQL));
    if (!superuser) {
      warnings.add(
          "Only a superuser can install the event triggers that block DDL. Run no DDL on the mapped tables during the import");
    }
    mapping.tables().forEach(this::checkTable);
  }

  List<SourceTable> getTables() {
    return tables;
  }

  boolean isSuperuser() {
    return superuser;
  }

  CheckReport createReport(Supplier<String> sql) {
    return new CheckReport(errors, warnings, errors.isEmpty() ? sql.get() : "");
  }

  private void checkTable(ImportMapping.Table mapped) {
    String sqlName = Catalog.findSqlName(session, mapped.name()).orElse(null);
    if (sqlName == null) {
      errors.add(
          "Table "
              + mapped.name()
              + " does not exist; as in SQL, a name with upper-case letters needs double quotes");
      return;
    }
    List<String> tableErrors = session.queryTexts(TABLE_ERRORS_SQL, sqlName);
    errors.addAll(tableErrors);
    errors.addAll(session.queryTexts(publicationErrorsSql, sqlName));
    errors.addAll(ValueFormats.listErrors(session, sqlName));
    SourceTable.Builder builder =
        SourceTable.newBuilder()
            .setName(mapped.name())
            .setSqlName(sqlName)
            .addAllColumns(Catalog.listColumns(session, sqlName))
            .addAllRelationOids(Catalog.listLeafOids(session, sqlName));
    builder.addAllGeneratedColumns(listColumnNames(builder.build(), "attgenerated <> ''"));
    mapped
        .streamKey()
        .forEach(name -> resolveKeyColumn(builder.build(), name).ifPresent(builder::addStreamKey));
    SourceTable table = builder.build();
    if (!tableErrors.isEmpty() || table.getStreamKeyCount() < mapped.streamKey().size()) {
      return;
    }
    tables.stream()
        .filter(
            other ->
                !Collections.disjoint(other.getRelationOidsList(), table.getRelationOidsList()))
        .forEach(
            other ->
                errors.add(
                    "Tables %s and %s hold the same rows"
                        .formatted(other.getName(), table.getName())));
    tables.add(table);
    List<KeyType> expectedTypes = ChunkLayout.getKeyTypes(tables.getFirst());
    if (!ChunkLayout.getKeyTypes(table).equals(expectedTypes)) {
      errors.add(
          "Table %s: expected the stream key types %s, as in the first table, found %s"
              .formatted(table.getName(), expectedTypes, ChunkLayout.getKeyTypes(table)));
    }
    table.getGeneratedColumnsList().stream()
        .filter(name -> !exemptions.isExcluded(table.getName(), name))
        .forEach(
            name ->
                errors.add(
                    "Table %s: generated column %s is not in the feed; to import the rows without it, name it in verification.excludeColumns"
                        .formatted(table.getName(), name)));
    checkIndex(table);
  }

  /** Accepts the exact name, the name in double quotes, or one that SQL folds to lower case. */
  private Optional<String> resolveKeyColumn(SourceTable table, String name) {
    SourceColumn column =
        Stream.of(name, name.toLowerCase(Locale.ROOT))
            .flatMap(
                spelling ->
                    table.getColumnsList().stream()
                        .filter(
                            candidate ->
                                candidate.getName().equals(spelling)
                                    || Database.quoteIdentifier(candidate.getName()).equals(name)))
            .findFirst()
            .orElse(null);
    String problem;
    if (column == null) {
      problem =
          "expected one of " + table.getColumnsList().stream().map(SourceColumn::getName).toList();
    } else if (KeyType.findType(column.getTypeOid()).isEmpty()) {
      problem =
          "expected an integer, text, varchar or uuid column, found "
              + session
                  .queryTexts(
                      "SELECT format_type(?::oid, NULL)",
                      Integer.toUnsignedLong(column.getTypeOid()))
                  .getFirst();
    } else if (!listColumnNames(table, "attnotnull").contains(column.getName())
        && session.queryLong(
                "SELECT count(*) FROM %s WHERE %s IS NULL"
                    .formatted(table.getSqlName(), Database.quoteIdentifier(column.getName())))
            > 0) {
      problem = "expected a value in every row, found NULL";
    } else if (listColumnNames(table, NONDETERMINISTIC_CONDITION).contains(column.getName())) {
      problem =
          "expected a deterministic collation, found one under which keys of different spellings are equal, although they would name different streams";
    } else if (listColumnNames(table, SET_NULL_CONDITION).contains(column.getName())) {
      problem =
          "its foreign key has a SET NULL action, or SET DEFAULT without a default, which would fail during the import, because a row needs a stream";
    } else {
      return Optional.of(column.getName());
    }
    errors.add("Table %s, streamKey %s: %s".formatted(table.getName(), name, problem));
    return Optional.empty();
  }

  private List<String> listColumnNames(SourceTable table, String condition) {
    return session.queryTexts(
        "SELECT attname FROM pg_attribute WHERE attrelid = to_regclass(?) AND NOT attisdropped AND "
            + condition,
        table.getSqlName());
  }

  private void checkIndex(SourceTable table) {
    String key = ChunkLayout.formatSortExpressions(table);
    String plan =
        session
            .queryTexts(
                "EXPLAIN (FORMAT json) SELECT FROM %s ORDER BY %s"
                    .formatted(table.getSqlName(), key))
            .getFirst();
    if (plan.contains("\"Node Type\": \"Sort\"")) {
      warnings.add(
          "Table %s: every chunk scans the whole table, unless you run CREATE INDEX ON %s (%s)"
              .formatted(table.getName(), table.getSqlName(), key));
    }
  }
}
