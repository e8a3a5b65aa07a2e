# One bad image could stop every pod of the Helm chart

**Found by** a model that read the chart. Nothing here has run on a Kubernetes cluster.

| Lead | Source | Result |
|---|---|---|
| An update terminates a pod in each zone. If the first never returns, the others stop after 900 s | The `preStop` field of the API: a container ends within its grace period, whatever the hook does | Holds. A `pre-upgrade` Job now runs the image with the nodes' Secrets, which Helm does before it updates any resource. For other faults, such as a bad option, the pods wait a day for a permit |
| A hung node is killed only after the whole grace period | The same field, which also runs at a failed probe, and `Probe.terminationGracePeriodSeconds` | Holds. Both probes now have 30 s |
| Three pods can share a machine | The chart had no rule | Holds. Fixed by a required anti-affinity |
| The Service has no ready endpoint during an update | "EndpointSlices": `ready` means serving and not terminating, and proxies may use terminating endpoints if all are | Holds for one node per zone. Open: `publishNotReadyAddresses` would also send requests to starting pods |
| A handler's memory kills the pod | Pull requests 117793 and 126096 of Kubernetes | Holds. Only the kubelet can disable it. The default limit is now 8 GiB. Open beyond about four full handler processes |
| A node without a CPU limit counts the machine's cores | Not checked | Open |

One StatefulSet for all zones would update one pod at a time, and so close the first and the fourth lead. It cannot keep the names and volumes of an installation, or tell a pod its zone, so it was not built.

**Test.** `StatefulSetTest#chartChecksTheImageFirstAndSeparatesFailures` checks the rendered objects.
