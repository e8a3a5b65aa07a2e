package io.pinlog.audit.clients;

import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpServer;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.local.cluster.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/** The external system of the audit's effects. It fails every fifth call, to force retries. */
public final class EffectSink implements AutoCloseable {
  private final String host;
  private final HttpServer server;

  public EffectSink(String host, AuditRecord record) throws IOException {
    this.host = host;
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getByName(host), FreePorts.reservePort()), 1_024);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext(
        "/payments",
        exchange -> {
          try (exchange) {
            List<String> fields = Splitter.on('&').splitToList(exchange.getRequestURI().getQuery());
            record.effectCalls.add(
                new AuditRecord.EffectCall(
                    fields.get(0), fields.get(1), fields.get(2), System.nanoTime()));
            exchange.sendResponseHeaders(record.effectCalls.size() % 5 == 0 ? 503 : 200, -1);
          }
        });
    server.start();
  }

  public String getUrl() {
    return "http://" + host + ":" + server.getAddress().getPort() + "/payments";
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
