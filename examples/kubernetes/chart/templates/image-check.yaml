{{- /* An update terminates a pod in every zone at once, so the image must be known to run first. */}}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-image-check
  annotations:
    helm.sh/hook: pre-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    spec:
      {{- include "pinlog.podSettings" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: image-check
          {{- include "pinlog.containerSettings" . | nindent 10 }}
          args: [--version]
          # The pod cannot start without the nodes' Secrets either.
          {{- with .Values.environmentSecret }}
          envFrom:
            - secretRef: {name: {{ . | quote }}}
          {{- end }}
          volumeMounts:
            - {name: security, mountPath: /etc/pinlog/security, readOnly: true}
