package io.pinlog.api;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** SHA-256 and CRC32C, and the text form of a hash. */
public final class Hashes {
  private Hashes() {}

  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JVM does not provide SHA-256", e);
    }
  }

  public static ByteString computeSha256(byte[] bytes) {
    return ByteString.copyFrom(createSha256().digest(bytes));
  }

  public static int computeCrc32c(ByteString bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.asReadOnlyByteBuffer());
    return (int) checksum.getValue();
  }

  public static String formatHex(ByteString bytes) {
    return HexFormat.of().formatHex(bytes.toByteArray());
  }
}
