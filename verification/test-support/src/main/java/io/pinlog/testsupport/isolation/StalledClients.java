package io.pinlog.testsupport.isolation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.pinlog.api.v1.StreamServiceGrpc;
import io.pinlog.api.v1.SubscribeRequest;
import io.pinlog.api.v1.SubscriptionPage;
import io.pinlog.client.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Connections that start a transfer and never continue it. */
public final class StalledClients implements AutoCloseable {
  private final List<Socket> sockets = new ArrayList<>();
  private final List<ManagedChannel> channels = new ArrayList<>();

  /** Requests {@code streamId} over HTTP, and does not read the response. */
  public void addReader(String address, String streamId) throws IOException {
    sendText(address, "GET /v1/streams/%s HTTP/1.1\r\nHost: localhost\r\n\r\n".formatted(streamId));
  }

  /** Sends the first bytes of a release. */
  public void addUpload(String address) throws IOException {
    sendText(
        address,
        "POST /v1/deployments HTTP/1.1\r\nHost: localhost\r\nContent-Length: 99999\r\n\r\nPK");
  }

  /** Sends the first 64 KiB of an append of 4 MiB. */
  public void addLargeRequest(String address, String streamId) throws IOException {
    sendText(
        address,
        "POST /v1/streams/%s/records HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(streamId, 4 << 20, " ".repeat(64 << 10)));
  }

  /** Subscribes over gRPC, and reads no page. */
  public Iterator<SubscriptionPage> addSubscriber(String address, String streamType) {
    channels.add(Addresses.createChannelBuilder(address).build());
    return StreamServiceGrpc.newBlockingStub(channels.getLast())
        .subscribe(SubscribeRequest.newBuilder().addStreamTypes(streamType).build());
  }

  @Override
  public void close() throws IOException {
    channels.forEach(ManagedChannel::shutdownNow);
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void sendText(String address, String text) throws IOException {
    HostAndPort target = Addresses.parseAddress(address);
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(target.getHost(), target.getPort()));
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }
}
