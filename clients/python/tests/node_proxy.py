"""Network faults between a client and the node."""

import os
import socket
import threading
from contextlib import suppress


class Proxy:
    """Forwards TCP connections to the node, until the test cuts them."""

    def __init__(self, host: str = "127.0.0.1") -> None:
        self.listener = socket.create_server((host, 0))
        self.address = f"{host}:{self.listener.getsockname()[1]}"
        self.sockets: list[socket.socket] = []
        self.is_paused = False
        """While set, connections stay open and carry nothing, like those of a paused node."""
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        host, _, port = os.environ["PINLOG_ADDRESS"].rpartition(":")
        with suppress(OSError):
            while True:
                pair = [self.listener.accept()[0], socket.create_connection((host, int(port)))]
                self.sockets += pair
                for sockets in (pair, pair[::-1]):
                    threading.Thread(target=self.copy_bytes, args=sockets, daemon=True).start()

    def copy_bytes(self, source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                if not self.is_paused:
                    target.sendall(data)

    def cut_connections(self) -> None:
        sockets, self.sockets = self.sockets, []
        for connection in sockets:
            with suppress(OSError), connection:
                connection.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self.listener.close()
        self.cut_connections()
