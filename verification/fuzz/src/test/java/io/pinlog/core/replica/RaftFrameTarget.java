package io.pinlog.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.fuzz.FuzzTarget;
import io.pinlog.raft.CheckpointTarget;
import io.pinlog.raft.Entry;
import io.pinlog.raft.EntryType;
import io.pinlog.raft.Health;
import io.pinlog.raft.Message;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** The encoding of decoded messages survives a round trip. */
public final class RaftFrameTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    return Stream.<Message.Body>of(
            new Message.VoteRequest(false, 9, 2),
            new Message.VoteResponse(false),
            new Message.AppendRequest(
                1, 9, 2, 8, List.of(new Entry(10, 3, EntryType.COMMAND, new byte[5]))),
            new Message.AppendResponse(false, 1, 10, 8, 0, true),
            new Message.TimeoutNow(),
            new Message.StateOffer(1, 2, CheckpointTarget.SAMPLE),
            new Message.StateChunk(1, 0, true, new byte[5]),
            new Message.StateResume(1, new byte[16]),
            new Message.StateAck(1, 0))
        .map(body -> new FrameCodec.GroupMessage(1, new Message(3, 7, Health.HEALTHY, 5, body)))
        .map(message -> FrameCodec.encodeFrame(List.of(message, message)))
        .toList();
  }

  @Override
  public boolean checkInput(byte[] input) {
    List<FrameCodec.GroupMessage> messages;
    try {
      messages = FrameCodec.decodeFrame(ByteBuffer.wrap(input));
    } catch (IllegalArgumentException e) {
      return false;
    }
    byte[] encoded = FrameCodec.encodeFrame(messages);
    assertThat(FrameCodec.encodeFrame(FrameCodec.decodeFrame(ByteBuffer.wrap(encoded))))
        .isEqualTo(encoded);
    return true;
  }
}
