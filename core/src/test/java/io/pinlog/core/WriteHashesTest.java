package io.pinlog.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteHashesTest {
  private static final int LAST_INDEX = 2_048;

  @Test
  void oneAlteredEntryChangesExactlyTheRangesThatContainIt() {
    WriteHashes expected = createHashes(0, -1);
    for (int alteredIndex = 101; alteredIndex <= LAST_INDEX; alteredIndex++) {
      WriteHashes altered = createHashes(100, alteredIndex);
      for (int fromIndex = 256; fromIndex < LAST_INDEX; fromIndex += 256) {
        int toIndex = fromIndex + 256;
        assertThat(
                altered.findHash(fromIndex, toIndex).orElseThrow()
                    != expected.findHash(fromIndex, toIndex).orElseThrow())
            .isEqualTo(alteredIndex > fromIndex && alteredIndex <= toIndex);
      }
    }
  }

  @Test
  void rangeThatWasNotComputedOrIsForgottenHasNoHash() {
    WriteHashes hashes = createHashes(100, -1);

    assertThat(hashes.findHash(0, 256)).isEmpty();
    assertThat(hashes.findHash(257, LAST_INDEX)).isEmpty();
    assertThat(hashes.findHash(256, LAST_INDEX + 1)).isEmpty();
    assertThat(hashes.findHash(LAST_INDEX - 3, LAST_INDEX))
        .isPresent()
        .isEqualTo(createHashes(LAST_INDEX - 3, -1).findHash(LAST_INDEX - 3, LAST_INDEX));
  }

  private static WriteHashes createHashes(int startIndex, int alteredIndex) {
    WriteHashes hashes = new WriteHashes();
    hashes.restartAt(startIndex);
    for (int index = startIndex + 1; index <= LAST_INDEX; index++) {
      hashes.addEntry(index, index == alteredIndex ? 8 : 7);
    }
    return hashes;
  }
}
