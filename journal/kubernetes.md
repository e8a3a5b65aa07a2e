# Kubernetes

## Problem

A trial with loopback processes in place of pods found three obstacles. Readiness is 503 before `cluster init`, so an ordered start never ends. A new address under an old name delayed signals by 15 s.
A removed node on its kept volume never joined again.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Zones | One StatefulSet with a spread constraint. A pod cannot read its node's labels without API access | One StatefulSet per zone |
| Rolling updates | A disruption budget alone. It does not restrict a StatefulSet's updates, so each zone would stop a pod at once | A stop permit in `preStop`. The budget covers evictions |
| Initialization | A `post-install` hook, which `--wait` runs only after the pods are ready. An `init` in each pod's start could found a second cluster on wiped volumes | A Job, on request and only at the installation |
| The cluster ID | A ConfigMap, which the nodes cannot write | A second volume |
| Certificates | One per pod, which makes scaling a manual step. Nodes verify the name `pinlog-node`, and every node certificate has the same rights | One for all pods |
| A removed node's volume | `whenScaled: Delete`, which also deletes the data of a node that was not removed first | `--rejoin-if-removed`. It acts only on an ID that every group has replaced |

`kube-apiserver` 1.34.3 with etcd accepted the seven rendered objects under `--validate=strict`, without a warning of the `restricted` policy. No container runtime was available, so no pod has run, and the Dockerfile is neither built nor linted.
