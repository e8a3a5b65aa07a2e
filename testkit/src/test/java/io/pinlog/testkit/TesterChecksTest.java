package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.engine.LogMessage;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Workflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** Logging, value types and history files, as a workflow's author meets them in unit tests. */
class TesterChecksTest {
  record Price(Currency currency, ZonedDateTime time) {}

  record Prices(Map<Currency, ZonedDateTime> times) {}

  @Workflow(type = "price", version = 1, startsOn = Price.class)
  static final class PriceLogic implements Logic<Prices, Price> {
    @Override
    public Prices createInitialState() {
      return new Prices(new HashMap<>());
    }

    @Override
    public Prices applyEvent(Prices prices, Price price, Context context) {
      context.logWarning("Price in " + price.currency());
      prices.times().put(price.currency(), price.time());
      return prices;
    }
  }

  @Workflow(type = "price", version = 1, startsOn = Price.class)
  static final class LoggingLogic implements Logic<Price, Price> {
    @Override
    public Price applyEvent(Price state, Price price, Context context) {
      LoggerFactory.getLogger("price").info("Price {}", price);
      return price;
    }
  }

  @Test
  void currenciesAndFixedZonesAreStoredAndEachStepLogsOnce() {
    try (WorkflowTester tester = WorkflowTester.fromClasses(PriceLogic.class)) {
      tester.sendSignal("price/a", createPrice("USD", "2030-01-01T10:00Z[UTC]"));
      tester.sendSignal("price/a", createPrice("EUR", "2030-01-01T10:00+01:00"));

      assertThat(tester.getStateJson("price/a").replace('"', '\''))
          .isEqualTo("{'times':{'EUR':'2030-01-01T10:00+01:00','USD':'2030-01-01T10:00Z[UTC]'}}");
      assertThat(tester.getLogMessages("price/a"))
          .map(LogMessage::text)
          .containsExactly("Price in USD", "Price in EUR");
      assertThatThrownBy(
              () ->
                  tester.sendSignal(
                      "price/a", createPrice("EUR", "2030-01-01T10:00+01:00[Europe/Paris]")))
          .hasMessageContaining("TimeZones.getRules");
    }
  }

  @Test
  void testerAndDeployRefuseALoggingLibraryInAFewLines() throws Exception {
    assertThatThrownBy(() -> WorkflowTester.fromClasses(LoggingLogic.class))
        .hasMessageContaining("Context.logInfo");
    Path library =
        Path.of(LoggerFactory.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    byte[] jar =
        ReleaseCompiler.compileRelease(
            List.of(library),
            """
            import io.pinlog.sdk.*;
            record Add() {}
            @Workflow(type = "sample", version = 1, startsOn = Add.class)
            class Sample implements Logic<Add, Add> {
              static final org.slf4j.Logger LOG = org.slf4j.LoggerFactory.getLogger(Sample.class);
              public Add applyEvent(Add state, Add add, Context context) {
                LOG.info("Added");
                return add;
              }
            }
            """);
    assertThatThrownBy(() -> ReleaseChecks.checkDeterminism(Release.load(jar)))
        .message()
        .contains("Context.logInfo")
        .satisfies(message -> assertThat(message.lines()).hasSizeLessThan(10));
  }

  @Test
  void damagedHistoryFileIsNamed(@TempDir Path directory) throws IOException {
    for (String content : List.of("", "{}\n")) {
      Path file = Files.writeString(directory.resolve("claims.history"), content);
      assertThatThrownBy(() -> HistoryReplayer.replayFile(file))
          .hasMessageContainingAll("claims.history", "pinlog stream export");
    }
  }

  private static Price createPrice(String currency, String time) {
    return new Price(Currency.getInstance(currency), ZonedDateTime.parse(time));
  }

  @Test
  void timerWhoseStepThrowsFiresAfterAMigration() {
    try (WorkflowTester tester =
        WorkflowTester.fromRelease(
            compileClaim(
                1, "if (event instanceof Expired) throw new IllegalStateException();", "old"))) {
      tester.sendSignal("claim/1", "Filed", 1, "{}");
      assertThatThrownBy(() -> tester.advanceTime(Duration.ofDays(2)))
          .hasMessageContaining("IllegalStateException");
      tester.advanceTime(Duration.ofDays(2));
      assertThatThrownBy(() -> tester.sendSignal("claim/1", "Filed", 1, "{}"))
          .hasMessageContaining("parked");
      tester.deployRelease(compileClaim(2, "", "old"));
      tester.migrateWorkflow("claim/1", 2);
      tester.runDueTasks();
      assertThat(tester.getStateJson("claim/1")).contains("Expired");
    }
  }

  @Test
  void errorOfAHandlerGivesItsFailureEvent() {
    try (WorkflowTester tester =
        WorkflowTester.fromRelease(
            compileClaim(
                1, "if (event instanceof Filed) context.scheduleEffect(\"pay\", event);", "old"))) {
      tester.sendSignal("claim/1", "Filed", 1, "{}");
      tester.runDueTasks();
      assertThat(tester.getStateJson("claim/1")).contains("Failed");
    }
  }

  @Test
  void migrationDropsOnlyTheNamedFields() {
    try (WorkflowTester tester = WorkflowTester.fromRelease(compileClaim(1, "", "old"))) {
      tester.sendSignal("claim/1", "Filed", 1, "{}");
      tester.deployRelease(compileClaim(2, "", "new Claim(\"\")"));
      assertThatThrownBy(() -> tester.migrateWorkflow("claim/1", 2))
          .hasMessageContaining("field status");
      tester.migrateWorkflow("claim/1", 2, List.of("status"));
      assertThat(tester.getStateJson("claim/1")).isEqualTo("{\"status\":\"\"}");
    }
  }

  private static Release compileClaim(int version, String statements, String migratedState) {
    return EngineTest.compileRelease(
        """
        import io.pinlog.sdk.*;
        sealed interface Event {}
        record Filed() implements Event {}
        record Expired() implements Event {}
        record Failed() implements Event {}
        record Claim(String status) {}
        @Workflow(type = "claim", version = %d, startsOn = Filed.class)
        class ClaimLogic implements Logic<Claim, Event> {
          public Claim applyEvent(Claim claim, Event event, Context context) {
            %s
            if (event instanceof Filed) context.startTimer("expiry", java.time.Duration.ofDays(1), new Expired());
            return new Claim(event.getClass().getSimpleName());
          }
          @Migration(from = 1) static Claim migrateState(Claim old) { return %s; }
        }
        @Effect(type = "claim", name = "pay", maxAttempts = 1)
        class Pay implements EffectHandler<Filed, Failed> {
          public Failed runEffect(Filed filed, EffectContext context) { throw new NoClassDefFoundError(); }
          public Failed createFailureEvent(Filed filed, String message) { return new Failed(); }
        }
        """
            .formatted(version, statements, migratedState));
  }
}
