"""Needs the cluster that LanguageClientsTest starts, with its workflow type pyjob."""

import logging
import os
import socket
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from node_proxy import Proxy

from pinlog import (
    Batch,
    Client,
    Effect,
    EffectContext,
    Event,
    NonRetryableError,
    PinlogError,
    run_consumer,
    run_effects,
)

LARGE_INTEGER = 2**62 + 1
TIMEOUT_SECONDS = 60


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        logging.disable(logging.WARNING)
        self.client = self.enterContext(Client())
        self.threads = self.enterContext(ThreadPoolExecutor())
        self.stop = threading.Event()
        self.addCleanup(self.stop.set)

    def test_retry_keeps_the_request_id_and_events_resume(self) -> None:
        stream_id = "pyjob/python é+/../result"
        proxy = self.enterContext(closing(Proxy()))
        client = self.enterContext(Client(proxy.address))
        changes = self.enterContext(closing(client.follow_stream(stream_id, "latest")))
        booking = self.threads.submit(
            client.send_signal, stream_id, Event("Open", {"amount": 1}), wait_seconds=60
        )
        self.assertEqual(next(changes)["type"], "Open")

        proxy.cut_connections()
        self.assertIsNone(client.await_result(stream_id, 0))
        client.send_signal(stream_id, Event("Done", {"amount": LARGE_INTEGER}))

        self.assertEqual(booking.result()["position"], 0)
        self.assertEqual(booking.result()["reply"]["data"], {"amount": LARGE_INTEGER})
        self.assertEqual(next(changes)["type"], "Done")
        self.assertEqual(self.await_amount(stream_id), LARGE_INTEGER)
        self.assertEqual(client.get_workflow(stream_id)["position"], 1)

    def test_errors_say_whether_they_are_final(self) -> None:
        with self.assertRaises(PinlogError) as refusal:
            self.client.send_signal("pyjob/absent", Event("Done", {"amount": 1}), request_id="py")
        error = refusal.exception
        self.assertEqual((error.code, error.final, error.request_id), ("NOT_FOUND", True, "py"))

        with socket.socket() as unused:
            unused.bind(("127.0.0.1", 0))
            dead_address = f"127.0.0.1:{unused.getsockname()[1]}"
            with self.assertRaises(PinlogError) as outage:
                Client(dead_address, timeout_seconds=0.2).cancel_workflow("pyjob/absent")
            error = outage.exception
            self.assertEqual((error.code, error.final), ("UNAVAILABLE", False))
            self.assertIsNotNone(error.request_id)
            addresses = ",".join([dead_address] * 3 + [os.environ["PINLOG_ADDRESS"]])
            with Client(addresses) as client, self.assertRaisesRegex(PinlogError, "NOT_FOUND"):
                client.get_workflow("pyjob/absent")

    def test_search_and_subscriptions_find_every_workflow(self) -> None:
        self.client.put_consumer_group("python", ["pyjob"], start="latest")
        self.addCleanup(self.client.delete_consumer_group, "python")
        cursor = self.client.read_changes(["pyjob"], start="latest")["cursor"]
        expected = [f"pyjob/python-{index}" for index in range(120)]
        for stream_id in expected:
            self.client.send_signal(stream_id, Event("Open", {"amount": -1}))

        matches = self.client.search_workflows("pyjob", "amount = -1", consistent=True)
        self.assertCountEqual([head["streamId"] for head in matches], expected)
        counted = self.client.read_search_page(
            "pyjob", "amount = -1", count=True, allow_incomplete=True
        )
        self.assertEqual(counted["count"], len(expected))
        page = self.client.read_changes(["pyjob"], cursor=cursor, wait_seconds=TIMEOUT_SECONDS)
        self.assertIn(page["changes"][0]["streamId"], expected)
        received: set[str] = set()

        def refuse_batch(_: Batch) -> None:
            raise KeyError

        def collect_batch(batch: Batch) -> None:
            received.update(change["streamId"] for change in batch["changes"])
            if len(received) >= len(expected):
                self.stop.set()

        with self.assertRaises(KeyError):
            run_consumer(self.client, "python", refuse_batch)
        self.assertEqual(self.client.get_consumer_group("python")["leasedPartitionCount"], 0)
        run_consumer(self.client, "python", collect_batch, stop=self.stop)
        self.assertCountEqual(received, expected)
        self.assertIsNone(self.client.poll_batch("python", wait_seconds=0))

    def test_effect_loop_retries_fails_and_sends_heartbeats(self) -> None:
        is_running = threading.Event()

        def render(effect: Effect, context: EffectContext) -> Event:
            amount = effect["data"]["amount"]
            if amount == 1 and effect["attempt"] == 1:
                raise OSError("The printer is offline")
            elif amount == 2 and effect["attempt"] == 1:
                return Event("Unknown", {})
            elif amount == 3:
                raise NonRetryableError("The document is invalid")
            elif amount == 4:
                is_running.set()
                context.cancel_requested.wait(TIMEOUT_SECONDS)
                return Event("Done", {"amount": int(context.cancel_requested.is_set())})
            return Event("Done", {"amount": amount * 10})

        loop = self.threads.submit(
            run_effects,
            self.client,
            "pyjob",
            "render",
            render,
            concurrency=2,
            stop=self.stop,
            poll_seconds=0.5,
        )
        stream_ids = [f"pyjob/python-effect-{amount}" for amount in range(1, 5)]
        for amount, stream_id in enumerate(stream_ids, 1):
            self.client.send_signal(stream_id, Event("Render", {"amount": amount}))
        self.assertTrue(is_running.wait(TIMEOUT_SECONDS))
        self.client.request_cancellation(stream_ids[-1])

        self.assertEqual(list(map(self.await_amount, stream_ids)), [10, 20, -100, 1])
        self.stop.set()
        loop.result()
        with self.assertRaisesRegex(PinlogError, "NOT_FOUND"):
            run_effects(self.client, "pyjob", "misspelled", render)

    def await_amount(self, stream_id: str) -> object:
        result = self.client.await_result(stream_id, TIMEOUT_SECONDS)
        return result and result["state"]["amount"]
