package io.pinlog.storage.wal;

/** Packs a segment sequence and a record offset into one long, which increases in log order. */
final class Locations {
  private Locations() {}

  static long createLocation(long sequence, long offset) {
    return (long) Math.toIntExact(sequence) << Integer.SIZE | Math.toIntExact(offset);
  }

  static long getSequence(long location) {
    return location >>> Integer.SIZE;
  }

  static long getOffset(long location) {
    return (int) location;
  }
}
