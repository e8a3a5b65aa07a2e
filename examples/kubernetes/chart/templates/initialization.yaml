{{- /* Not a hook: with --wait, a hook would wait for the pods, which wait for it. */}}
{{- if and .Values.initialize .Release.IsInstall }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
spec:
  backoffLimit: 20
  template:
    spec:
      {{- include "pinlog.podSettings" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: init
          {{- include "pinlog.containerSettings" . | nindent 10 }}
          args:
            - cluster
            - init
            - --nodes={{ include "pinlog.nodeCount" . }}
            - --token-file=/etc/pinlog/security/admin.token
          env:
            {{- include "pinlog.clientEnvironment" . | nindent 12 }}
          volumeMounts:
            - {name: security, mountPath: /etc/pinlog/security, readOnly: true}
{{- end }}
