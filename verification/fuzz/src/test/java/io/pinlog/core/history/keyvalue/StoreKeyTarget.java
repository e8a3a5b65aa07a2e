package io.pinlog.core.history.keyvalue;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.fuzz.FuzzTarget;
import java.util.Arrays;
import java.util.List;

/** Key components survive a round trip, and keys and scan bounds sort like their values. */
public final class StoreKeyTarget implements FuzzTarget {
  private static final int KEY_BYTES = 22;

  @Override
  public List<byte[]> createSeeds() {
    return List.of(
        new KeyBuilder().addSlot(0xffff).addInt(-1).addLong(-1).addLong(0).build().toByteArray());
  }

  @Override
  public boolean checkInput(byte[] input) {
    ByteString key = ByteString.copyFrom(Arrays.copyOf(input, KEY_BYTES));
    long first = Keys.decodeLong(key, 6);
    long second = Keys.decodeLong(key, 14);
    assertThat(
            new KeyBuilder()
                .addSlot(Keys.decodeSlot(key, 0))
                .addInt(Keys.decodeInt(key, 2))
                .addLong(first)
                .addLong(second)
                .build())
        .isEqualTo(key);
    assertThat(compareKeys(Keys.encodeLong(first), Keys.encodeLong(second)))
        .isEqualTo(Integer.signum(Long.compare(first, second)));
    ByteString prefix = ByteString.copyFrom(input);
    ByteString end = Keys.getPrefixEnd(prefix);
    if (end == null) {
      assertThat(prefix).allMatch(value -> value == -1);
    } else {
      assertThat(compareKeys(prefix.concat(key), end)).isNegative();
    }
    return true;
  }

  private static int compareKeys(ByteString left, ByteString right) {
    return Integer.signum(KeyLayout.KEY_ORDER.compare(left.toByteArray(), right.toByteArray()));
  }
}
