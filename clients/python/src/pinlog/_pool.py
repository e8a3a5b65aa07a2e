"""Keeps the idle connections to one node."""

import os
import ssl
from collections import deque
from contextlib import suppress
from http.client import HTTPConnection

_MAX_IDLE_CONNECTION_COUNT = 64


class ConnectionPool:
    """Thread-safe, and without a lock that a fork could leave held.

    HTTP/1.1 matches responses to requests only by their order, so a connection is reused only by
    the process that opened it, and only if it has nothing to read.
    """

    def __init__(self) -> None:
        self._idle: deque[tuple[int, HTTPConnection]] = deque()

    def take_connection(self) -> HTTPConnection | None:
        with suppress(IndexError):
            while True:
                process_id, connection = self._idle.pop()
                if process_id == os.getpid() and _is_reusable(connection):
                    return connection
                connection.close()
        return None

    def return_connection(self, connection: HTTPConnection) -> None:
        if len(self._idle) < _MAX_IDLE_CONNECTION_COUNT:
            self._idle.append((os.getpid(), connection))
        else:
            connection.close()

    def close_connections(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle.pop()[1].close()


def _is_reusable(connection: HTTPConnection) -> bool:
    """Leaves the socket non-blocking. Each request sets its own timeout."""
    if connection.sock is None:
        return False
    try:
        connection.sock.setblocking(False)
        connection.sock.recv(1)
    except OSError as error:
        return isinstance(error, BlockingIOError | ssl.SSLWantReadError)
    return False
