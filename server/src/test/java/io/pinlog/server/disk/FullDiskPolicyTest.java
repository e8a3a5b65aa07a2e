package io.pinlog.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.DiskStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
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
}
