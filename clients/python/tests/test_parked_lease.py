"""A heartbeat of a parked workflow succeeds, with a lease of 0 ms."""

import threading
import unittest
from unittest.mock import Mock

from pinlog import Effect, EffectContext, run_effects


class ParkedLeaseTest(unittest.TestCase):
    def test_lease_is_not_lost_while_heartbeats_succeed(self) -> None:
        client = Mock()
        client.poll_effects.return_value = [{"leaseMs": 1, "leaseToken": "token"}]
        client.send_heartbeat.side_effect = lambda *_, **__: {
            "leaseMs": 0,
            "cancelRequested": client.send_heartbeat.call_count > 1,
        }
        stop = threading.Event()
        observations: list[bool] = []

        def render(_: Effect, context: EffectContext) -> None:
            stop.set()
            context.cancel_requested.wait(60)
            observations.append(context.lease_lost.wait(0.2))

        run_effects(client, "job", "render", render, stop=stop)
        self.assertEqual(observations, [False])
