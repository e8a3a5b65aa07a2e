"""Forwards PORT+OFFSET to PORT, as a network link with a latency."""
import asyncio, collections, threading


class DelayProxy:
    """delay_seconds_by_port applies to each direction of the connections to a port, and may be changed at any time."""

    def __init__(self, ports, offset):
        self.delay_seconds_by_port = {}
        self.loop = asyncio.new_event_loop()
        for port in ports:
            self.loop.run_until_complete(
                asyncio.start_server(
                    lambda reader, writer, port=port: self.forward_connection(port, reader, writer),
                    "127.0.0.1",
                    port + offset,
                )
            )
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    async def forward_connection(self, port, reader, writer):
        try:
            upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            return writer.close()
        await asyncio.gather(
            self.copy_bytes(port, reader, upstream_writer), self.copy_bytes(port, upstream_reader, writer)
        )

    async def copy_bytes(self, port, reader, writer):
        delayed_chunks = collections.deque()

        def write_next_chunk():
            chunk = delayed_chunks.popleft()
            if chunk is None:
                writer.close()
            elif not writer.is_closing():
                writer.write(chunk)

        try:
            while data := await reader.read(1 << 16):
                delayed_chunks.append(data)
                self.loop.call_later(self.delay_seconds_by_port.get(port, 0), write_next_chunk)
        except OSError:
            pass
        delayed_chunks.append(None)
        self.loop.call_later(self.delay_seconds_by_port.get(port, 0), write_next_chunk)
