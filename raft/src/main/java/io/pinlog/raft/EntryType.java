package io.pinlog.raft;

/** The kind of a log entry. The codes are part of the disk and wire formats. */
public enum EntryType {
  /** An opaque state machine command. */
  COMMAND(1),
  /** The first entry of a term. */
  NO_OP(2),
  /** An encoded {@link Configuration}, effective as soon as it is appended. */
  CONFIGURATION(3),
  /** A node ID and a nonce. That incarnation becomes healthy when it applies the entry. */
  RECOVERED(4),
  /** The ID of a new group, which takes part of the state and continues the log indexes. */
  SPLIT(5);

  private final byte code;

  EntryType(int code) {
    this.code = (byte) code;
  }

  public byte getCode() {
    return code;
  }

  /** Throws {@link IllegalArgumentException} if {@code code} is unknown. */
  public static EntryType fromCode(byte code) {
    return switch (code) {
      case 1 -> COMMAND;
      case 2 -> NO_OP;
      case 3 -> CONFIGURATION;
      case 4 -> RECOVERED;
      case 5 -> SPLIT;
      default ->
          throw new IllegalArgumentException("Unknown entry type: expected 1 to 5, found " + code);
    };
  }
}
