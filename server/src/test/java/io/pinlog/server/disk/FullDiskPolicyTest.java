package io.pinlog.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.DiskStatus;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.WriteValuesRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullDiskPolicyTest {
  /** A voter is writable (w), full (f) or unreachable (-). */
  @ParameterizedTest
  @CsvSource({
    "w,false",
    "f,true",
    "wwf,false",
    "wff,true",
    "wf-,true",
    "w--,false",
    "wwwf-,false",
    "wwf--,true"
  })
  void groupRefusesOnlyIfACommitNeedsAFullDisk(String voters, boolean refused) {
    Map<Long, DiskStatus> disks = new HashMap<>();
    for (int index = 0; index < voters.length(); index++) {
      if (voters.charAt(index) != '-') {
        disks.put(
            (long) index, DiskStatus.newBuilder().setFull(voters.charAt(index) == 'f').build());
      }
    }
    List<Long> voterIds = LongStream.range(0, voters.length()).boxed().toList();

    assertThat(
            FullDiskPolicy.findRefusal(1, voterIds, disks, ClusterMap.getDefaultInstance()) != null)
        .isEqualTo(refused);
  }

  @Test
  void deletionOfRowsWithTheirCheckpointAddsNoData() {
    Request.Builder command = Request.newBuilder();
    WriteValuesRequest.Builder write = command.getStoreCommandBuilder().getWriteValuesBuilder();
    write.addEntries(createEntry("checkpoint").setValue(ByteString.copyFromUtf8("new")));
    write.addExpectedEntries(createEntry("checkpoint"));
    assertThat(FullDiskPolicy.addsData(command.build())).as("a first checkpoint").isTrue();

    write.getExpectedEntriesBuilder(0).setValue(ByteString.copyFromUtf8("old"));
    assertThat(FullDiskPolicy.addsData(command.build())).as("a replaced checkpoint").isFalse();

    write.addEntries(createEntry("deleted row"));
    assertThat(FullDiskPolicy.addsData(command.build())).as("a deleted row").isFalse();

    write.addEntries(createEntry("new row").setValue(ByteString.EMPTY));
    assertThat(FullDiskPolicy.addsData(command.build())).as("a new row").isTrue();
  }

  private static KeyValue.Builder createEntry(String key) {
    return KeyValue.newBuilder().setKey(ByteString.copyFromUtf8(key));
  }
}
