package io.pinlog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogMetadataTest {
  private static final Configuration INITIAL = Configuration.ofVoters(List.of(1L, 2L, 3L));
  private static final Configuration GROWN = INITIAL.withLearner(4);

  private final LogMetadata log = new LogMetadata(new Checkpoint(10, 1, INITIAL));

  @BeforeEach
  void appendEntries() {
    log.appendEntry(new Entry(11, 2, EntryType.NO_OP, new byte[0]));
    log.appendEntry(new Entry(12, 2, EntryType.CONFIGURATION, GROWN.toBytes()));
    log.appendEntry(new Entry(13, 3, EntryType.NO_OP, new byte[0]));
  }

  @Test
  void overwritingAConfigurationEntryRestoresThePreviousOne() {
    log.appendEntry(new Entry(12, 4, EntryType.NO_OP, new byte[0]));
    assertThat(log.getLastIndex()).isEqualTo(12);
    assertThat(log.getConfiguration()).isEqualTo(INITIAL);
    assertThat(LongStream.of(10, 11, 12).map(log::getTerm)).containsExactly(1L, 2L, 4L);
  }

  @Test
  void compactionKeepsTheSuffixOnlyIfTheCheckpointMatches() {
    log.compactLog(log.createCheckpoint(12));
    assertThat(log.createCheckpoint(13)).isEqualTo(new Checkpoint(13, 3, GROWN));
    assertThat(log.containsEntry(11, 2)).isFalse();

    log.compactLog(new Checkpoint(12, 5, INITIAL));
    assertThat(log.createCheckpoint(log.getLastIndex())).isEqualTo(new Checkpoint(12, 5, INITIAL));
  }

  @Test
  void gapIsRefused() {
    assertThatThrownBy(() -> log.appendEntry(new Entry(15, 3, EntryType.COMMAND, new byte[0])))
        .hasMessage("Expected a log index from 11 to 14, found 15");
  }
}
