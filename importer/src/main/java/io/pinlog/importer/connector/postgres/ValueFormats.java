package io.pinlog.importer.connector.postgres;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.MoneyFormat;
import io.pinlog.api.v1.SourceDescription;
import io.pinlog.api.v1.SourceTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Ensures that the text of a value means the same in the copy, the feed and the application. */
final class ValueFormats {
  /** Release 0.1.0 stores no format, and reads money in this one. */
  private static final MoneyFormat C_MONEY_FORMAT =
      MoneyFormat.newBuilder().setLocale("C").setScale(2).build();

  private static final String COLUMN_TYPES_SQL =
      "WITH column_types AS " + SqlTemplates.renderColumnTypes(Catalog.TABLE_TREE_SQL);

  private static final String OBJECT_NAME_ERRORS_SQL =
      COLUMN_TYPES_SQL
          + """
          SELECT format('Table %s, column %I: a %s value changes without a trace in the feed when '
            || 'its object is renamed; convert the column to text', relation::regclass, column_name, typname)
          FROM column_types JOIN pg_type ON oid = type_oid
          WHERE typnamespace = 'pg_catalog'::regnamespace AND typname ~ '^(reg(?!config)|aclitem)'
          """;

  private static final String AMBIGUOUS_MONEY_ERRORS_SQL =
      COLUMN_TYPES_SQL
          + """
          SELECT format('Table %s, column %I: the unit of money is ambiguous, because role %s has %s and '
            || 'the default is %s; choose with ALTER ROLE %I SET lc_monetary',
            relation::regclass, column_name, setrole::regrole, entry, setting, session_user)
          FROM column_types, pg_settings, pg_db_role_setting, unnest(setconfig) entry
          WHERE type_oid = 'money'::regtype AND name = 'lc_monetary'
            AND source NOT IN ('user', 'database user', 'client') AND setrole <> 0
            AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
            AND entry ^@ 'lc_monetary=' AND entry <> 'lc_monetary=' || setting
          """;

  private static final String MONEY_SCALE_ERRORS_SQL =
      COLUMN_TYPES_SQL
          + """
          SELECT format('Table %s, column %I: money was imported with %s fractional digits, but '
            || 'lc_monetary has %s', relation::regclass, column_name, expected, actual)
          FROM column_types, (SELECT ?::int, scale(1::money::numeric)) scales (expected, actual)
          WHERE type_oid = 'money'::regtype AND expected <> actual
          """;

  private static final String MISSING_DEFAULT_ERRORS_SQL =
      """
      SELECT format('Table %s, column %I: PostgreSQL %s sends NULL instead of the default of ADD COLUMN; '
        || 'upgrade to 15.6, 16.2 or later, or run VACUUM FULL on the table',
        attrelid::regclass, attname, current_setting('server_version'))
      FROM pg_attribute, CAST(current_setting('server_version_num') AS int) version
      WHERE atthasmissing AND NOT attisdropped
        AND (version BETWEEN 150000 AND 150005 OR version BETWEEN 160000 AND 160001) AND attrelid IN
      """
          + Catalog.TABLE_TREE_SQL;

  private ValueFormats() {}

  /** A money value is stored as an integer, whose unit only lc_monetary defines. */
  static MoneyFormat readMoneyFormat(Database.Session session) {
    return session
        .queryRows(
            "SELECT current_setting('lc_monetary'), scale(1::money::numeric)",
            row ->
                MoneyFormat.newBuilder()
                    .setLocale(row.getString(1))
                    .setScale(row.getInt(2))
                    .build())
        .getFirst();
  }

  /** Returns the import's own settings for each session that reads rows. */
  static List<String> listSessionSettings(SourceDescription description) {
    String locale =
        "lc_monetary = " + Database.quoteLiteral(getMoneyFormat(description).getLocale());
    // An import of release 0.1.0 keeps the role's search_path, with which its rows were copied.
    return description.hasMoneyFormat()
        ? List.of(locale, "search_path = pg_catalog")
        : List.of(locale);
  }

  /** Returns the reasons why the values of a table cannot be imported. */
  static List<String> listErrors(Database.Session session, String sqlName) {
    return Stream.of(OBJECT_NAME_ERRORS_SQL, AMBIGUOUS_MONEY_ERRORS_SQL, MISSING_DEFAULT_ERRORS_SQL)
        .flatMap(sql -> session.queryTexts(sql, sqlName).stream())
        .toList();
  }

  /** Throws if an existing import has read, or would read, wrong values. */
  static void requireCorrectValues(Database.Session session, SourceDescription description) {
    List<String> errors = new ArrayList<>();
    for (SourceTable table : description.getTablesList()) {
      errors.addAll(session.queryTexts(MISSING_DEFAULT_ERRORS_SQL, table.getSqlName()));
      errors.addAll(
          session.queryTexts(
              MONEY_SCALE_ERRORS_SQL, table.getSqlName(), getMoneyFormat(description).getScale()));
    }
    if (!errors.isEmpty()) {
      throw new PinlogException(
          ErrorCode.IMPORT_GAP,
          String.join("; ", errors) + ". To start over, run pinlog import resync");
    }
  }

  private static MoneyFormat getMoneyFormat(SourceDescription description) {
    return description.hasMoneyFormat() ? description.getMoneyFormat() : C_MONEY_FORMAT;
  }
}
