package io.pinlog.server.security;

import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.WorkflowRequest;

/** Writes the caller into the requests whose outcome records who asked. */
final class Attribution {
  private Attribution() {}

  static Request attributeRequest(Identity caller, Request request) {
    return switch (request.getOperationCase()) {
      case WORKFLOW -> attributeStep(caller, request);
      case DEPLOY -> attributeRollout(caller, request);
      case METADATA_COMMAND -> attributeImportActions(caller, request);
      case TOKEN ->
          request.toBuilder().setToken(request.getToken().toBuilder().setCaller(caller)).build();
      default -> request;
    };
  }

  /** Without security, nothing is known about a caller, so its records name none. */
  private static Request attributeStep(Identity caller, Request request) {
    WorkflowRequest step = request.getWorkflow();
    String current =
        switch (step.getOperationCase()) {
          case SIGNAL -> step.getSignal().getCaller();
          case CANCEL -> step.getCancel().getCaller();
          case REQUEST_CANCEL -> step.getRequestCancel().getCaller();
          default -> null;
        };
    String name = caller.equals(Identities.ANONYMOUS) ? "" : caller.getName();
    // A node that forwards a request has already named the original caller.
    if (current == null || current.equals(name) || caller.equals(Identities.NODE)) {
      return request;
    }
    Request.Builder attributed = request.toBuilder();
    switch (step.getOperationCase()) {
      case SIGNAL -> attributed.getWorkflowBuilder().getSignalBuilder().setCaller(name);
      case CANCEL -> attributed.getWorkflowBuilder().getCancelBuilder().setCaller(name);
      default -> attributed.getWorkflowBuilder().getRequestCancelBuilder().setCaller(name);
    }
    return attributed.build();
  }

  private static Request attributeRollout(Identity caller, Request request) {
    // A node that forwards a request has already named the original caller.
    boolean forwarded =
        caller.equals(Identities.NODE)
            && !request.getDeploy().getRollout().getRequestedBy().isEmpty();
    if (forwarded || !request.getDeploy().hasRollout()) {
      return request;
    }
    Request.Builder attributed = request.toBuilder();
    attributed.getDeployBuilder().getRolloutBuilder().setRequestedBy(caller.getName());
    return attributed.build();
  }

  private static Request attributeImportActions(Identity caller, Request request) {
    Request.Builder attributed = request.toBuilder();
    for (MetadataEntry.Builder entry :
        attributed.getMetadataCommandBuilder().getEntriesBuilderList()) {
      if (entry.hasValue() && entry.getKey().startsWith(Protocol.IMPORT_PROGRESS_KEY_PREFIX)) {
        try {
          ImportProgress.Builder progress = ImportProgress.newBuilder().mergeFrom(entry.getValue());
          progress.getActionsBuilderList().stream()
              .filter(action -> action.getRequestedBy().isEmpty())
              .forEach(action -> action.setRequestedBy(caller.getName()));
          entry.setValue(progress.build().toByteString());
        } catch (InvalidProtocolBufferException e) {
          throw new PinlogException(
              ErrorCode.INVALID_ARGUMENT,
              "Metadata key %.200s: expected an ImportProgress value".formatted(entry.getKey()),
              e);
        }
      }
    }
    return attributed.build();
  }
}
