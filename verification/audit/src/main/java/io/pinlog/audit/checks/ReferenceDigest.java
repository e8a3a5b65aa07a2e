package io.pinlog.audit.checks;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;

/**
 * The digest of docs/internals/formats/digest.md. It shares no code with the product, in order to
 * check it.
 */
final class ReferenceDigest {
  private final ByteArrayDataOutput output = ByteStreams.newDataOutput();

  private ReferenceDigest() {}

  static ByteString computeDigest(ByteString previousDigest, StreamRecord record) {
    ReferenceDigest digest = new ReferenceDigest();
    digest.writeRecord(previousDigest, record);
    return ByteString.copyFrom(Hashing.sha256().hashBytes(digest.output.toByteArray()).asBytes());
  }

  private void writeRecord(ByteString previousDigest, StreamRecord record) {
    output.writeInt(1);
    writeBytes(previousDigest);
    output.writeInt(record.getKindValue());
    output.writeLong(record.getTimeMs());
    writeBytes(record.getTaskIdBytes());
    output.writeBoolean(record.hasPin());
    if (record.hasPin()) {
      output.writeInt(record.getPin().getLogicVersion());
      output.writeInt(record.getPin().getSchemaVersion());
      output.writeInt(record.getPin().getEngineVersion());
    }
    writePayload(record.hasPayload(), record.getPayload());
    writePayload(record.hasDeliveredPayload(), record.getDeliveredPayload());
    output.writeInt(record.getDecisionsCount());
    for (Decision decision : record.getDecisionsList()) {
      output.writeInt(decision.getKindValue());
      writeBytes(decision.getNameBytes());
      writePayload(decision.hasPayload(), decision.getPayload());
      output.writeLong(decision.getDueTimeMs());
    }
  }

  private void writePayload(boolean isPresent, Payload payload) {
    output.writeBoolean(isPresent);
    if (isPresent) {
      writeBytes(payload.getTypeBytes());
      output.writeInt(payload.getSchemaVersion());
      writeBytes(payload.getData());
    }
  }

  private void writeBytes(ByteString bytes) {
    output.writeInt(bytes.size());
    output.write(bytes.toByteArray());
  }
}
