package io.pinlog.simulator.workload;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.MetadataCommand;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.MetadataQuery;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.metadata.MetadataStateMachine;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Coverage.Path;
import io.pinlog.simulator.kernel.Invariant;
import io.pinlog.simulator.kernel.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/** Clients that race to compare-and-set one key of the metadata group. */
public final class MetadataWorkload implements Workload {
  static final Request READ_REQUEST =
      Request.newBuilder().setMetadataQuery(MetadataQuery.newBuilder().setKey("key")).build();

  private final Scheduler scheduler;
  private final Coverage coverage;
  private final Map<String, Response> responsesByRequestId = new HashMap<>();

  /** Every value that the key has had. The default instance stands for an absent key. */
  private final List<MetadataEntry> versions =
      new ArrayList<>(List.of(MetadataEntry.getDefaultInstance()));

  private int requestCount;

  public MetadataWorkload(Scheduler scheduler, Coverage coverage) {
    this.scheduler = scheduler;
    this.coverage = coverage;
  }

  public static Request createWrite(String requestId, long expectedRevision) {
    MetadataEntry.Builder entry =
        MetadataEntry.newBuilder()
            .setKey(READ_REQUEST.getMetadataQuery().getKey())
            .setValue(ByteString.copyFromUtf8(requestId))
            .setRevision(expectedRevision);
    return Request.newBuilder()
        .setMetadataCommand(MetadataCommand.newBuilder().setRequestId(requestId).addEntries(entry))
        .build();
  }

  @Override
  public GroupStateMachine createStateMachine(HistoryStore store) {
    return new MetadataStateMachine(store);
  }

  @Override
  public Supplier<Operation> createClient() {
    AtomicLong knownRevision = new AtomicLong();
    return () -> {
      if (scheduler.drawBoolean(0.5)) {
        return new Operation(
            createWrite("w" + ++requestCount, knownRevision.get()),
            response -> knownRevision.set(response.getMetadata().getRevision()));
      }
      MetadataEntry oldestAllowed = versions.getLast();
      return new Operation(
          READ_REQUEST,
          response -> {
            MetadataEntry entry = getEntry(response);
            Invariant.LINEARIZABLE_READ.checkCondition(
                entry.getRevision() >= oldestAllowed.getRevision() && versions.contains(entry),
                () -> "expected " + oldestAllowed + " or a later version, found " + entry);
            coverage.incrementCount(Path.READ_COMPLETED);
            knownRevision.set(entry.getRevision());
          });
    };
  }

  @Override
  public void onCommitted(long index, Request command, Response response) {
    Response original =
        responsesByRequestId.putIfAbsent(command.getMetadataCommand().getRequestId(), response);
    if (original != null) {
      Invariant.DEDUPLICATION.checkCondition(
          response.equals(original),
          () -> "a retry returned " + response + " instead of " + original);
      return;
    }
    MetadataEntry write = command.getMetadataCommand().getEntries(0);
    long revision = versions.getLast().getRevision();
    boolean current = write.getRevision() == revision;
    Invariant.COMPARE_AND_SET.checkCondition(
        current
            ? response.getMetadata().getRevision() > revision
            : response.getFailure().getCode() == ErrorCode.CONFLICT,
        () -> "at revision " + revision + ", " + write + " returned " + response);
    coverage.incrementCount(current ? Path.METADATA_WRITTEN : Path.METADATA_CONFLICT);
    if (current) {
      versions.add(write.toBuilder().setRevision(response.getMetadata().getRevision()).build());
    }
  }

  @Override
  public void checkFinalState(Function<Request, Response> replica) {
    MetadataEntry entry = getEntry(replica.apply(READ_REQUEST));
    Invariant.DURABILITY.checkCondition(
        entry.equals(versions.getLast()),
        () -> "expected " + versions.getLast() + ", found " + entry);
  }

  private static MetadataEntry getEntry(Response response) {
    return response.getMetadata().getEntriesList().stream()
        .findFirst()
        .orElse(MetadataEntry.getDefaultInstance());
  }
}
