package io.pinlog.importer.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.PinlogException;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.local.postgres.LocalPostgres;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class ResponseMonitorTest {
  /** The cases run at once, because each takes more than the timeout. */
  @Test
  void callFailsWithItsCauseOnlyIfTheNetworkLosesItsBytes() throws Exception {
    try (LocalPostgres server = LocalPostgres.start(Map.of("fsync", "off"));
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        LossyProxy healthy = new LossyProxy(server);
        LossyProxy losingConnections = new LossyProxy(server);
        LossyProxy losingAll = new LossyProxy(server)) {
      Future<Long> slow =
          threads.submit(() -> healthy.queryAfterLoss(0, "SELECT count(pg_sleep(14))"));
      Future<Long> lost = threads.submit(() -> losingConnections.queryAfterLoss(1, "SELECT 1"));
      Future<Long> unreachable =
          threads.submit(() -> losingAll.queryAfterLoss(Integer.MAX_VALUE, "SELECT 1"));

      assertThat(slow.get()).isOne();
      assertFailure(lost, "its backend waits for the network too");
      assertFailure(unreachable, "a new connection fails");
    }
  }

  private static void assertFailure(Future<Long> query, String cause) {
    assertThatThrownBy(query::get)
        .cause()
        .hasMessageContainingAll("no response for", cause)
        .isInstanceOfSatisfying(
            PinlogException.class, error -> assertThat(error.isRetryable()).isTrue());
  }

  /** Discards the bytes of some connections, and closes none of them. */
  private static final class LossyProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile int lostConnectionCount;

    LossyProxy(LocalPostgres server) throws IOException {
      var _ =
          threads.submit(
              () -> {
                for (int index = 0; ; index++) {
                  Socket client = listener.accept();
                  Socket backend = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
                  sockets.addAll(List.of(client, backend));
                  forwardBytes(index, client, backend);
                  forwardBytes(index, backend, client);
                }
              });
    }

    /** Connects, makes the first {@code connectionCount} connections lossy, and runs a query. */
    long queryAfterLoss(int connectionCount, String sql) {
      String url =
          "jdbc:postgresql://127.0.0.1:%d/postgres?sslmode=disable"
              .formatted(listener.getLocalPort());
      try (Database database =
          new Database(new ImportMapping.Postgres(url, LocalPostgres.USER, null, false))) {
        Database.Session session = database.createSession();
        session.executeScript("SELECT");
        lostConnectionCount = connectionCount;
        return session.queryLong(sql);
      }
    }

    private void forwardBytes(int connectionIndex, Socket from, Socket to) {
      var _ =
          threads.submit(
              () -> {
                byte[] buffer = new byte[8192];
                for (int count = 0; count >= 0; count = from.getInputStream().read(buffer)) {
                  if (connectionIndex >= lostConnectionCount) {
                    to.getOutputStream().write(buffer, 0, count);
                  }
                }
                return true;
              });
    }

    @Override
    public void close() throws IOException {
      listener.close();
      for (Socket socket : sockets) {
        socket.close();
      }
      threads.close();
    }
  }
}
