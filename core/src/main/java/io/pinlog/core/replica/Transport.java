package io.pinlog.core.replica;

import io.pinlog.core.replica.FrameCodec.GroupMessage;
import java.util.List;

/** Carries frames between nodes. Frames may be lost, duplicated or reordered, not altered. */
public interface Transport {
  /** The host never sends a larger frame. */
  int MAX_FRAME_BYTES = 48 << 20;

  /**
   * Queues {@code messages} as one {@link FrameCodec} frame for the peer's {@code
   * ReplicaHost.receiveFrame}. Called on the event loop; must not block. An empty queue accepts any
   * size.
   *
   * @return false if the frame was dropped because the peer is unreachable or its queue is full
   */
  boolean sendFrame(long peerId, List<GroupMessage> messages);

  /**
   * Returns false while the peer's queue is above its high-water mark (a few MiB). The host then
   * withholds entries and state chunks, and sends only small control messages.
   */
  boolean isWritable(long peerId);
}
