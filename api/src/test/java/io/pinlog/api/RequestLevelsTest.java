package io.pinlog.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.pinlog.api.v1.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class RequestLevelsTest {
  /** The fields that were added after release 0.3.0 have numbers from this one. */
  private static final int FIRST_NEW_FIELD_NUMBER = 700;

  /**
   * An earlier node refuses an operation that it does not know. It always skips the comparisons
   * that skip_unreplayable names.
   */
  private static final Set<String> EXEMPT_FIELDS =
      Set.of(
          "DeployOptions.skip_unreplayable",
          "RolloutRequest.change_build",
          "RolloutRequest.stop_previous_release");

  @Test
  void everyNewOptionOfARolloutOrARetryHasALevel() {
    List<String> options = new ArrayList<>();
    checkFields(request -> request.getDeployBuilder().getRolloutBuilder(), options);
    checkFields(request -> request.getWorkflowBuilder().getRetryTaskBuilder(), options);

    assertThat(options)
        .containsExactlyInAnyOrderElementsOf(RequestLevels.LEVELS_BY_OPTION.keySet());
  }

  @Test
  void ordinaryDeployHasNoRequirement() {
    Request.Builder request = Request.newBuilder();
    request.getDeployBuilder().getRolloutBuilder().getDeployBuilder().setTakeover(true);

    assertThat(RequestLevels.findRequirement(request.build())).isEmpty();
  }

  private static void checkFields(
      Function<Request.Builder, Message.Builder> selector, List<String> options) {
    for (FieldDescriptor field :
        selector.apply(Request.newBuilder()).getDescriptorForType().getFields()) {
      String option = RequestLevels.formatOption(field);
      if (field.getNumber() < FIRST_NEW_FIELD_NUMBER) {
        if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE && !field.isRepeated()) {
          checkFields(selector.andThen(parent -> parent.getFieldBuilder(field)), options);
        }
      } else if (!EXEMPT_FIELDS.contains(option)) {
        Request.Builder request = Request.newBuilder();
        setField(selector.apply(request), field);
        assertThat(RequestLevels.findRequirement(request.build()))
            .as(option)
            .map(RequestLevels.Requirement::option)
            .contains(option);
        options.add(option);
      }
    }
  }

  private static void setField(Message.Builder message, FieldDescriptor field) {
    Object value =
        switch (field.getJavaType()) {
          case BOOLEAN -> true;
          case INT -> 1;
          case LONG -> 1L;
          case STRING -> "value";
          default -> throw new AssertionError("Expected a test value for " + field.getFullName());
        };
    message.setField(field, field.isRepeated() ? List.of(value) : value);
  }
}
