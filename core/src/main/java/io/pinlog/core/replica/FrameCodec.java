package io.pinlog.core.replica;

import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Entry;
import io.pinlog.raft.EntryType;
import io.pinlog.raft.Health;
import io.pinlog.raft.Message;
import io.pinlog.raft.Message.AppendRequest;
import io.pinlog.raft.Message.AppendResponse;
import io.pinlog.raft.Message.StateAck;
import io.pinlog.raft.Message.StateChunk;
import io.pinlog.raft.Message.StateOffer;
import io.pinlog.raft.Message.StateResume;
import io.pinlog.raft.Message.TimeoutNow;
import io.pinlog.raft.Message.TokenClaim;
import io.pinlog.raft.Message.TokenConfirmation;
import io.pinlog.raft.Message.TokenGrant;
import io.pinlog.raft.Message.TokenRequest;
import io.pinlog.raft.Message.VoteRequest;
import io.pinlog.raft.Message.VoteResponse;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The wire format: a version byte, then messages of any groups until the end of the frame. A
 * message is its group ID, term, nonce, health, round, body type and body fields, all big-endian.
 */
public final class FrameCodec {
  /** A message and the group that it belongs to. */
  public record GroupMessage(int groupId, Message message) {}

  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = Integer.BYTES + 3 * Long.BYTES + 2;
  private static final int ENTRY_HEADER_BYTES = Long.BYTES + 1 + Integer.BYTES;

  /** A health value is encoded as its index in this list. */
  private static final List<Health> HEALTH_CODES =
      List.of(Health.EMPTY, Health.RECOVERING, Health.HEALTHY, Health.LOST, Health.VERIFIED);

  private static final byte VOTE_REQUEST = 1;
  private static final byte VOTE_RESPONSE = 2;
  private static final byte APPEND_REQUEST = 3;
  private static final byte APPEND_RESPONSE = 4;
  private static final byte TIMEOUT_NOW = 5;
  private static final byte STATE_OFFER = 6;
  private static final byte STATE_CHUNK = 7;
  private static final byte STATE_ACK = 8;
  private static final byte STATE_RESUME = 9;
  private static final byte TOKEN_REQUEST = 20;
  private static final byte TOKEN_GRANT = 21;
  private static final byte TOKEN_CLAIM = 22;
  private static final byte TOKEN_CONFIRMATION = 23;

  private FrameCodec() {}

  public static byte[] encodeFrame(List<GroupMessage> messages) {
    ByteBuffer output = ByteBuffer.allocate(computeFrameSize(messages));
    writeFrame(messages, output);
    return output.array();
  }

  public static int computeFrameSize(List<GroupMessage> messages) {
    int sizeBytes = 1;
    for (GroupMessage message : messages) {
      sizeBytes += computeSize(message.message());
    }
    return sizeBytes;
  }

  public static void writeFrame(List<GroupMessage> messages, ByteBuffer output) {
    output.put(FORMAT_VERSION);
    for (GroupMessage groupMessage : messages) {
      Message message = groupMessage.message();
      output.putInt(groupMessage.groupId()).putLong(message.term()).putLong(message.nonce());
      output.put((byte) HEALTH_CODES.indexOf(message.health())).putLong(message.round());
      writeBody(message.body(), output);
    }
  }

  /** Copies all data out of {@code frame}. Throws {@link IllegalArgumentException} if malformed. */
  public static List<GroupMessage> decodeFrame(ByteBuffer frame) {
    ByteBuffer input = frame.slice();
    try {
      byte version = input.get();
      if (version != FORMAT_VERSION) {
        throw new IllegalArgumentException(
            "Unsupported replication frame: expected version "
                + FORMAT_VERSION
                + ", found "
                + version);
      }
      List<GroupMessage> messages = new ArrayList<>();
      while (input.hasRemaining()) {
        messages.add(
            new GroupMessage(
                input.getInt(),
                new Message(
                    input.getLong(),
                    input.getLong(),
                    readHealth(input),
                    input.getLong(),
                    readBody(input))));
      }
      return messages;
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException(
          "Replication frame is truncated at " + input.limit() + " bytes", e);
    }
  }

  public static int computeSize(Message message) {
    return HEADER_BYTES
        + switch (message.body()) {
          case VoteRequest _ -> 1 + 2 * Long.BYTES;
          case VoteResponse _ -> 1;
          case AppendRequest request -> {
            int sizeBytes = 4 * Long.BYTES + Integer.BYTES;
            for (Entry entry : request.entries()) {
              sizeBytes += ENTRY_HEADER_BYTES + entry.data().length;
            }
            yield sizeBytes;
          }
          case AppendResponse _ -> 2 + 4 * Long.BYTES;
          case TimeoutNow _, TokenRequest _, TokenConfirmation _ -> 0;
          case TokenGrant _, TokenClaim _ -> Long.BYTES;
          case StateOffer offer ->
              2 * Long.BYTES + Integer.BYTES + offer.checkpoint().toBytes().length;
          case StateChunk chunk -> 2 * Long.BYTES + 1 + Integer.BYTES + chunk.data().length;
          case StateAck _ -> 2 * Long.BYTES;
          case StateResume resume -> Long.BYTES + Integer.BYTES + resume.resumePoint().length;
        };
  }

  private static void writeBody(Message.Body body, ByteBuffer output) {
    switch (body) {
      case VoteRequest request -> {
        output.put(VOTE_REQUEST).put(toByte(request.preVote()));
        output.putLong(request.lastIndex()).putLong(request.lastTerm());
      }
      case VoteResponse response -> output.put(VOTE_RESPONSE).put(toByte(response.granted()));
      case AppendRequest request -> {
        output.put(APPEND_REQUEST).putLong(request.sequence());
        output.putLong(request.previousIndex()).putLong(request.previousTerm());
        output.putLong(request.commitIndex()).putInt(request.entries().size());
        for (Entry entry : request.entries()) {
          output.putLong(entry.term()).put(entry.type().getCode());
          writeBytes(entry.data(), output);
        }
      }
      case AppendResponse response -> {
        output.put(APPEND_RESPONSE).put(toByte(response.accepted())).putLong(response.sequence());
        output.putLong(response.index()).putLong(response.appliedIndex());
        output.putLong(response.requiredStateIndex()).put(toByte(response.leadershipAvoided()));
      }
      case TimeoutNow _ -> output.put(TIMEOUT_NOW);
      case TokenRequest _ -> output.put(TOKEN_REQUEST);
      case TokenGrant grant -> output.put(TOKEN_GRANT).putLong(grant.value());
      case TokenClaim claim -> output.put(TOKEN_CLAIM).putLong(claim.value());
      case TokenConfirmation _ -> output.put(TOKEN_CONFIRMATION);
      case StateOffer offer -> {
        output.put(STATE_OFFER).putLong(offer.transferId()).putLong(offer.recipientNonce());
        writeBytes(offer.checkpoint().toBytes(), output);
      }
      case StateChunk chunk -> {
        output.put(STATE_CHUNK).putLong(chunk.transferId()).putLong(chunk.sequence());
        output.put(toByte(chunk.last()));
        writeBytes(chunk.data(), output);
      }
      case StateResume resume ->
          writeBytes(resume.resumePoint(), output.put(STATE_RESUME).putLong(resume.transferId()));
      case StateAck ack -> output.put(STATE_ACK).putLong(ack.transferId()).putLong(ack.sequence());
    }
  }

  private static Message.Body readBody(ByteBuffer input) {
    byte type = input.get();
    return switch (type) {
      case VOTE_REQUEST -> new VoteRequest(readBoolean(input), input.getLong(), input.getLong());
      case VOTE_RESPONSE -> new VoteResponse(readBoolean(input));
      case APPEND_REQUEST -> readAppendRequest(input);
      case APPEND_RESPONSE ->
          new AppendResponse(
              readBoolean(input),
              input.getLong(),
              input.getLong(),
              input.getLong(),
              input.getLong(),
              readBoolean(input));
      case TIMEOUT_NOW -> new TimeoutNow();
      case TOKEN_REQUEST -> new TokenRequest();
      case TOKEN_GRANT -> new TokenGrant(input.getLong());
      case TOKEN_CLAIM -> new TokenClaim(input.getLong());
      case TOKEN_CONFIRMATION -> new TokenConfirmation();
      case STATE_OFFER ->
          new StateOffer(input.getLong(), input.getLong(), Checkpoint.fromBytes(readBytes(input)));
      case STATE_CHUNK ->
          new StateChunk(input.getLong(), input.getLong(), readBoolean(input), readBytes(input));
      case STATE_RESUME -> new StateResume(input.getLong(), readBytes(input));
      case STATE_ACK -> new StateAck(input.getLong(), input.getLong());
      default -> throw new IllegalArgumentException("Unknown replication message type " + type);
    };
  }

  private static AppendRequest readAppendRequest(ByteBuffer input) {
    long sequence = input.getLong();
    long previousIndex = input.getLong();
    long previousTerm = input.getLong();
    long commitIndex = input.getLong();
    int entryCount = readCount(input, ENTRY_HEADER_BYTES);
    List<Entry> entries = new ArrayList<>(entryCount);
    for (int i = 1; i <= entryCount; i++) {
      entries.add(
          new Entry(
              previousIndex + i,
              input.getLong(),
              EntryType.fromCode(input.get()),
              readBytes(input)));
    }
    return new AppendRequest(sequence, previousIndex, previousTerm, commitIndex, entries);
  }

  private static Health readHealth(ByteBuffer input) {
    byte code = input.get();
    if (code < 0 || code >= HEALTH_CODES.size()) {
      throw new IllegalArgumentException("Unknown replica health code " + code);
    }
    return HEALTH_CODES.get(code);
  }

  private static int readCount(ByteBuffer input, int minElementBytes) {
    int count = input.getInt();
    if (count < 0 || count > input.remaining() / minElementBytes) {
      throw new IllegalArgumentException(
          "Element count " + count + " does not fit in " + input.remaining() + " bytes");
    }
    return count;
  }

  private static byte[] readBytes(ByteBuffer input) {
    byte[] bytes = new byte[readCount(input, 1)];
    input.get(bytes);
    return bytes;
  }

  private static void writeBytes(byte[] bytes, ByteBuffer output) {
    output.putInt(bytes.length).put(bytes);
  }

  private static boolean readBoolean(ByteBuffer input) {
    return input.get() != 0;
  }

  private static byte toByte(boolean value) {
    return (byte) (value ? 1 : 0);
  }
}
