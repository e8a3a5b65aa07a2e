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
}
