# A shipper of 0.4.0 left the metadata group unfenced at level 5

Found by a model tester of upgrades.

**Symptom.** A shipper of 0.4.0 kept running through `finalize-upgrade`. After a complete promotion, the old primary acknowledged `token create`.

**Cause.** Only a newer shipper makes the metadata group watch the fence, and a running shipper sent no request that states its level.

**Fix.** Each cut opens a hold, whose request now has `client_feature_level`. From level 5, a leader refuses to open one for an older command, which then exits. Refusing its reads of the metadata would also have refused `backup restore` and `promote` of 0.4.0.

**Test.** `StandbyUpgradeTest`.
