{{/* Each pod's name resolves under this domain, also before it is ready. */}}
{{- define "pinlog.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The first pod of each zone. */}}
{{- define "pinlog.seeds" -}}
{{- $seeds := list }}
{{- range .Values.zones }}
{{- $seeds = append $seeds (printf "%s-%s-0.%s:%d" $.Release.Name . (include "pinlog.domain" $) (int $.Values.port)) }}
{{- end }}
{{- join "," $seeds }}
{{- end }}

{{- define "pinlog.nodeCount" -}}
{{ mul (len .Values.zones) .Values.nodesPerZone }}
{{- end }}

{{- define "pinlog.nodeLabels" -}}
app.kubernetes.io/name: pinlog
app.kubernetes.io/instance: {{ .Release.Name }}
app.kubernetes.io/component: node
{{- end }}

{{- define "pinlog.clientEnvironment" -}}
- name: PINLOG_ADDRESS
  value: {{ include "pinlog.seeds" . | quote }}
- name: PINLOG_CA_FILE
  value: /etc/pinlog/security/ca.pem
{{- end }}

{{- define "pinlog.podSettings" -}}
automountServiceAccountToken: false
# The links of a Service named pinlog would set PINLOG_* variables.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - name: security
    secret: {secretName: {{ .Values.securitySecret | quote }}, defaultMode: 0440}
{{- end }}

{{- define "pinlog.containerSettings" -}}
image: {{ .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
{{- end }}
