"""A TCP proxy that delays a client's requests, as a temporary network partition does."""
import threading
from dropping_proxy import DroppingProxy


class HoldingProxy(DroppingProxy):
    """A gRPC client's connection stalls at the first chunk that contains pattern, until resumed is set."""

    def __init__(self, listen_port, target_port):
        self.stalled, self.resumed = threading.Event(), threading.Event()
        super().__init__(listen_port, target_port)

    def copy_bytes(self, source, target):
        is_grpc_client = None
        try:
            while data := source.recv(1 << 20):
                if is_grpc_client is None:
                    is_grpc_client = data.startswith(b"PRI * HTTP/2")
                if is_grpc_client and self.pattern and self.pattern in data:
                    self.stalled.set()
                    self.resumed.wait()
                target.sendall(data)
        except OSError:
            pass
        try:
            target.shutdown(2)
        except OSError:
            pass
        source.close()
