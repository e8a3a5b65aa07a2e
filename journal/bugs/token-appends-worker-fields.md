# A token could append a delivery ID or snapshots to a plain stream

Found by a model tester, who saw it once.

**Symptom.** An append with the role `write` was accepted with `delivery_id` or `head_snapshots`, which the store acts on.

**Cause.** The access policy checked only the records' kind.

**Fix.** Such an append needs a node's certificate.

**Cost.** A client that copies records of workflows into a plain stream must clear `delivery_id`.

**Test.** `AccessPolicyTest`.
