# Makes and formats the disk of the pod db-NUMBER. It is for a new cluster only: never run it for a disk that was lost.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: data-db-NUMBER}
spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 500Gi}}}
---
apiVersion: batch/v1
kind: Job
metadata: {name: format-db-NUMBER}
spec:
  backoffLimit: 0
  template:
    metadata: {labels: {app: almanac-format}}
    spec:
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400}
      automountServiceAccountToken: false
      restartPolicy: Never
      # A disk may be bound to the machine that first uses it.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: almanac-format}}}
      containers:
        - name: almanac
          image: almanac
          command: [bash, -ec]
          args:
            - |
              mkdir -p /data/prod && tar -xzf /secret/prod.tgz -C /data/prod --no-overwrite-dir
              exec almanac cluster format --cluster /data/prod/cluster.json --id node-$((NUMBER + 1))
          volumeMounts: [{name: data, mountPath: /data}, {name: secret, mountPath: /secret}]
      volumes:
        - {name: secret, secret: {secretName: almanac, defaultMode: 0440}}
        - {name: data, persistentVolumeClaim: {claimName: data-db-NUMBER}}
