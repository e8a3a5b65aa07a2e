package io.pinlog.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.pinlog.api.v1.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FanOutsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "template {projection {}} variants {group_id: 1 partition_slots {end: 4}}",
        "template {deploy {job {cancel {}}}} variants {deploy {job {checkpoint {}}}}",
        "template {blob {replicate_in_group {}}} variants {blob {replicate_in_group {replica_node_ids: 1}}}"
      })
  void acceptsVariantsThatKeepTheOperation(String fanOut) {
    assertThatCode(() -> validateFanOut(fanOut)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "template {fan_out {variants {}}} variants {}",
        "variants {fan_out {variants {}}}",
        "template {projection {merge_rows {rows {}}}} variants {projection {merge_rows {rows {}}}}",
        "template {deploy {job {checkpoint {}}}} variants {deploy {job {checkpoint {}}}}",
        "template {deploy {job {replay {}}}} variants {deploy {job {checkpoint {} replay {write_snapshots: true}}}}"
      })
  void refusesNestingAndVariantsThatChangeTheOperation(String fanOut) {
    assertThatThrownBy(() -> validateFanOut(fanOut)).hasMessageContaining("fan_out: expected");
  }

  @Test
  void refusesMoreVariantsThanGroups() {
    assertThatThrownBy(() -> validateFanOut("variants {} ".repeat(Slots.COUNT + 2)))
        .hasMessageContaining("at most 16385 variants");
  }

  private static void validateFanOut(String fanOut) throws TextFormat.ParseException {
    RequestValidator.validateRequest(TextFormat.parse("fan_out {" + fanOut + "}", Request.class));
  }
}
