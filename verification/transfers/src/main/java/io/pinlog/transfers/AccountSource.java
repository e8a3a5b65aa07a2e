package io.pinlog.transfers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Generates the source of a release. Logic version N has schema version N of each kind of entry.
 * Each shape has another unit, and the first has no channel, so a wrong conversion changes a sum.
 */
final class AccountSource {
  /** {@code arguments} constructs the shape from {@code id}, {@code cents} and {@code channel}. */
  private record Shape(String components, String arguments, String methods) {}

  private static final List<Shape> SHAPES =
      List.of(
          new Shape("long cents", "cents", "public String channel() { return \"wire\"; }"),
          new Shape(
              "long mills, String channel",
              "cents * 10, channel",
              "public long cents() { return mills / 10; }"),
          new Shape(
              "long tens, long ones, String channel",
              "cents / 10, cents % 10, channel",
              "public long cents() { return tens * 10 + ones; }"));

  private final int version;
  private final StringBuilder records = new StringBuilder();
  private final StringBuilder logicConverters = new StringBuilder();
  private final StringBuilder projectorConverters = new StringBuilder();

  /** Each kind gets only the converters that the docs require for it. */
  private AccountSource(int version) {
    this.version = version;
    addRecords("Credit", "", "Event, Entry");
    addRecords("Repayment", "@Internal", "Event, Entry");
    addRecords("Refund", "@Internal", "Event, Entry");
    addRecords("Debit", "", "Entry");
    for (int old = 1; old < version; old++) {
      logicConverters
          .append(createConverter("Credit", old, old + 1))
          .append(createConverter("Credit", old + 1, old))
          .append(createConverter("Repayment", old, old + 1))
          .append(createConverter("Refund", old + 1, old));
      projectorConverters
          .append(createConverter("Refund", old, old + 1))
          .append(createConverter("Debit", old, old + 1));
    }
  }

  static String createSource(String streamType, int version, AccountRelease.Variant variant) {
    AccountSource source = new AccountSource(version);
    return readTemplate("Account.java.txt")
            .replace("$TYPE", streamType)
            .replace("$VERSION", Integer.toString(version))
            .replace("$LOGIC_CONVERTERS", source.logicConverters)
            .replace("$PROJECTOR_CONVERTERS", source.projectorConverters)
            .replace(
                "$MIGRATION",
                version == 1 ? "" : "@Migration(from = 1, through = " + (version - 1) + ")")
            .replace("$UNITS_PER_CENT", Integer.toString(variant.getUnitsPerCent()))
            .replace("$FEE_CENTS", Integer.toString(variant.getFeeCents()))
            .replace(
                "$THROWING_CENTS",
                Integer.toString(
                    variant == AccountRelease.Variant.THROWING
                        ? AccountRelease.THROWING_CENTS
                        : -1))
        + source.records;
  }

  private void addRecords(String name, String annotation, String interfaces) {
    for (int schemaVersion = 1; schemaVersion <= version; schemaVersion++) {
      Shape shape = SHAPES.get(schemaVersion - 1);
      records.append(
          """
          %2$s @Schema(name = "%3$s", version = %4$s)
          record %1$s(String id, %5$s) %6$s {
            static %1$s create(String id, long cents, String channel) { return new %1$s(id, %7$s); }
            %8$s
          }
          """
              .formatted(
                  getClassName(name, schemaVersion),
                  annotation,
                  name,
                  schemaVersion,
                  shape.components(),
                  schemaVersion == version ? "implements " + interfaces : "",
                  shape.arguments(),
                  shape.methods()));
    }
  }

  private String createConverter(String name, int sourceVersion, int targetVersion) {
    return """
        %s static %s convertToVersion%s(%s entry) {
          return %2$s.create(entry.id(), entry.cents(), entry.channel());
        }
        """
        .formatted(
            sourceVersion < targetVersion ? "@Upcaster" : "@Downcaster",
            getClassName(name, targetVersion),
            targetVersion,
            getClassName(name, sourceVersion));
  }

  private String getClassName(String name, int schemaVersion) {
    return schemaVersion == version ? name : name + "V" + schemaVersion;
  }

  static String readTemplate(String fileName) {
    try {
      return Resources.toString(Resources.getResource(AccountSource.class, fileName), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
