package io.pinlog.cli.warmup;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Until it is closed, drops the messages of the thread that created it and of that thread's
 * descendants. An operator would mistake a scratch cluster's elections for the real cluster's.
 */
public final class ScratchLogFilter extends TurboFilter implements AutoCloseable {
  @SuppressWarnings("ThreadLocalUsage") // Each filter has its own set of threads.
  private final InheritableThreadLocal<@Nullable Boolean> muted = new InheritableThreadLocal<>();

  private final LoggerContext loggers = (LoggerContext) LoggerFactory.getILoggerFactory();

  public ScratchLogFilter() {
    muted.set(true);
    loggers.addTurboFilter(this);
  }

  @Override
  public FilterReply decide(
      Marker marker,
      Logger logger,
      Level level,
      String format,
      Object[] arguments,
      Throwable error) {
    return muted.get() == null ? FilterReply.NEUTRAL : FilterReply.DENY;
  }

  @Override
  public void close() {
    loggers.getTurboFilterList().remove(this);
  }
}
