# Console and metrics

## Who exports replicated state

Parked streams, projection lag, rollouts and imports belong to the cluster, but Prometheus scrapes nodes.

| Option | Result |
|---|---|
| Every node reads every partition | Rejected. With 1,000 nodes and 2,048 partitions that is 2 million reads for each round of scrapes. |
| The metadata leader reads every partition | Rejected. One unavailable partition would remove the stream counts of all. |
| Each leader reports its own groups from a timer | Rejected. It costs reads when nobody scrapes. |
| Each leader reports its own groups during a scrape | Chosen, with a 3 s timeout and a 5 s cache. |

A failed collector exports no series, because a partial sum would read as streams that were unparked.

The partitions' replicated count of stale appends is not exported. It would move between nodes with leadership, and `rate`
would read each move as a reset. The node's own counter of `STALE_EPOCH` failures has no such problem. Those counters were
created on the first failure, which hides that failure from `increase`; they now start at 0.

The first version let any token read `/metrics`, as before. With application names in labels, that showed a scoped token the
names that `/v1/applications` hides from it. The route now needs a token for the whole cluster.

## Signing in

The status page relied on the browser's prompt for Basic authentication, which has no sign-out. The console's static files are now
public, and the page sends a bearer token. It fetches with `credentials: "omit"`, so that the Basic challenge opens no prompt.

## Scale

The browser receives whole lists and keeps 25 rows of each in the document. With a mock API of 1,000 nodes and 2,049 groups, the
Cluster page has fewer than 1,000 elements. The server's cost at that size is not measured. `/v1/version-counts` reads the state of every
partition, which includes the deployment. At about 50 bytes for each of 1,040 versions, 2,048 partitions extrapolate to 100 MB for
each request. So the refresh delay is ten times the last load time. A partition query for the counts alone would cut most of that.

## Payloads

`JSON.parse` turns 9007199254740993 into 9007199254740992, so a history would show an ID that was never stored. The reviver keeps
the source text of such numbers.

## Wrong guess

The first test expected both imported example claims to be open, and the metric reported one. The metric was right: the change log
rejects one claim.
