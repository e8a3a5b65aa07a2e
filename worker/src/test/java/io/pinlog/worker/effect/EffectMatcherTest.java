package io.pinlog.worker.effect;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.AwaitGrantsRequest;
import io.pinlog.api.v1.AwaitPermitsRequest;
import io.pinlog.api.v1.EffectGrant;
import io.pinlog.api.v1.EffectOffer;
import io.pinlog.api.v1.EffectRateLimit;
import io.pinlog.worker.environment.SystemEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EffectMatcherTest {
  private final EffectMatcher matcher = new EffectMatcher(new SystemEnvironment());

  @Test
  void pollsOfManyPartitionsTakeTurnsAndNameFewOfThem() throws InterruptedException {
    IntStream.range(0, 1_024).forEach(slot -> matcher.addOffer(createOffer(slot, 2, 100).build()));
    List<Integer> slots = new ArrayList<>();
    for (int count = 0; count < 1_024; count++) {
      pollGrants(1).forEach(grant -> slots.add(grant.getSlot()));
    }
    assertThat(slots).isEqualTo(IntStream.range(0, 1_024).boxed().toList());

    assertThat(pollGrants(100)).hasSize(16).allMatch(grant -> grant.getCount() == 1);
    assertThat(matcher.getStatus().getReadyCount()).isEqualTo(1_024 - 16);
  }

  @Test
  void grantsOfOnePollAreBoundedInBytes() throws InterruptedException {
    matcher.addOffer(createOffer(0, 100, 3 << 20).build());
    matcher.addOffer(createOffer(1, 100, 3 << 20).build());
    assertThat(pollGrants(100)).extracting(EffectGrant::getCount).containsExactly(2);
  }

  @Test
  void pollsAndLocalAttemptsShareTheLimitOfTheNewestGeneration() throws InterruptedException {
    var limit = EffectRateLimit.newBuilder().setAttemptsPerSecond(0.001).setGeneration(2);
    var permits = AwaitPermitsRequest.newBuilder().setMaxCount(50).setRateLimit(limit);
    assertThat(matcher.awaitPermits(permits.build()).getPermitCount()).isEqualTo(1);

    EffectOffer.Builder offer = createOffer(0, 100, 100);
    matcher.addOffer(offer.setRateLimit(EffectRateLimit.newBuilder().setGeneration(1)).build());
    assertThat(pollGrants(100)).isEmpty();
    matcher.addOffer(offer.setRateLimit(EffectRateLimit.newBuilder().setGeneration(3)).build());
    assertThat(pollGrants(100)).extracting(EffectGrant::getCount).containsExactly(100);
  }

  private static EffectOffer.Builder createOffer(int slot, int count, int requestBytes) {
    return EffectOffer.newBuilder()
        .setSlot(slot)
        .setReadyCount(count)
        .setMaxRequestBytes(requestBytes);
  }

  private List<EffectGrant> pollGrants(int maxCount) throws InterruptedException {
    return matcher
        .awaitGrants(AwaitGrantsRequest.newBuilder().setMaxCount(maxCount).build())
        .getGrantsList();
  }
}
