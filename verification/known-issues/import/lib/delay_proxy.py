"""Forwards LISTEN_PORT to TARGET_PORT, and delays each direction by DELAY_MS. Usage: delay_proxy.py LISTEN_PORT TARGET_PORT DELAY_MS"""
import asyncio, sys, time

listen_port, target_port, delay_seconds = int(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]) / 1000


async def copy_bytes(reader, writer):
    queue = asyncio.Queue()

    async def write_due_data():
        while item := await queue.get():
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
        writer.close()

    task = asyncio.create_task(write_due_data())
    try:
        while data := await reader.read(1 << 20):
            queue.put_nowait((time.monotonic() + delay_seconds, data))
    except OSError:
        pass
    queue.put_nowait(None)
    await task


async def forward_connection(reader, writer):
    try:
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port, limit=1 << 22)
    except OSError:
        return writer.close()
    await asyncio.gather(copy_bytes(reader, target_writer), copy_bytes(target_reader, writer))


async def run_proxy():
    await (await asyncio.start_server(forward_connection, "127.0.0.1", listen_port, limit=1 << 22)).serve_forever()


asyncio.run(run_proxy())
