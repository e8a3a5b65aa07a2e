image: pinlog:0.5.0

# Creates the cluster. Set it only for the first installation.
initialize: false

# The values of the nodes' zoneLabel. Each zone gets nodesPerZone pods.
zones: []
zoneLabel: topology.kubernetes.io/zone
nodesPerZone: 1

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
# Leave room for the page cache and the handler processes. A CPU limit would delay heartbeats.
resources:
  requests: {cpu: 2, memory: 4Gi}
  limits: {memory: 4Gi}

storage:
  size: 100Gi
  className: ""

# A terminating pod waits this long for its stop permit, and then stops without one.
permitTimeoutSeconds: 900
