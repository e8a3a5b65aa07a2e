package io.pinlog.api;

/** Constants and size limits on which every process must agree. */
public final class Protocol {
  /** The {@code format_version} of request batches, on the wire and in the log. */
  public static final int FORMAT_VERSION = 1;

  public static final int METADATA_GROUP_ID = 0;

  public static final String DEFAULT_ADDRESS = "127.0.0.1:7400";

  /**
   * The prefix of the metadata key that reserves a stream type. Its value is the UTF-8 name of the
   * type's application, or empty for a type that is used without the workflow SDK.
   */
  public static final String STREAM_TYPE_KEY_PREFIX = "stream-type/";

  /** The prefix of the metadata key that reserves a projection name for an application. */
  public static final String PROJECTION_KEY_PREFIX = "application/projection/";

  /** Membership and placement, which only nodes write. */
  public static final String CLUSTER_KEY_PREFIX = "cluster/";

  public static final String TOKEN_KEY_PREFIX = "token/";

  /** In a token's metadata key, between the hash of the signing key and the revoked name. */
  public static final String REVOCATION_KEY_INFIX = "/revoked/";

  /** The reason of an {@code UNAVAILABLE} that names the groups which lack a revocation. */
  public static final String REVOCATION_INCOMPLETE_REASON = "REVOCATION_INCOMPLETE";

  /** At feature level 3: the call may be older than a refusal, and so would its next attempt. */
  public static final String ATTEMPT_SUPERSEDED_REASON = "ATTEMPT_SUPERSEDED";

  /** At feature level 3: a sender that still waits repeats the attempt with a later echoed time. */
  public static final String ATTEMPT_OUTDATED_REASON = "ATTEMPT_OUTDATED";

  public static final String APPLICATION_STATE_KEY_PREFIX = "application/state/";

  /** Followed by a release's SHA-256 in hexadecimal. The value is its manifest. */
  public static final String RELEASE_KEY_PREFIX = "release/";

  /** The value is unique to the restore that created this cluster. Absent in other clusters. */
  public static final String RESTORE_ID_KEY = "restore/id";

  /** Followed by the ID of each cluster from whose backups this one descends. */
  public static final String RESTORE_ORIGIN_KEY_PREFIX = "restore/origin/";

  /** Exists from before a restore's activation until that restore has written all token entries. */
  public static final String PENDING_TOKEN_RESTORE_KEY = "restore/pending-tokens";

  /**
   * A {@code MetadataCommand} with the revocation of the token that runs a restore, until that is
   * written after the activation.
   */
  public static final String DEFERRED_REVOCATION_KEY = "restore/deferred-revocation";

  /** Exists in a standby until its promotion has restored the metadata. The value is its URL. */
  public static final String STANDBY_KEY = "restore/standby";

  /** Replaces {@link #STANDBY_KEY}. The value is a {@code Promotion}. */
  public static final String PROMOTION_KEY = "restore/promotion";

  /**
   * Exists in the standby of a restored cluster, which refuses the tokens that its primary does.
   */
  public static final String LISTED_TOKENS_ONLY_KEY = "token/listed-only";

  /** Followed by the key of a token's record in the primary of such a standby. */
  public static final String PRIMARY_TOKEN_KEY_PREFIX = "token/primary/";

  /** The backup ID of a standby's partitions, until a promotion has chosen a cut. */
  public static final String STANDBY_BACKUP_ID = "standby";

  public static final String IMPORT_KEY_PREFIX = "import/";
  public static final String IMPORT_PROGRESS_KEY_PREFIX = IMPORT_KEY_PREFIX + "progress/";
  public static final String IMPORT_DEFINITION_KEY_PREFIX = IMPORT_KEY_PREFIX + "definition/";
  public static final String IMPORT_VERIFICATION_KEY_PREFIX = IMPORT_KEY_PREFIX + "verification/";

  public static final int MAX_EVENT_BYTES = 4 << 20;

  /** All records of one append, with their decisions. */
  public static final int MAX_APPEND_BYTES = 16 << 20;

  /** The records of one append from a client. A partition applies nothing else meanwhile. */
  public static final int MAX_APPEND_RECORD_COUNT = 20_000;

  public static final int MAX_MESSAGE_BYTES = 32 << 20;

  /** A worker briefly holds three copies of a JAR while it loads it, in a default heap of 1 GiB. */
  public static final int MAX_RELEASE_BYTES = 128 << 20;

  public static final int MAX_NAME_LENGTH = 128;
  public static final int MAX_KEY_LENGTH = 1024;
  public static final int MAX_REQUEST_ID_LENGTH = 256;

  /** The request IDs in one {@code FindRequestsRequest}. */
  public static final int MAX_LOOKUP_COUNT = 4096;

  private Protocol() {}

  /** Returns the heap that a pending request uses, which is also its cost in credit. */
  public static int computeRequestCost(int serializedBytes) {
    return serializedBytes + 1024;
  }
}
