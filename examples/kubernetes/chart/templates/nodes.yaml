{{- if or (not .Values.zones) (lt (int (include "pinlog.nodeCount" .)) 3) }}
{{- fail "Expected zones and nodesPerZone that give at least 3 nodes, such as --set 'zones={a,b,c}'" }}
{{- end }}
{{- range $zone := .Values.zones }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $zone }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ $.Values.nodesPerZone }}
  # No pod is ready before a majority runs.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      {{- include "pinlog.nodeLabels" $ | nindent 6 }}
      pinlog.io/zone: {{ $zone | quote }}
  template:
    metadata:
      labels:
        {{- include "pinlog.nodeLabels" $ | nindent 8 }}
        pinlog.io/zone: {{ $zone | quote }}
    spec:
      {{- include "pinlog.podSettings" $ | nindent 6 }}
      nodeSelector:
        {{ $.Values.zoneLabel }}: {{ $zone | quote }}
      {{- if $.Values.onePodPerMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  {{- include "pinlog.nodeLabels" $ | nindent 18 }}
      {{- end }}
      terminationGracePeriodSeconds: {{ add $.Values.permitTimeoutSeconds 60 }}
      containers:
        - name: node
          {{- include "pinlog.containerSettings" $ | nindent 10 }}
          args:
            - node
            - --data-dir=/var/lib/pinlog/data/node
            - --cluster-id-file=/var/lib/pinlog/identity/cluster-id
            - --security-dir=/etc/pinlog/security
            - --listen=0.0.0.0:{{ $.Values.port }}
            - --advertise=$(POD_NAME).{{ include "pinlog.domain" $ }}:{{ $.Values.port }}
            - --join={{ include "pinlog.seeds" $ }}
            - --zone={{ $zone }}
            - --worker-heap={{ $.Values.workerHeap }}
            - --rejoin-if-removed
            {{- $service := printf "%s.%s.svc" $.Release.Name $.Release.Namespace }}
            {{- range concat (list $.Release.Name $service (printf "%s.%s" $service $.Values.clusterDomain)) $.Values.allowedHosts }}
            - --allowed-host={{ . }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: PINLOG_JAVA_OPTIONS
              value: -Xmx{{ $.Values.storeHeap }}
            {{- include "pinlog.clientEnvironment" $ | nindent 12 }}
          {{- with $.Values.environmentSecret }}
          envFrom:
            - secretRef: {name: {{ . | quote }}}
          {{- end }}
          ports:
            - {name: pinlog, containerPort: {{ $.Values.port }}}
          resources: {{ toJson $.Values.resources }}
          startupProbe:
            httpGet: {path: /health/live, port: pinlog}
            periodSeconds: 2
            failureThreshold: 300
            # A failed probe runs preStop too, and a hung node must not wait for a permit.
            terminationGracePeriodSeconds: 30
          livenessProbe:
            httpGet: {path: /health/live, port: pinlog}
            timeoutSeconds: 5
            failureThreshold: 6
            terminationGracePeriodSeconds: 30
          readinessProbe:
            httpGet: {path: /health/ready, port: pinlog}
            periodSeconds: 2
            timeoutSeconds: 2
          lifecycle:
            # The zones' StatefulSets update at the same time, and the permits put their stops in order.
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - >-
                    pinlog cluster permit-stop $POD_NAME.{{ include "pinlog.domain" $ }}:{{ $.Values.port }}
                    --timeout={{ int $.Values.permitTimeoutSeconds }} --token-file=/etc/pinlog/security/admin.token
          volumeMounts:
            - {name: data, mountPath: /var/lib/pinlog/data}
            - {name: identity, mountPath: /var/lib/pinlog/identity}
            - {name: security, mountPath: /etc/pinlog/security, readOnly: true}
  # The cluster ID has a volume of its own, so that a pod whose data is lost can only join.
  volumeClaimTemplates:
    {{- range $name, $size := dict "data" $.Values.storage.size "identity" "1Gi" }}
    - metadata: {name: {{ $name }}}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources: {requests: {storage: {{ $size }}}}
    {{- end }}
{{- end }}
