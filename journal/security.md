# Security

## Problem

Anyone who could reach a port could deploy code. Three protocols share that port, operations are still being added, and a
partition must keep serving while the metadata group is down.

## Tokens

| Option | Verdict |
|---|---|
| Random tokens, with hashes in the metadata group | Rejected. The first token must exist before `cluster init`, and a new token would be refused until each node had polled. |
| Client certificates | Rejected. They are awkward for curl, browsers and Prometheus, and creating one needs the CA key online. |
| Signed tokens with a replicated revocation list | Chosen. A node needs only the key; an outage delays revocations, not requests. |

HMAC instead of a public-key signature: a node certificate already grants everything, so a verify-only key would protect
nothing.

The first design gave each token a random ID and let names be reused. A retried `revoke NAME` could then hit a newer token
of that name, and a name in a history would be ambiguous. Permanent names removed both problems, and the ID. They also made
every cached entry write-once, so the cache needs no invalidation.

## Scope

Requests name stream types, and tokens name applications. A polled map alone would refuse a signal sent right after a
deploy, so a miss asks the metadata group and defers only that request. Absence is never cached: a token for the plain type
`claim` must not get in once the application `freight` has reserved that name.

## One policy

HTTP and the public gRPC services already translate to envelope requests. They now use a view of the node's client that
applies the policy for the caller before it forwards. The alternative, a connection per token to every leader, would lose
batching and multiply connections.

The policy's switches end in `default -> NODE_ONLY` instead of being exhaustive. An exhaustive switch forces a decision, but
does not cover metadata keys, and the safe answer should need no edit.

## TLS on the shared port

The protocol detector runs twice: on the raw bytes, then on the decrypted ones. curl offers `h2` and `http/1.1`, and HTTP/2
reaches only gRPC here, so the server prefers `http/1.1`; gRPC clients do not offer it. Plaintext connections are answered
instead of closed, because "connection reset" does not tell a user that `PINLOG_CA_FILE` is missing.

## A release can read the node's keys

A `deploy` token uploads code, which the worker and the handler processes run as the node's operating-system user. These were compared by reasoning, and none was built.

| Option | Verdict |
|---|---|
| The determinism scan refuses file access | Handlers and JDBC drivers need files and sockets, and may use reflection |
| A Java security manager | The JDK has had none since version 24 |
| The node deletes or encrypts its key files after its start | It could not restart without a second secret, which the same user could read. The data directory would stay readable |
| Handler processes run as another user | The node needs root or a setuid helper. Logic and projectors still run in the worker, which holds a node certificate |
| A sandbox for each application's worker and handlers, with credentials for only that application | Sound, but it replaces the shared worker and its rights |

A partial measure would suggest a boundary that does not exist. So the [reference](../docs/reference/security.md) says that a release is trusted code.

## What went wrong

- The routing client treats a closed stream as an unresponsive node, so a bad token would have surfaced as a timeout.
  `UNAUTHENTICATED` now counts as an answer, and also fails the calls that wait for the cluster map.
- java-jwt 4.6.2 throws an exception other than `JWTVerificationException` for a token whose header is JSON `null`. The
  node closed the connection instead of answering 401. The malformed-token test found it.
- The first starter project used pattern switches, and failed under Debian's Maven, which runs on JDK 17. It now targets 17.

## Cost

A token is verified once per Exchange stream. Each request then costs one call of `authorizeRequest`. A throwaway loop
measured that call for one-record appends, in thread CPU time: five rounds of 3 million calls after one warm-up round, at
commit b6fb95e, on 32 shared cores with a load average of 92.

| Caller | ns per request |
|---|---|
| Node that is not secured | 2 to 3 |
| Token for the whole cluster | 48 to 58 |
| Token limited to an application | 104 to 129 |

The cost of TLS (the JDK's provider) has not been measured. BoringSSL through netty-tcnative is the first thing to try if it
matters.
