# Deploys that a pipeline can trust

## A retried rollback

`pinlog rollback` undid the last deploy, so a pipeline that retried it after a timeout undid a second one. Each run of the command has a new request ID,
so the cluster cannot tell a retry from an operator who wants to go back further.

| Option | Result |
|---|---|
| Treat a second rollback as a success that changes nothing | Rejected: an operator who meant it would see exit code 0, with the faulty release still serving |
| Treat it as a retry for some minutes | Rejected: a guess |
| Refuse, and print `--to` | Rejected: `--to` also brings back a takeover that a mismatch has reverted |
| Refuse, and print `--expected-generation` | Rejected: an abort creates no generation, so its retry would pass and undo the deploy before it |
| Refuse, and print `--undo GENERATION`, which names the deploy | Chosen. A retry with the flag is refused too |

An abort and an automatic reversal count as rollbacks. A retry that arrives after another deploy has started is still a valid first rollback, which only a flag prevents.
`RolloutConditionsTest` retries each rollback in every sequence of five commands.

`--expected-generation` first compared the numbers. But finalizations and projection builds create generations by themselves, so a pipeline would have failed at random.
It now asks whether any later generation has changed code.

## Signals that cannot be received

A signal to another application was checked only when the receiver was deployed, and only for top-level field names. With a wrong name, it was finally refused.
The check now parses both shapes, and finds whether the receiver refuses no value, some or all. Only the last refuses a deploy, and only for a constant stream type.
It refuses rather than warns, because the registry freezes both shapes: no later deploy could make a pending signal readable.

At run time such a signal stays pending, where an operator sees it. A constructor that throws still refuses finally, because that is the receiver's decision about one value.
