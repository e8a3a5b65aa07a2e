package io.pinlog.core.command;

import static io.pinlog.core.command.FieldReader.DELIMITED;
import static io.pinlog.core.command.FieldReader.TYPE_BITS;
import static io.pinlog.core.command.FieldReader.VARINT;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.RequestBatchOrBuilder;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.core.history.StreamKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A decoded {@link RequestBatch}. Appends that the leader has validated are read in place, because
 * parsing, validating and serializing them again on each replica costs more than storing them.
 *
 * @param header the batch without its requests
 */
public record LogEntry(RequestBatchOrBuilder header, List<Command> commands) {
  /**
   * Decodes the entry at {@code index}. Byte fields are slices of {@code data}, so whoever retains
   * one should copy it.
   *
   * @throws IllegalStateException which stops the node: skipping an unreadable entry could make
   *     this replica diverge
   */
  public static LogEntry decodeEntry(long index, byte[] data) {
    LogEntry entry;
    try {
      entry = readEntry(new FieldReader(data));
    } catch (IOException e) {
      throw new IllegalStateException("Log entry " + index + " is not a RequestBatch", e);
    }
    if (entry.header.getFormatVersion() != Protocol.FORMAT_VERSION) {
      throw new IllegalStateException(
          "Log entry %d: expected format version %d, found %d"
              .formatted(index, Protocol.FORMAT_VERSION, entry.header.getFormatVersion()));
    }
    return entry;
  }

  private static LogEntry readEntry(FieldReader batch) throws IOException {
    RequestBatch.Builder header = RequestBatch.newBuilder();
    List<Command> commands = new ArrayList<>();
    batch.prefetchBytes();
    while (!batch.input.isAtEnd()) {
      int fieldOffset = batch.getOffset();
      int tag = batch.input.readTag();
      if (tag == (RequestBatch.REQUESTS_FIELD_NUMBER << TYPE_BITS | DELIMITED)) {
        int outerLimit = batch.enterMessage();
        int requestOffset = batch.getOffset();
        Command append = header.getValidated() ? findAppend(batch) : null;
        batch.exitMessage(outerLimit);
        commands.add(
            append != null
                ? append
                : parseRequest(batch.getSlice(requestOffset, batch.getOffset())));
      } else {
        batch.input.skipField(tag);
        header.mergeFrom(batch.getSlice(fieldOffset, batch.getOffset()));
      }
    }
    return new LogEntry(header, commands);
  }

  private static Command parseRequest(ByteString request) throws IOException {
    CodedInputStream input = request.newCodedInput();
    input.enableAliasing(true);
    return new Command.Parsed(Request.parseFrom(input));
  }

  /**
   * Returns null unless {@code request} has a slot, then an append, and at most a call ID besides.
   */
  private static @Nullable Command findAppend(FieldReader request) throws IOException {
    int slot = -1;
    Command append = null;
    while (!request.input.isAtEnd()) {
      switch (request.input.readTag()) {
        case Request.CALL_ID_FIELD_NUMBER << TYPE_BITS | VARINT -> request.input.readInt64();
        case Request.SLOT_FIELD_NUMBER << TYPE_BITS | VARINT -> slot = request.input.readInt32();
        case Request.STORE_COMMAND_FIELD_NUMBER << TYPE_BITS | DELIMITED ->
            append = findAppendInCommand(slot, request);
        default -> {
          return null;
        }
      }
    }
    return append;
  }

  private static @Nullable Command findAppendInCommand(int slot, FieldReader command)
      throws IOException {
    int outerLimit = command.enterMessage();
    Command append =
        slot >= 0
                && command.input.readTag()
                    == (StoreCommand.APPEND_FIELD_NUMBER << TYPE_BITS | DELIMITED)
            ? readAppend(slot, command)
            : null;
    command.exitMessage(outerLimit);
    return append;
  }

  private static Command readAppend(int slot, FieldReader append) throws IOException {
    int outerLimit = append.enterMessage();
    CodedInputStream input = append.input;
    byte[] streamId = {};
    long epoch = 0;
    long expectedPosition = 0;
    ByteString headSnapshots = ByteString.EMPTY;
    List<EncodedRecord> records = new ArrayList<>(1);
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case AppendRequest.STREAM_ID_FIELD_NUMBER << TYPE_BITS | DELIMITED ->
            streamId = input.readByteArray();
        case AppendRequest.EPOCH_FIELD_NUMBER << TYPE_BITS | VARINT -> epoch = input.readInt64();
        case AppendRequest.EXPECTED_POSITION_FIELD_NUMBER << TYPE_BITS | VARINT ->
            expectedPosition = input.readInt64();
        case AppendRequest.HEAD_SNAPSHOTS_FIELD_NUMBER << TYPE_BITS | DELIMITED ->
            headSnapshots = input.readBytes();
        case AppendRequest.RECORDS_FIELD_NUMBER << TYPE_BITS | DELIMITED -> {
          int appendLimit = append.enterMessage();
          records.add(EncodedRecord.readRecord(append));
          append.exitMessage(appendLimit);
        }
        default -> input.skipField(tag);
      }
    }
    append.exitMessage(outerLimit);
    return new Command.Append(
        new StreamKey(slot, streamId), epoch, expectedPosition, records, headSnapshots);
  }
}
