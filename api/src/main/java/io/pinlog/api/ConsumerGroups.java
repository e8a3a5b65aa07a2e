package io.pinlog.api;

import io.pinlog.api.v1.ConsumerGroup;
import io.pinlog.api.v1.ConsumerGroupCommand;
import io.pinlog.api.v1.ConsumerGroupQuery;
import java.util.TreeSet;

/** The limits and defaults of consumer groups. */
public final class ConsumerGroups {
  public static final int MAX_GROUP_COUNT = 128;

  /** The reason of a deletion's refusal while a group has not acknowledged the stream. */
  public static final String GROUP_BEHIND = "CONSUMER_GROUP_BEHIND";

  private static final int MAX_TYPE_COUNT = 64;
  private static final int DEFAULT_ACK_TIMEOUT_MS = 30_000;
  private static final int MIN_ACK_TIMEOUT_MS = 1_000;
  private static final int MAX_ACK_TIMEOUT_MS = 3_600_000;
  private static final int MAX_CURSOR_BYTES = 16 << 10;

  private ConsumerGroups() {}

  /** Validates {@code group}, applies the defaults and sorts its types. */
  public static ConsumerGroup normalizeGroup(ConsumerGroup group) {
    validateGroup(group);
    return ConsumerGroup.newBuilder()
        .setName(group.getName())
        .addAllStreamTypes(new TreeSet<>(group.getStreamTypesList()))
        .setFromLatest(group.getFromLatest())
        .setAckTimeoutMs(
            group.getAckTimeoutMs() == 0 ? DEFAULT_ACK_TIMEOUT_MS : group.getAckTimeoutMs())
        .setHoldsDeletions(!group.hasHoldsDeletions() || group.getHoldsDeletions())
        .build();
  }

  public static void validateName(String name) {
    StreamIds.validateName("consumer group", name);
  }

  public static boolean includesType(ConsumerGroup group, String streamType) {
    return group.getStreamTypesCount() == 0 || group.getStreamTypesList().contains(streamType);
  }

  static void validateCommand(ConsumerGroupCommand command) {
    validateGroup(command.getGroup());
    FieldChecker checker = new FieldChecker("Consumer group", command.getGroup().getName());
    checker.checkNotNegative("id", command.getId());
    checker.checkLimit(
        "bytes in a cursor", command.getAcquire().getEnd().getSerializedSize(), MAX_CURSOR_BYTES);
  }

  static void validateQuery(ConsumerGroupQuery query) {
    if (!query.hasList()) {
      validateGroup(
          ConsumerGroup.newBuilder()
              .setName(query.getName())
              .addAllStreamTypes(query.getStreamTypesList())
              .build());
    }
  }

  private static void validateGroup(ConsumerGroup group) {
    validateName(group.getName());
    FieldChecker checker = new FieldChecker("Consumer group", group.getName());
    checker.checkLimit("stream types", group.getStreamTypesCount(), MAX_TYPE_COUNT);
    group.getStreamTypesList().forEach(type -> StreamIds.validateName("stream type", type));
    if (group.getAckTimeoutMs() != 0) {
      checker.checkRange(
          "an ack timeout in ms", group.getAckTimeoutMs(), MIN_ACK_TIMEOUT_MS, MAX_ACK_TIMEOUT_MS);
    }
  }
}
