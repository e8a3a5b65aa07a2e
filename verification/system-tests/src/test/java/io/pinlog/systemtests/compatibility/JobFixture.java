package io.pinlog.systemtests.compatibility;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.LeasedEffect;
import io.pinlog.api.v1.Payload;
import io.pinlog.client.ConsumerGroupClient;
import io.pinlog.client.EffectClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ScheduleClient;
import io.pinlog.client.SearchClient;
import io.pinlog.systemtests.worker.AccountClient;
import java.time.Duration;
import java.time.Instant;

/** What {@code scripts/create-compatibility-fixture} stores from feature level 4. */
final class JobFixture {
  private JobFixture() {}

  static void assertJobsContinue(PinlogClient client) {
    AccountClient jobs = new AccountClient(client);
    assertThat(new ConsumerGroupClient(client).getGroup("jobs").getPendingPartitionCount())
        .isPositive();

    EffectClient effects = new EffectClient(client, "job", "render");
    LeasedEffect lease = await(effects.pollEffects("test", 1, Duration.ofMinutes(2))).getFirst();
    assertThat(lease.getAttempt()).isEqualTo(2);
    assertThat(lease.getProgress().toStringUtf8()).isEqualTo("7");
    await(
        effects.completeEffect(
            lease.getLeaseToken(),
            Payload.newBuilder()
                .setType("Finish")
                .setSchemaVersion(1)
                .setData(ByteString.copyFromUtf8("{\"total\":7}"))
                .build()));
    waitUntil(() -> jobs.getBalance("job/parent") == 7);
    SearchClient search = new SearchClient(client);
    waitUntil(() -> search.getIndex("job", "totals").getBuilt());
    waitUntil(() -> search.searchWorkflows("job", "total = 7").getHeadsCount() == 2);

    new ScheduleClient(client).triggerSchedule("job", "yearly", Instant.now().minusSeconds(60));
    waitUntil(() -> search.searchWorkflows("job", "total = 0").getHeadsCount() == 1);
  }
}
