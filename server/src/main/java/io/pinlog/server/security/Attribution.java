package io.pinlog.server.security;

import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.Request;

/** Writes the caller into the requests whose outcome records who asked. */
final class Attribution {
  private Attribution() {}

  static Request attributeRequest(Identity caller, Request request) {
    return switch (request.getOperationCase()) {
      case DEPLOY -> attributeRollout(caller, request);
      case METADATA_COMMAND -> attributeImportActions(caller, request);
      case TOKEN ->
          request.toBuilder().setToken(request.getToken().toBuilder().setCaller(caller)).build();
      default -> request;
    };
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
