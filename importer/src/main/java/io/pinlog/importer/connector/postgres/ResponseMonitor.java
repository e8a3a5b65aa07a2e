package io.pinlog.importer.connector.postgres;

import io.pinlog.api.PinlogException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the calls whose connection has silently stopped delivering. No fixed timeout can, because a
 * statement may rightly take hours. So a call that has waited too long gets a second connection,
 * which asks what its backend is doing.
 */
final class ResponseMonitor implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(ResponseMonitor.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** One blocking use of a connection. */
  record Call(Database.Session session, long backendPid, long startNanos) {}

  private final Database database;

  /** The calls that looked lost at the previous poll. Their response may have been in flight. */
  private final Map<Database.Session, Call> suspectedCalls = new ConcurrentHashMap<>();

  private long nextWarningNanos = System.nanoTime();

  ResponseMonitor(Database database) {
    this.database = database;
  }

  /** Returns when the thread is interrupted. */
  @Override
  public void run() {
    try {
      while (true) {
        Thread.sleep(POLL_INTERVAL);
        checkCalls();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void checkCalls() {
    List<Call> lateCalls =
        database.listCalls().stream()
            .filter(call -> System.nanoTime() - call.startNanos() > TIMEOUT.toNanos())
            .toList();
    suspectedCalls.values().retainAll(lateCalls);
    if (lateCalls.isEmpty()) {
      return;
    }
    try (Database.Session probe =
        database.createSession().acceptStandby().withNetworkTimeout(TIMEOUT)) {
      for (Call call : lateCalls) {
        findLossCause(probe, call)
            .ifPresentOrElse(
                cause -> {
                  if (suspectedCalls.put(call.session(), call) != null) {
                    abortCall(call, cause);
                  }
                },
                () -> suspectedCalls.remove(call.session()));
      }
    } catch (PinlogException e) {
      // Any other error is a response, such as a refusal to read pg_stat_activity.
      if (e.getCause() instanceof SQLException cause
          && String.valueOf(cause.getSQLState()).startsWith("08")) {
        lateCalls.forEach(call -> abortCall(call, "a new connection fails: " + cause.getMessage()));
      }
    }
  }

  private Optional<String> findLossCause(Database.Session probe, Call call) {
    List<String> waits =
        probe.queryTexts(
            "SELECT concat_ws(':', wait_event_type, wait_event) FROM pg_stat_get_activity(?::int)",
            call.backendPid());
    if (waits.isEmpty()) {
      return Optional.of("its backend has ended");
    }
    if (waits.getFirst().startsWith("Client:")) {
      return Optional.of("its backend waits for the network too");
    }
    if (System.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = System.nanoTime() + TIMEOUT.toNanos();
      LOG.warn(
          "PostgreSQL's backend {} has not responded for {} s: {}",
          call.backendPid(),
          getElapsedSeconds(call),
          waits.getFirst().isEmpty() ? "it is running" : "it waits for " + waits.getFirst());
    }
    return Optional.empty();
  }

  private static void abortCall(Call call, String cause) {
    call.session()
        .abortCall(call, "no response for %d s, and %s".formatted(getElapsedSeconds(call), cause));
  }

  private static long getElapsedSeconds(Call call) {
    return TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - call.startNanos());
  }
}
