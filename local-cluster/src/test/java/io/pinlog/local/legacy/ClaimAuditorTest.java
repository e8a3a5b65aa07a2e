package io.pinlog.local.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The audit fails for each kind of damage. */
final class ClaimAuditorTest {
  private static final int CLAIM_ID = 7;
  private static final int COPIED_REVISION = 2;
  private static final int COMMITTED_REVISION = 6;

  private final ClaimModel model = new ClaimModel(1);
  private final List<Payload> stream = new ArrayList<>();

  @BeforeEach
  void createCorrectStream() {
    ObjectNode baseline = JsonNodeFactory.instance.objectNode();
    model
        .createRows(CLAIM_ID, COPIED_REVISION)
        .forEach((rowId, row) -> baseline.withArray("/tables/" + rowId.table()).add(row));
    addPayload("LegacyBaseline", baseline);
    for (int revision = COPIED_REVISION + 1; revision <= COMMITTED_REVISION; revision++) {
      model
          .createChanges(CLAIM_ID, revision)
          .forEach(change -> addPayload("LegacyChange", new ObjectMapper().valueToTree(change)));
    }
  }

  @Test
  void correctStreamPasses() throws IOException {
    assertThat(auditStream()).isEqualTo(new LegacyAuditResult(6, 7, 0, 0, 0));
  }

  @Test
  void missingChangesAreLost() throws IOException {
    stream.remove(1);
    stream.removeLast();
    assertThat(auditStream()).isEqualTo(new LegacyAuditResult(6, 5, 2, 0, 0));
  }

  @Test
  void missingBaselineIsLost() throws IOException {
    stream.removeFirst();
    assertThat(auditStream().lostCount()).isPositive();
  }

  @Test
  void repeatedChangeAndChangeInsideTheBaselineAreDuplicated() throws IOException {
    stream.add(stream.getLast());
    addPayload(
        "LegacyChange",
        new ObjectMapper().valueToTree(model.createChanges(CLAIM_ID, COPIED_REVISION).getFirst()));
    assertThat(auditStream()).isEqualTo(new LegacyAuditResult(6, 9, 0, 2, 0));
  }

  @Test
  void swappedChangesAreReordered() throws IOException {
    Collections.swap(stream, 2, 3);
    assertThat(auditStream()).isEqualTo(new LegacyAuditResult(6, 7, 0, 0, 1));
  }

  private void addPayload(String type, JsonNode data) {
    stream.add(
        Payload.newBuilder()
            .setType(type)
            .setData(ByteString.copyFromUtf8(data.toString()))
            .build());
  }

  private LegacyAuditResult auditStream() throws IOException {
    return ClaimAuditor.auditClaim(model, CLAIM_ID, COMMITTED_REVISION, stream);
  }
}
