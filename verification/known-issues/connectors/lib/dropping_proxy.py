"""A TCP proxy that loses a client's request."""
import socket, threading


class DroppingProxy:
    """Forwards listen_port to target_port. While pattern is set, a gRPC client's connection loses all data from the
    first chunk that contains it. The nodes' replication connections are unaffected."""

    def __init__(self, listen_port, target_port):
        self.target_port, self.pattern, self.has_dropped = target_port, None, False
        self.server = socket.create_server(("127.0.0.1", listen_port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.server.accept()[0]
            try:
                target = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for arguments in ((client, target), (target, client)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, target):
        is_grpc_client, is_dropping = None, False
        try:
            while data := source.recv(1 << 20):
                if is_grpc_client is None:
                    is_grpc_client = data.startswith(b"PRI * HTTP/2")
                if is_grpc_client and self.pattern and self.pattern in data:
                    is_dropping = self.has_dropped = True
                if not is_dropping:
                    target.sendall(data)
        except OSError:
            pass
        try:
            target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        source.close()
