package io.pinlog.core.replica.host;

import io.pinlog.core.replica.FrameCodec;
import io.pinlog.core.replica.FrameCodec.GroupMessage;
import io.pinlog.core.replica.Transport;
import io.pinlog.raft.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Coalesces the messages of all groups into one frame per peer. */
final class Outbox {
  private static final int TARGET_FRAME_BYTES = 256 << 10;

  private static final class PendingFrame {
    final List<GroupMessage> messages = new ArrayList<>();
    int sizeBytes;
  }

  private final Transport transport;
  private final Map<Long, PendingFrame> frames = new LinkedHashMap<>();

  Outbox(Transport transport) {
    this.transport = transport;
  }

  void addMessage(long peerId, int groupId, Message message) {
    PendingFrame frame = frames.computeIfAbsent(peerId, _ -> new PendingFrame());
    frame.messages.add(new GroupMessage(groupId, message));
    frame.sizeBytes += FrameCodec.computeSize(message);
    if (frame.sizeBytes >= TARGET_FRAME_BYTES) {
      frames.remove(peerId);
      sendFrame(peerId, frame);
    }
  }

  void sendFrames() {
    frames.forEach(this::sendFrame);
    frames.clear();
  }

  /** A dropped frame needs no handling: the next heartbeat detects the gap. */
  private void sendFrame(long peerId, PendingFrame frame) {
    transport.sendFrame(peerId, frame.messages);
  }
}
