package io.pinlog.importer.connector.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ChunkBoundary;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.SourceTable;
import io.pinlog.fuzz.FuzzTarget;
import io.pinlog.importer.source.FeedListener;
import io.pinlog.importer.source.LegacyPayloads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.core.Oid;

/** The input is a sequence of messages, each after a length byte. Every emitted change is JSON. */
public final class PgoutputTarget implements FuzzTarget {
  private static final int RELATION_OID = 7;

  private final ImportDefinition definition;

  public PgoutputTarget() {
    ImportDefinition.Builder builder = ImportDefinition.newBuilder();
    builder.getNamespaceBuilder().setStreamPrefix("claim/legacy:").setBucketCount(4);
    SourceTable.Builder table =
        builder
            .getSourceBuilder()
            .addBoundaries(ChunkBoundary.newBuilder().addKeyValues("10"))
            .addTablesBuilder()
            .setName("claims")
            .addStreamKey("id")
            .addRelationOids(RELATION_OID);
    table.addColumnsBuilder().setName("id").setTypeOid(Oid.INT8);
    table.addColumnsBuilder().setName("count").setTypeOid(Oid.INT4);
    table.addColumnsBuilder().setName("open").setTypeOid(Oid.BOOL);
    table.addColumnsBuilder().setName("note").setTypeOid(Oid.TEXT);
    definition = builder.build();
  }

  @Override
  public List<byte[]> createSeeds() {
    List<Object> row = List.of((short) 4, 't', 1, '5', 't', 2, '-', '3', 't', 1, 't');
    List<Object> columns =
        definition.getSource().getTables(0).getColumnsList().stream()
            .<Object>map(column -> List.of('\0', column.getName(), column.getTypeOid(), 0))
            .toList();
    List<List<Object>> messages =
        List.of(
            List.of('B', 100L, 0L, 900),
            List.of('R', RELATION_OID, "public", "claims", 'f', (short) 4, columns),
            List.of('I', RELATION_OID, 'N', row, 'n'),
            List.of('U', RELATION_OID, 'O', row, 't', 1, 'x', 'N', row, 'u'),
            List.of('D', RELATION_OID, 'O', row, 'n'),
            List.of('M', '\1', 100L, "pinlog", 9, "fence 1 2"),
            List.of('M', '\1', 100L, "pinlog", 11, "heartbeat 5"),
            List.of('C', '\0', 100L, 108L, 0L));
    ByteBuffer output = ByteBuffer.allocate(1024);
    for (List<Object> message : messages) {
      int start = output.position();
      writeField(message, output.put((byte) 0));
      output.put(start, (byte) (output.position() - start - 1));
    }
    return List.of(ByteString.copyFrom(output.flip()).toByteArray());
  }

  @Override
  public boolean checkInput(byte[] input) throws InterruptedException, IOException {
    List<FeedRecord> records = new ArrayList<>();
    PgoutputDecoder decoder =
        new PgoutputDecoder(
            definition,
            "pinlog",
            800,
            new FeedListener() {
              @Override
              public void onRecord(int bucket, FeedRecord record) {
                records.add(record);
              }

              @Override
              public void onCommit(long endOffset) {}

              @Override
              public void onHeartbeat(long timeMs) {}
            });
    try {
      for (int offset = 0; offset < input.length; ) {
        int length = Math.min(Byte.toUnsignedInt(input[offset]), input.length - offset - 1);
        decoder.decodeMessage(ByteBuffer.wrap(input, offset + 1, length));
        offset += 1 + length;
      }
    } catch (PinlogException e) {
      assertThat(e.getCode()).isNotEqualTo(ErrorCode.INTERNAL);
      return false;
    }
    for (FeedRecord record : records) {
      if (!record.hasFence() && !record.hasFailure()) {
        assertThat(LegacyPayloads.EXACT_READER.readTree(record.getData().toByteArray()).isObject())
            .isTrue();
      }
    }
    return true;
  }

  private static void writeField(Object field, ByteBuffer output) {
    switch (field) {
      case Character value -> output.put((byte) value.charValue());
      case Short value -> output.putShort(value);
      case Integer value -> output.putInt(value);
      case Long value -> output.putLong(value);
      case String value -> output.put(value.getBytes(UTF_8)).put((byte) 0);
      case List<?> values -> values.forEach(value -> writeField(value, output));
      default -> throw new IllegalArgumentException("Unsupported field " + field);
    }
  }
}
