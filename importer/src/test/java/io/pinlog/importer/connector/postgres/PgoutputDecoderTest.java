package io.pinlog.importer.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PgoutputDecoderTest {
  @Test
  void transactionIdWidensAcrossAWraparoundInBothDirections() {
    for (long recentId :
        new long[] {(1L << 31) - 5, (1L << 31) + 5, (1L << 32) - 5, (7L << 32) + 5}) {
      for (long difference : new long[] {-2_000_000_000, -10, 0, 10, 2_000_000_000}) {
        assertThat(PgoutputDecoder.widenTransactionId((int) (recentId + difference), recentId))
            .isEqualTo(recentId + difference);
      }
    }
  }
}
