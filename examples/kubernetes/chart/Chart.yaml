apiVersion: v2
name: pinlog
description: A Pinlog cluster, with one StatefulSet for each zone
type: application
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.27.0-0"
