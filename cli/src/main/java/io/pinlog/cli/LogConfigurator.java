package io.pinlog.cli;

import ch.qos.logback.classic.ClassicConstants;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import com.google.auto.service.AutoService;
import java.util.List;
import java.util.Locale;

/** Logs to standard error as the environment specifies, unless the user names a Logback file. */
@AutoService(Configurator.class)
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  private static final List<String> FORMATS = List.of("text", "json");
  private static final List<String> LEVELS =
      List.of("trace", "debug", "info", "warn", "error", "off");

  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    if (System.getProperty(ClassicConstants.CONFIG_FILE_PROPERTY) != null) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    Encoder<ILoggingEvent> encoder =
        readVariable("PINLOG_LOG_FORMAT", FORMATS, "text").equals("json")
            ? createJsonEncoder()
            : createTextEncoder();
    encoder.setContext(loggerContext);
    encoder.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(loggerContext);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    root.setLevel(Level.WARN);
    root.addAppender(appender);
    loggerContext
        .getLogger("io.pinlog")
        .setLevel(Level.toLevel(readVariable("PINLOG_LOG_LEVEL", LEVELS, "info")));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  private static Encoder<ILoggingEvent> createTextEncoder() {
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setPattern("%date{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}: %message%n");
    return encoder;
  }

  private static Encoder<ILoggingEvent> createJsonEncoder() {
    JsonEncoder encoder = new JsonEncoder();
    encoder.setWithFormattedMessage(true);
    encoder.setWithMessage(false);
    encoder.setWithArguments(false);
    encoder.setWithContext(false);
    encoder.setWithMDC(false);
    encoder.setWithNanoseconds(false);
    encoder.setWithSequenceNumber(false);
    return encoder;
  }

  private static String readVariable(String name, List<String> allowedValues, String defaultValue) {
    String value = System.getenv().getOrDefault(name, "").strip().toLowerCase(Locale.ROOT);
    if (allowedValues.contains(value)) {
      return value;
    }
    if (!value.isEmpty()) {
      System.err.printf(
          "%s: expected one of %s, found \"%s\"; using %s%n",
          name, allowedValues, value, defaultValue);
    }
    return defaultValue;
  }
}
