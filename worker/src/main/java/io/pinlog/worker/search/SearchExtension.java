package io.pinlog.worker.search;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.extension.WorkerExtension;
import java.util.LinkedHashMap;
import java.util.Map;

/** Runs an {@link Indexer} for each partition that the node leads. The store answers searches. */
public final class SearchExtension implements WorkerExtension {
  private final WorkerContext context;

  /** The keys have no configuration index. */
  private final Map<LedGroup, Indexer> indexers = new LinkedHashMap<>();

  private boolean closed;

  public SearchExtension(WorkerContext context) {
    this.context = context;
  }

  @Override
  public Request.OperationCase getOperationCase() {
    return Request.OperationCase.OPERATION_NOT_SET;
  }

  @Override
  public Response handleRequest(Request request) {
    throw new PinlogException(
        ErrorCode.INVALID_ARGUMENT, "Expected a request for a worker, found none");
  }

  @Override
  public synchronized void onAssignmentChanged(Assignment assignment) {
    Map<LedGroup, Indexer> previous = new LinkedHashMap<>(indexers);
    indexers.clear();
    for (LedGroup group : assignment.getGroupsList()) {
      if (!closed
          && group.getGroupId() != Protocol.METADATA_GROUP_ID
          && group.getFeatureLevel() >= FeatureLevels.FOURTH_LEVEL) {
        LedGroup key = group.toBuilder().clearConfigurationIndex().build();
        Indexer known = previous.remove(key);
        Indexer indexer = known == null ? Indexer.start(context, key) : known;
        indexer.observeConfiguration(group.getConfigurationIndex());
        indexers.put(key, indexer);
      }
    }
    previous.values().forEach(Indexer::close);
  }

  @Override
  public synchronized void close() {
    closed = true;
    onAssignmentChanged(Assignment.getDefaultInstance());
  }
}
