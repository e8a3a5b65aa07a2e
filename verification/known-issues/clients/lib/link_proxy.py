"""Forwards PORT+OFFSET to PORT, as a network link with a latency or a limited upload rate."""
import asyncio, collections, threading, time


class LinkProxy:
    """delay_seconds applies to each direction of every connection. upload_bytes_per_second, if not 0, is shared by
    the requests of all gRPC connections; the nodes' replication is not limited. Both may be changed at any time."""

    def __init__(self, ports, offset):
        self.delay_seconds, self.upload_bytes_per_second, self.uploaded_bytes, self.link_free_time = 0, 0, 0, 0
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
        await asyncio.gather(self.copy_bytes(reader, upstream_writer), self.copy_bytes(upstream_reader, writer))

    async def copy_bytes(self, reader, writer):
        is_grpc_upload, delayed_chunks = None, collections.deque()

        def write_next_chunk():
            chunk = delayed_chunks.popleft()
            if chunk is None:
                writer.close()
            elif not writer.is_closing():
                writer.write(chunk)

        try:
            while data := await reader.read(1 << 16):
                if is_grpc_upload is None:
                    is_grpc_upload = data.startswith(b"PRI ")
                if is_grpc_upload and self.upload_bytes_per_second and len(data) > 1500:
                    self.uploaded_bytes += len(data)
                    self.link_free_time = (
                        max(self.link_free_time, time.monotonic() - 0.05) + len(data) / self.upload_bytes_per_second
                    )
                    await asyncio.sleep(self.link_free_time - time.monotonic())
                delayed_chunks.append(data)
                self.loop.call_later(self.delay_seconds, write_next_chunk)
        except OSError:
            pass
        delayed_chunks.append(None)
        self.loop.call_later(self.delay_seconds, write_next_chunk)
