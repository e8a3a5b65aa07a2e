package io.pinlog.storage.runs.file;

import io.pinlog.core.replica.CorruptDataException;
import java.nio.ByteBuffer;

/** Blocked Bloom filters: a hash sets two bits in each of four adjacent words. */
public final class BloomFilters {
  /** About one absent key in 2,000 passes. */
  private static final int BITS_PER_KEY = 20;

  static final int BLOCK_WORDS = 4;
  static final int BLOCK_BYTES = BLOCK_WORDS * Long.BYTES;
  private static final int WORD_SELECTOR_BITS = 12;

  /** Spreads the low bits upwards, because the hashes in one section may share their high bits. */
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final long[] EMPTY = new long[BLOCK_WORDS];

  private BloomFilters() {}

  /** Returns a shared filter that contains no hash. */
  public static long[] getEmptyFilter() {
    return EMPTY;
  }

  /** Returns a frame, without its header, that holds the filter of {@code hashes}. */
  public static byte[] buildFrame(long[] hashes, int hashCount) {
    long[] words =
        new long[BLOCK_WORDS * Math.ceilDiv(hashCount * BITS_PER_KEY, BLOCK_BYTES * Byte.SIZE)];
    for (int index = 0; index < hashCount; index++) {
      int first = getFirstWord(words, hashes[index]);
      long bits = hashes[index] * MULTIPLIER;
      words[first] |= getMask(bits, 0);
      words[first + 1] |= getMask(bits, 1);
      words[first + 2] |= getMask(bits, 2);
      words[first + 3] |= getMask(bits, 3);
    }
    ByteBuffer frame = ByteBuffer.allocate(Frames.HEADER_BYTES + words.length * Long.BYTES);
    frame.position(Frames.HEADER_BYTES).asLongBuffer().put(words);
    return frame.array();
  }

  static long[] decodeFilter(Frames.Content content) {
    if (content.length == 0 || content.length % BLOCK_BYTES != 0) {
      throw new CorruptDataException(
          "Expected a filter of a multiple of %d bytes, found %d"
              .formatted(BLOCK_BYTES, content.length));
    }
    long[] words = new long[content.length / Long.BYTES];
    ByteBuffer.wrap(content.bytes, content.offset, content.length).asLongBuffer().get(words);
    return words;
  }

  /** Has no branch on the words, so that the cache misses in several filters overlap. */
  public static boolean mayContain(long[] words, long hash) {
    int first = getFirstWord(words, hash);
    long bits = hash * MULTIPLIER;
    return ((getMask(bits, 0) & ~words[first])
            | (getMask(bits, 1) & ~words[first + 1])
            | (getMask(bits, 2) & ~words[first + 2])
            | (getMask(bits, 3) & ~words[first + 3]))
        == 0;
  }

  /** Returns the index of the group of words for {@code hash}. */
  static int selectGroup(int groupCount, long hash) {
    return (int) (((hash & 0xffff) * groupCount) >>> Short.SIZE);
  }

  /** Tests {@code hash} in one word of its group. */
  static boolean matchesWord(long word, int wordIndex, long hash) {
    return (getMask(hash * MULTIPLIER, wordIndex) & ~word) == 0;
  }

  private static int getFirstWord(long[] words, long hash) {
    return BLOCK_WORDS * selectGroup(words.length / BLOCK_WORDS, hash);
  }

  private static long getMask(long bits, int word) {
    long selector = bits >>> (Short.SIZE + WORD_SELECTOR_BITS * word);
    return (1L << selector) | (1L << (selector >>> (WORD_SELECTOR_BITS / 2)));
  }
}
