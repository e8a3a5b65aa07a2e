package io.pinlog.client.internal;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamRecord;
import java.util.Map;

/** Protobuf encodes an unpaired surrogate as '?', which would merge different IDs. */
public final class Identifiers {
  private Identifiers() {}

  /** Throws {@code INVALID_ARGUMENT} if an ID or a key in {@code request} has no UTF-8 form. */
  public static void checkEncodable(Request request) {
    // Signals and appends are too frequent for reflection.
    if (request.getWorkflow().hasSignal()) {
      SignalRequest signal = request.getWorkflow().getSignal();
      checkText("stream_id", signal.getStreamId());
      checkText("request_id", signal.getRequestId());
    } else if (request.getStoreCommand().hasAppend()) {
      AppendRequest append = request.getStoreCommand().getAppend();
      checkText("stream_id", append.getStreamId());
      for (StreamRecord record : append.getRecordsList()) {
        checkText("request_id", record.getRequestId());
      }
    } else if (request.getWorkflow().hasGet()) {
      checkText("stream_id", request.getWorkflow().getGet().getStreamId());
    } else {
      checkFields(request);
    }
  }

  /** Skips repeated fields, in which only Pinlog's own components send IDs of single streams. */
  private static void checkFields(Message message) {
    for (Map.Entry<FieldDescriptor, Object> field : message.getAllFields().entrySet()) {
      String name = field.getKey().getName();
      if (field.getValue() instanceof Message child) {
        checkFields(child);
      } else if (field.getValue() instanceof String text
          && (name.endsWith("_id") || name.endsWith("key") || name.endsWith("prefix"))) {
        checkText(name, text);
      }
    }
  }

  private static void checkText(String field, String text) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "Expected Unicode text in %s, found an unpaired surrogate at index %d of %.200s"
                .formatted(field, index, text));
      }
      index += Character.charCount(codePoint);
    }
  }
}
