# A relay waited for the S3 retries

**Found by** a model tester of recovery, before the release of the [retry loop](brief-s3-fault-ends-command.md) that caused it.

**How it showed.** A primary's node could not connect to the bucket, so the shipper relayed its data. Cuts were about a minute apart, and a planned promotion lost 386 of 932 acknowledged appends. A restore into such a node was also slow.

**Cause.** Each upload request probes the location, and the probe was retried for 5 s before the node asked for a relay. A round then outlasted the limit of the tail's age, so every cut ran five rounds. A piece's upload and a restore's download waited likewise.

**Fix.** These three requests get one attempt, because the relay is their retry, and the command's own requests use the loop. The other callers keep the loop: the nodes that poll for a fence or a cut would only send the same request again, and archives have no fallback.

**Cost and limits.** One transient failure relays one piece, and the command says so. A store that drops packets still costs the connect timeout of 3 s in each request.

**Test.** `RelayFallbackTest` counts the attempts of each of the three.
