# A witness that stepped down voided a restart token

Found by a timeout of `ClusterRecoveryTest.startThatFailsLeavesTheRestartTokensToTheNext` on busy cores.

**Symptom.** One node was down, and a second restarted gracefully. One group never confirmed its token, and waited for the third node.

**Cause.** The witness led the group, lost its quorum, and sent `TimeoutNow` as it stepped down. If the restarted replica was open by then, but its claim had not arrived, it campaigned without a pre-vote and stored a higher term. A token is valid only in its own term.

**Fix.** A replica ignores `TimeoutNow` while its claim is pending. Ignoring that message is always safe, and costs at most an election timeout.

**Test.** `RestartTokenTest.claimSurvivesTheResignationOfItsWitness`.
