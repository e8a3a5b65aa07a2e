package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.EventConverter;
import io.pinlog.engine.Release;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpcasterChainTest {
  private static final String FIRST_UPCASTER = formatUpcaster(1, 2, "a");

  @Test
  void eachStepUsesThePreferredReleaseAndTheChainEndsAtTheSameSchema() {
    try (Release current =
            loadRelease(
                5,
                formatUpcaster(2, 3, "B") + formatUpcaster(3, 4, "C") + formatUpcaster(4, 5, "D"));
        Release middle = loadRelease(3, formatUpcaster(2, 3, "M"));
        Release supplier =
            loadRelease(
                4, FIRST_UPCASTER + formatUpcaster(2, 3, "b") + formatUpcaster(3, 4, "c"))) {
      Set<Integer> readableVersions = Set.of(2, 3, 4, 5);
      assertThat(convertSignal(readableVersions, current, supplier))
          .isEqualTo(createPayload(4, "aBC"));
      assertThat(convertSignal(readableVersions, middle, supplier))
          .isEqualTo(createPayload(4, "aMc"));
      assertThat(convertSignal(readableVersions, middle, current, supplier))
          .isEqualTo(createPayload(4, "aMC"));
      assertThat(convertSignal(readableVersions, supplier, current))
          .isEqualTo(createPayload(4, "abc"));
    }
  }

  @Test
  void preferredStepWithAnotherTargetRunsOnlyIfTheReceiverReadsItsResult() {
    try (Release current = loadRelease(4, formatUpcaster(2, 4, "B"));
        Release middle = loadRelease(3, formatUpcaster(2, 3, "M"));
        Release supplier = loadRelease(3, FIRST_UPCASTER + formatUpcaster(2, 3, "b"))) {
      assertThat(convertSignal(Set.of(3, 4), current, middle, supplier))
          .isEqualTo(createPayload(4, "aB"));
      assertThat(convertSignal(Set.of(3), current, middle, supplier))
          .isEqualTo(createPayload(3, "aM"));
    }
  }

  @Test
  void preferredStepWithAnotherTargetAddsNeitherADowncastNorABatch() {
    String downcaster = "@Downcaster static Pay3 downcast(Pay4 pay) { return new Pay3(\"lost\"); }";
    String splitter =
        "@Upcaster static java.util.List<Pay4> upcast(Pay2 pay) { return java.util.List.of(new Pay4(\"x\"), new Pay4(\"y\")); }";
    try (Release lossy = loadRelease(4, formatUpcaster(2, 4, "B") + downcaster);
        Release splitting = loadRelease(4, splitter);
        Release supplier = loadRelease(3, FIRST_UPCASTER + formatUpcaster(2, 3, "b"))) {
      assertThat(
              List.of(
                  convertSignal(Set.of(3), lossy, supplier),
                  convertSignal(Set.of(3, 4), splitting, supplier)))
          .containsOnly(createPayload(3, "ab"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          String trace          | pay.trace() + "B"    | pay.trace()    | pay.trace()              | aB
          String trace, int fee | pay.trace() + "B", 0 | pay.trace(), 0 | pay.trace()              | aB
          String trace, int fee | pay.trace() + "B", 5 | pay.trace(), 0 | pay.trace()              | ab
          int fee               | 0                    | 0              | "default"                | ab
          String trace          | pay.trace() + "B"    | pay.trace()    | pay.trace().substring(9) | ab
          """)
  void preferredStepAddsADowncastThatDropsOnlyDefaults(
      String fields, String fromSecond, String fromThird, String fromFourth, String expectedTrace) {
    String converters =
        """
        @Upcaster static Pay4 upcast(Pay2 pay) { return new Pay4(%s); }
        @Upcaster static Pay4 upcast(Pay3 pay) { return new Pay4(%s); }
        @Downcaster static Pay3 downcast(Pay4 pay) { return new Pay3(%s); }
        """
            .formatted(fromSecond, fromThird, fromFourth);
    try (Release current = loadRelease(4, converters, fields);
        Release supplier = loadRelease(3, FIRST_UPCASTER + formatUpcaster(2, 3, "b"))) {
      assertThat(convertSignal(Set.of(3), current, supplier))
          .isEqualTo(createPayload(3, expectedTrace));
    }
  }

  @Test
  void upcastersOfDifferentReleasesDoNotFormACycle() {
    try (Release current = loadRelease(1, formatUpcaster(2, 1, "B"));
        Release supplier = loadRelease(3, FIRST_UPCASTER + formatUpcaster(2, 3, "b"))) {
      assertThat(convertSignal(Set.of(3), current, supplier)).isEqualTo(createPayload(3, "ab"));
    }
  }

  @Test
  void intermediateEventThatCannotBeEncodedStaysInItsRelease() {
    String second = formatUpcaster(2, 3, "b");
    try (Release current = loadRelease(3, second);
        Release supplier =
            loadRelease(
                3, "@Upcaster static Pay2 upcast(Pay1 pay) { return new Pay2(null); }" + second)) {
      assertThat(convertSignal(Set.of(3), current, supplier)).isEqualTo(createPayload(3, "nullb"));
    }
  }

  private static Payload convertSignal(Set<Integer> readableVersions, Release... releases) {
    StreamRecord signal =
        StreamRecord.newBuilder()
            .setKind(RecordKind.SIGNAL)
            .setPayload(createPayload(1, ""))
            .build();
    return new EventConverter("account", payload -> List.of(releases))
        .convertInput(signal, payload -> readableVersions.contains(payload.getSchemaVersion()))
        .getDeliveredPayload();
  }

  private static Payload createPayload(int schemaVersion, String trace) {
    return Payload.newBuilder()
        .setType("Pay")
        .setSchemaVersion(schemaVersion)
        .setData(ByteString.copyFromUtf8("{\"trace\":\"" + trace + "\"}"))
        .build();
  }

  private static String formatUpcaster(int sourceVersion, int targetVersion, String suffix) {
    return "@Upcaster static Pay%2$d upcast(Pay%1$d pay) { return new Pay%2$d(pay.trace() + \"%3$s\"); }"
        .formatted(sourceVersion, targetVersion, suffix);
  }

  private static Release loadRelease(int schemaVersion, String upcasters) {
    return loadRelease(schemaVersion, upcasters, "String trace");
  }

  private static Release loadRelease(int schemaVersion, String upcasters, String fourthFields) {
    return Release.load(
        ReleaseCompiler.compileRelease(
            """
            import io.pinlog.sdk.*;
            @Schema(name = "Pay", version = 1) record Pay1(String trace) {}
            @Schema(name = "Pay", version = 2) record Pay2(String trace) {}
            @Schema(name = "Pay", version = 3) record Pay3(String trace) {}
            @Schema(name = "Pay", version = 4) record Pay4(%3$s) {}
            @Schema(name = "Pay", version = 5) record Pay5(String trace) {}
            record Account() {}
            @Workflow(type = "account", version = 1, startsOn = Pay%1$d.class)
            class AccountLogic implements Logic<Account, Pay%1$d> {
              public Account applyEvent(Account account, Pay%1$d pay, Context context) {
                return new Account();
              }
              %2$s
            }
            """
                .formatted(schemaVersion, upcasters, fourthFields)));
  }
}
