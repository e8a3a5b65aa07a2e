"""The fault scenarios of the loops, which faults.test.ts also has, and those of processes.

Needs the cluster that LanguageClientsTest starts, with its workflow type pyjob.
"""

import logging
import multiprocessing
import os
import subprocess
import sys
import tempfile
import threading
import unittest
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import closing
from datetime import date
from decimal import Decimal
from pathlib import Path
from unittest.mock import patch

from node_proxy import Proxy

from pinlog import (
    Batch,
    Client,
    Effect,
    EffectContext,
    Event,
    PinlogError,
    run_consumer,
    run_effects,
)

TIMEOUT_SECONDS = 60


class FaultTest(unittest.TestCase):
    def setUp(self) -> None:
        logging.disable(logging.WARNING)
        self.client = self.enterContext(Client())
        self.proxy = self.enterContext(closing(Proxy()))
        self.stream_id = f"pyjob/{self._testMethodName}"

    def run_effect(self, client: Client, handler: Callable[[Effect, EffectContext], int]) -> object:
        """Returns the number that `handler` has stored in the workflow."""
        stop = threading.Event()

        def render(effect: Effect, context: EffectContext) -> Event:
            return Event("Done", {"amount": handler(effect, context)})

        loop = threading.Thread(
            target=run_effects,
            args=(client, "pyjob", "render", render),
            kwargs={"stop": stop, "poll_seconds": 0.2},
        )
        self.client.send_signal(self.stream_id, Event("Render", {"amount": 0}))
        loop.start()
        try:
            result = self.client.await_result(self.stream_id, TIMEOUT_SECONDS)
        finally:
            stop.set()
            loop.join()
        return result and result["state"]["amount"]

    def await_heartbeat(self, context: EffectContext) -> int:
        """Returns 1 if a heartbeat has renewed the lease."""
        self.client.request_cancellation(self.stream_id)
        return int(context.cancel_requested.wait(TIMEOUT_SECONDS))

    def test_paused_node_costs_no_lease(self) -> None:
        proxies = [self.proxy, self.enterContext(closing(Proxy()))]
        client = self.enterContext(Client(",".join(proxy.address for proxy in proxies)))

        def render(_: Effect, context: EffectContext) -> int:
            next(proxy for proxy in proxies if proxy.sockets).is_paused = True
            return self.await_heartbeat(context)

        self.assertEqual(self.run_effect(client, render), 1)

    def test_result_is_kept_through_an_outage(self) -> None:
        client = self.enterContext(Client(self.proxy.address, timeout_seconds=1))

        def render(effect: Effect, _: EffectContext) -> int:
            if effect["attempt"] == 1:
                self.proxy.is_paused = True
                threading.Timer(1.5, setattr, (self.proxy, "is_paused", False)).start()
            return effect["attempt"]

        self.assertEqual(self.run_effect(client, render), 1)

    def test_oversized_result_is_refused_without_a_node(self) -> None:
        """On a slow link, a node closes the connection before its refusal can be read."""
        self.proxy.is_paused = True
        client = self.enterContext(Client(self.proxy.address, timeout_seconds=1))
        with self.assertRaisesRegex(PinlogError, "LIMIT_EXCEEDED"):
            client.complete_effect("pyjob", "render", "token", Event("Done", "x" * (32 << 20)))

    def test_generated_grpc_package_can_be_imported(self) -> None:
        directory = self.enterContext(tempfile.TemporaryDirectory())
        Path(directory, "pinlog/v1").mkdir(parents=True)
        Path(directory, "pinlog/v1/services_pb2.py").touch()
        source = "import pinlog.v1.services_pb2; from pinlog import Client"
        environment = {**os.environ, "PYTHONPATH": os.pathsep.join([directory, *sys.path])}
        subprocess.run([sys.executable, "-B", "-c", source], env=environment, check=True)

    def test_handler_learns_that_its_lease_has_run_out(self) -> None:
        client = self.enterContext(Client(self.proxy.address))

        def render(effect: Effect, context: EffectContext) -> int:
            if effect["attempt"] == 1:
                self.proxy.is_paused = True
                was_told.append(context.lease_lost.wait(TIMEOUT_SECONDS / 2))
                self.proxy.is_paused = False
            return 1

        was_told: list[bool] = []
        self.run_effect(client, render)
        self.assertEqual(was_told, [True])

    def test_invalid_progress_does_not_end_the_heartbeats(self) -> None:
        def render(_: Effect, context: EffectContext) -> int:
            context.progress = date.min
            return self.await_heartbeat(context)

        self.assertEqual(self.run_effect(self.client, render), 1)

    def test_progress_survives_a_failure(self) -> None:
        def render(effect: Effect, context: EffectContext) -> int:
            if effect["attempt"] <= 2:
                context.progress = 7 if effect["attempt"] == 1 else "x" * 20_000
                raise OSError("The printer is offline")
            return int(effect["progress"] or 0)

        self.assertEqual(self.run_effect(self.client, render), 7)

    def test_unfinished_handler_acknowledges_nothing(self) -> None:
        async def run_coroutine(_: Batch) -> None:
            pass

        def run_generator(_: Batch) -> Iterator[None]:
            yield

        async def run_async_generator(_: Batch) -> AsyncIterator[None]:
            yield

        self.client.put_consumer_group("unfinished", ["pyjob"], start="latest")
        self.addCleanup(self.client.delete_consumer_group, "unfinished")
        self.client.send_signal(self.stream_id, Event("Open", {"amount": 1}))
        stop = threading.Event()
        handlers: list[Callable[[Batch], object]] = [
            run_coroutine,
            run_generator,
            run_async_generator,
        ]
        for handler in handlers:

            def call_handler(batch: Batch, inner: Callable[[Batch], object] = handler) -> object:
                stop.set()
                return inner(batch)

            for candidate in (call_handler, handler):
                stop.clear()
                with self.assertRaisesRegex(TypeError, "finishes its work"):
                    run_consumer(self.client, "unfinished", candidate, stop=stop)
        self.assertIsNotNone(self.client.poll_batch("unfinished", wait_seconds=TIMEOUT_SECONDS))

    def test_forked_process_has_connections_of_its_own(self) -> None:
        client = self.enterContext(Client(self.proxy.address, timeout_seconds=5))
        client.send_signal(self.stream_id, Event("Open", {"amount": 1}))
        changes = self.enterContext(closing(client.follow_stream(self.stream_id, "latest")))
        client.send_signal(self.stream_id, Event("Done", {"amount": 1}))
        socket_count = len(self.proxy.sockets)

        def read_workflow() -> None:
            self.assertEqual(client.get_workflow(self.stream_id)["position"], 1)
            self.assertEqual(next(changes)["type"], "Done")

        child = multiprocessing.get_context("fork").Process(target=read_workflow)
        child.start()
        child.join()

        self.assertEqual(child.exitcode, 0)
        self.assertGreaterEqual(len(self.proxy.sockets), socket_count + 4)
        read_workflow()

    def test_closed_idle_connection_costs_no_attempt(self) -> None:
        client = self.enterContext(Client(self.proxy.address))
        client.send_signal(self.stream_id, Event("Open", {"amount": 1}))
        self.proxy.cut_connections()

        with patch("time.sleep") as sleep:
            client.get_workflow(self.stream_id)
        sleep.assert_not_called()

    def test_invalid_certificate_fails_a_request_only_at_every_address(self) -> None:
        # The node's certificate does not name this host.
        invalid_address = self.enterContext(closing(Proxy("127.0.0.2"))).address
        with self.assertRaises(PinlogError) as refusal:
            Client(invalid_address).read_changes(["pyjob"])
        self.assertFalse(refusal.exception.retryable)

        for _ in range(8):
            with Client(f"{invalid_address},{self.proxy.address}") as client:
                self.assertTrue(client.read_changes(["pyjob"], start="latest")["cursor"])

    def test_decimal_is_sent_as_an_exact_number(self) -> None:
        amount = 2**62 + 1
        self.client.send_signal(self.stream_id, Event("Open", {"amount": Decimal(amount)}))

        self.assertEqual(self.client.get_workflow(self.stream_id)["state"]["amount"], amount)
        with self.assertRaises(TypeError):
            self.client.send_signal(self.stream_id, Event("Open", {"amount": Decimal("NaN")}))
