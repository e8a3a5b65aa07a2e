"""Two services beside freight-v4.jar: a customs broker, and the billing of booked transports."""

import threading

from pinlog import Batch, Client, Effect, EffectContext, Event, run_consumer, run_effects


def clear_customs(effect: Effect, _: EffectContext) -> Event:
    # A repeated attempt has the same key, and therefore gets the same reference.
    return Event("CustomsCleared", {"reference": "MRN-" + effect["idempotencyKey"][:8]})


def print_invoices(batch: Batch) -> None:
    for change in batch["changes"]:
        if change["type"] == "QuoteAccepted":
            # A batch can be delivered again, so the invoice's number follows from the record.
            print(f"Invoice {change['streamId']}#{change['position']}", flush=True)


with Client() as client:
    client.put_consumer_group("billing", ["transport"])
    threading.Thread(
        target=run_consumer, args=(client, "billing", print_invoices), daemon=True
    ).start()
    run_effects(client, "leg", "clear-customs", clear_customs, concurrency=4)
