package io.pinlog.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** SHA-256 and CRC32C, and the text form of a hash. */
public final class Hashes {
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(Hashes::createSha256);

  private Hashes() {}

  /**
   * The provider lookup costs more than hashing a short input; {@link #computeSha256} avoids it.
   */
  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JVM does not provide SHA-256", e);
    }
  }

  public static ByteString computeSha256(byte[] bytes) {
    MessageDigest digest = SHA_256.get();
    digest.reset(); // A StackOverflowError may have ended the previous call.
    return UnsafeByteOperations.unsafeWrap(digest.digest(bytes));
  }

  public static int computeCrc32c(ByteString bytes) {
    CRC32C checksum = new CRC32C();
    ByteSlices.visitSlices(bytes, checksum::update);
    return (int) checksum.getValue();
  }

  public static String formatHex(ByteString bytes) {
    return HexFormat.of().formatHex(bytes.toByteArray());
  }
}
