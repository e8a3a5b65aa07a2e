package io.pinlog.server.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.server.membership.ClusterNodeConfig;
import io.pinlog.server.membership.DataDirectory;
import io.pinlog.server.membership.Membership;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedGroupsTest {
  @Test
  void markIsDurableAtOnceAndLastsUntilTheReplicaHasCaughtUp(@TempDir Path parent)
      throws IOException {
    Path path = parent.resolve("data");
    try (DataDirectory data = DataDirectory.open(path)) {
      DamagedGroups damaged =
          new DamagedGroups(
              new Membership(
                  data, new ClusterNodeConfig(path, "127.0.0.1:7400", List.of(), "", _ -> {})));

      damaged.addGroup(1);
      assertThat(data.loadNodeFile().getDamagedGroupIdsList()).containsExactly(1);

      // The first status that is read may precede the corruption.
      damaged.retainGroups(_ -> false);
      damaged.retainGroups(_ -> true);
      assertThat(data.loadNodeFile().getDamagedGroupIdsList()).containsExactly(1);

      damaged.retainGroups(_ -> false);
      assertThat(data.loadNodeFile().getDamagedGroupIdsList()).isEmpty();
    }
  }
}
