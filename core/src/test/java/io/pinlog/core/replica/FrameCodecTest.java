package io.pinlog.core.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.core.replica.FrameCodec.GroupMessage;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Configuration;
import io.pinlog.raft.Entry;
import io.pinlog.raft.EntryType;
import io.pinlog.raft.Health;
import io.pinlog.raft.Message;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrameCodecTest {
  private static final List<GroupMessage> MESSAGES =
      Stream.<Message.Body>of(
              new Message.VoteRequest(true, 1, 2),
              new Message.VoteResponse(true),
              new Message.AppendRequest(
                  3,
                  4,
                  5,
                  2,
                  List.of(
                      new Entry(5, 6, EntryType.NO_OP, new byte[0]),
                      new Entry(6, 6, EntryType.COMMAND, new byte[] {1, 2}))),
              new Message.AppendResponse(true, 7, 8, 9, 10, false),
              new Message.TimeoutNow(),
              new Message.TokenRequest(),
              new Message.TokenGrant(-22),
              new Message.TokenClaim(23),
              new Message.TokenConfirmation(),
              new Message.StateOffer(
                  11,
                  -12,
                  new Checkpoint(13, 14, new Configuration(List.of(-1L, 2L), List.of(3L)))),
              new Message.StateChunk(15, 16, false, new byte[] {3}),
              new Message.StateResume(22, new byte[] {23}),
              new Message.StateAck(17, Message.StateAck.CLOSED))
          .map(body -> new GroupMessage(18, new Message(19, -20, Health.RECOVERING, 21, body)))
          .toList();

  @Test
  void everyMessageTypeRoundTrips() {
    assertThat(FrameCodec.decodeFrame(ByteBuffer.wrap(FrameCodec.encodeFrame(MESSAGES))))
        .usingRecursiveComparison()
        .isEqualTo(MESSAGES);
  }

  @Test
  void unknownVersionIsRefused() {
    assertThatThrownBy(() -> FrameCodec.decodeFrame(ByteBuffer.wrap(new byte[] {2})))
        .hasMessageContaining("expected version 1, found 2");
  }

  @Test
  void mutatedFrameIsDecodedCompletelyOrRefused() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] original = FrameCodec.encodeFrame(MESSAGES);
    for (int i = 0; i < 50_000; i++) {
      byte[] frame =
          Arrays.copyOf(
              original,
              random.nextBoolean() ? original.length : random.nextInt(1, original.length));
      frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      try {
        assertThat(FrameCodec.encodeFrame(FrameCodec.decodeFrame(ByteBuffer.wrap(frame))))
            .hasSameSizeAs(frame);
      } catch (IllegalArgumentException e) {
        assertThat(e.getMessage()).isNotBlank();
      }
    }
  }
}
