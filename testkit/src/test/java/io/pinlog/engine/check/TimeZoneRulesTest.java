package io.pinlog.engine.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.Release;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.loading.TimeZoneLibrary;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TimeZoneRulesTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.time.*;
      record Book(LocalDateTime pickup, String zone) {}
      @Workflow(type = "booking", version = 1, startsOn = Book.class)
      class Booking implements Logic<Instant, Book> {
        public Instant applyEvent(Instant state, Book book, Context context) {
          return TimeZones.resolveInstant(book.pickup(), TimeZones.getRules(Book.class, book.zone()));
        }
      }
      """;
  private static final ZoneRules PARIS = ZoneId.of("Europe/Paris").getRules();
  private static final ZoneRules CHANGED = ZoneOffset.ofHours(5).getRules();

  @Test
  void usesRulesOfReleaseInsteadOfJdk() throws IOException {
    assertThat(executeBooking(createRelease(PARIS))).contains("2020-07-01T10:00:00Z");
    assertThat(executeBooking(createRelease(CHANGED))).contains("2020-07-01T07:00:00Z");
  }

  @Test
  void changesFingerprintOnlyWithRules() throws IOException {
    assertThat(computeFingerprint(PARIS))
        .isEqualTo(computeFingerprint(PARIS))
        .isNotEqualTo(computeFingerprint(CHANGED));
  }

  private static String executeBooking(Release release) {
    ReleaseChecks.checkDeterminism(release);
    Payload payload =
        Payload.newBuilder()
            .setType("Book")
            .setSchemaVersion(1)
            .setData(
                ByteString.copyFromUtf8(
                    "{\"pickup\":\"2020-07-01T12:00\",\"zone\":\"Europe/Paris\"}"))
            .build();
    StepResult result =
        release
            .getWorkflow("booking", 1)
            .createInstance("booking/a")
            .executeInput(Inputs.createSignal("r1", payload, 0));
    return ((StepResult.Accepted) result).instance().getStateJson().toStringUtf8();
  }

  private static ByteString computeFingerprint(ZoneRules rules) throws IOException {
    return ReleaseChecks.createManifest(createRelease(rules)).getLogic(0).getFingerprint();
  }

  private static Release createRelease(ZoneRules rules) throws IOException {
    Map<String, byte[]> entries = ReleaseCompiler.compileClasses(SOURCE);
    entries.put("lib/time-zones.jar", TimeZoneLibrary.createJar(Map.of("Europe/Paris", rules)));
    return Release.load(ReleaseCompiler.createJar(entries));
  }
}
