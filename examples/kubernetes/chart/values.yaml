image: pinlog:0.5.0

# Creates the cluster. Set it only for the first installation.
initialize: false

# The values of the nodes' zoneLabel. Each zone gets nodesPerZone pods.
zones: []
zoneLabel: topology.kubernetes.io/zone
nodesPerZone: 1
# Two pods on one machine can fail together. Disable it only for a trial.
onePodPerMachine: true

# Has the files of one node directory from `pinlog security init`, and admin.token.
securitySecret: pinlog-security
# Its keys become environment variables, such as the secrets of effect handlers.
environmentSecret: ""

port: 7400
clusterDomain: cluster.local
# Further names for the HTTP Host header, such as an ingress's.
allowedHosts: []

storeHeap: 1g
workerHeap: 1g
# Leave room for the page cache, and for each handler process to reach workerHeap: at the memory
# limit, Linux kills the whole container. A CPU limit would delay heartbeats.
resources:
  requests: {cpu: 2, memory: 4Gi}
  limits: {memory: 8Gi}

storage:
  size: 100Gi
  className: ""

# A terminating pod waits this long for its stop permit, and then stops without one. If an
# updated pod cannot start, this is the time to roll back before the other zones' pods stop too.
permitTimeoutSeconds: 86400
