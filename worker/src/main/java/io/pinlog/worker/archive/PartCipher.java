package io.pinlog.worker.archive;

import com.google.protobuf.ByteString;
import io.pinlog.api.RetentionPolicies;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** AES-128-GCM. A key encrypts only one object, so the nonce is constant. */
final class PartCipher {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final GCMParameterSpec PARAMETERS = new GCMParameterSpec(128, new byte[12]);

  private PartCipher() {}

  static ByteString createKey() {
    byte[] key = new byte[RetentionPolicies.ARCHIVE_HASH_BYTES];
    RANDOM.nextBytes(key);
    return ByteString.copyFrom(key);
  }

  static byte[] encryptBytes(ByteString key, byte[] plaintext) throws IOException {
    return runCipher(Cipher.ENCRYPT_MODE, key, plaintext);
  }

  /** Throws unless {@code ciphertext} is exactly what {@code key} has encrypted. */
  static byte[] decryptBytes(ByteString key, byte[] ciphertext) throws IOException {
    return runCipher(Cipher.DECRYPT_MODE, key, ciphertext);
  }

  private static byte[] runCipher(int mode, ByteString key, byte[] input) throws IOException {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(mode, new SecretKeySpec(key.toByteArray(), "AES"), PARAMETERS);
      return cipher.doFinal(input);
    } catch (GeneralSecurityException e) {
      throw new IOException(e.toString(), e);
    }
  }
}
