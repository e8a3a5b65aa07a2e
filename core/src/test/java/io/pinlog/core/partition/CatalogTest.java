package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.api.v1.StreamTypeOwnership;
import org.junit.jupiter.api.Test;

class CatalogTest {
  @Test
  void addedStreamTypesEqualRebuiltRevisions() {
    Catalog added = Catalog.EMPTY;
    Catalog rebuilt = Catalog.EMPTY;
    for (int index = 0; index < 200; index++) {
      String name = "type-" + index;
      StreamTypeOwnership type = StreamTypeOwnership.newBuilder().setStreamType(name).build();
      Catalog previous = added;
      added = previous.addStreamType(type);
      StoredCatalog.Builder content = rebuilt.getStored().toBuilder().addStreamTypes(type);
      rebuilt = Catalog.createRevision(content, Slots.ALL);

      assertThat(added.getStored()).isEqualTo(rebuilt.getStored());
      assertThat(added.getSerializedSize()).isEqualTo(rebuilt.getStored().getSerializedSize());
      assertThat(added.containsStreamType(name)).isTrue();
      assertThat(previous.containsStreamType(name)).isFalse();
    }
  }
}
