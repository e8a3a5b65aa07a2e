package io.pinlog.core.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MeteredTransactionTest {
  /** Pinlog 0.2.0 applies such an entry, so refusing it would make the replicas differ. */
  @Test
  void repeatedKeyDoesNotCountTowardsTheLimit() {
    MeteredTransaction transaction =
        new MeteredTransaction(
            Reflection.newProxy(HistoryTransaction.class, (_, _, _) -> true), new WriteHasher());
    byte[] key = new byte[4_096];
    long writeCount = MeteredTransaction.MAX_ENTRY_BYTES / key.length + 10_000;
    for (int index = 0; index < writeCount; index++) {
      transaction.deleteValue(Table.DUE_TASKS, ByteString.copyFrom(key));
    }

    assertThatThrownBy(
            () -> {
              for (int index = 0; index < writeCount; index++) {
                transaction.deleteValue(
                    Table.DUE_TASKS, ByteString.copyFrom(ByteBuffer.wrap(key).putInt(0, index)));
              }
            })
        .isInstanceOf(PinlogException.class);
  }

  @Test
  void refusesEveryWriteFromTheOneThatNoMemtableCouldHold() {
    List<String> calls = new ArrayList<>();
    MeteredTransaction transaction =
        new MeteredTransaction(
            Reflection.newProxy(
                HistoryTransaction.class, (_, method, _) -> calls.add(method.getName())),
            new WriteHasher());
    ByteString value = ByteString.copyFrom(new byte[1 << 20]);
    for (int index = 1; index < MeteredTransaction.MAX_ENTRY_BYTES >> 20; index++) {
      transaction.putValue(Table.DUE_TASKS, ByteString.EMPTY, value);
    }
    transaction.rollbackToSavepoint();
    calls.clear();

    assertThatThrownBy(() -> transaction.putValue(Table.DUE_TASKS, ByteString.EMPTY, value))
        .isInstanceOf(PinlogException.class);
    assertThatThrownBy(() -> transaction.deleteValue(Table.DUE_TASKS, ByteString.EMPTY))
        .isInstanceOf(PinlogException.class);

    assertThat(calls).isEmpty();
    assertThat(transaction.isExhausted()).isTrue();
  }
}
