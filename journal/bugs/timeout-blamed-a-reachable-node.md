# A timeout blamed a node that had answered

Found by a model tester of the console.

**How it showed.** Without a quorum, a listing failed with "Node X did not respond", where X was the node that returned the error.

**Cause.** A call that expired during an attempt got that message, even if the node had answered every ping. It also replaced the previous attempt's failure, which named the cause.

**Fix.** Only a node that misses its pings "did not respond". Another "has not completed the request", and the previous failure follows.

**Cost.** None. The error's code is unchanged.

**Test.** `PinlogClientTest#timeoutOnAReachableNodeKeepsTheEarlierFailureAndReportsNoSilence`.
