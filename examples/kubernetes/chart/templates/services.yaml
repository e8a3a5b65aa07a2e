apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  # A pod becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector:
    {{- include "pinlog.nodeLabels" . | nindent 4 }}
  ports:
    - {name: pinlog, port: {{ .Values.port }}}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  selector:
    {{- include "pinlog.nodeLabels" . | nindent 4 }}
  ports:
    - {name: pinlog, port: {{ .Values.port }}}
