package io.pinlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.fuzz.FuzzTarget;
import java.util.List;

/** A decoded checkpoint survives a round trip. */
public final class CheckpointTarget implements FuzzTarget {
  public static final Checkpoint SAMPLE =
      new Checkpoint(4, 2, new Configuration(List.of(1L, 2L, 3L), List.of(4L)));

  @Override
  public List<byte[]> createSeeds() {
    return List.of(SAMPLE.toBytes(), Checkpoint.EMPTY.toBytes());
  }

  @Override
  public boolean checkInput(byte[] input) {
    Checkpoint checkpoint;
    try {
      checkpoint = Checkpoint.fromBytes(input);
    } catch (IllegalArgumentException e) {
      return false;
    }
    assertThat(Checkpoint.fromBytes(checkpoint.toBytes())).isEqualTo(checkpoint);
    return true;
  }
}
