# The nodes of the cluster that docs/run/containers.md makes. Change the image, and the sizes to suit docs/run/sizing.md.
apiVersion: v1
kind: Service
metadata: {name: almanac}
spec:
  # Gives each pod its name, which must resolve before it is ready.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: almanac}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: almanac}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: almanac}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: db}
spec:
  replicas: 5
  serviceName: almanac
  podManagementPolicy: Parallel
  # A set replaces one pod at a time, and each pod's preStop waits until others can stand in for it.
  updateStrategy: {type: RollingUpdate}
  minReadySeconds: 10
  selector: {matchLabels: {app: almanac, part: db}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 500Gi}}}
  template:
    metadata: {labels: {app: almanac, part: db}}
    spec:
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 630
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: almanac, part: db}}}
      containers:
        - name: almanac
          image: almanac
          command: [bash, -ec]
          args:
            - |
              mkdir -p /data/prod && tar -xzf /secret/prod.tgz -C /data/prod --no-overwrite-dir --exclude admin.token --exclude cluster.secret --exclude '*.rotating'
              tar -xzf /secret/prod.tgz -C /data/prod --skip-old-files ./admin.token ./cluster.secret # A rotation changes the pod's own.
              exec almanac node --cluster /data/prod/cluster.json --id node-$((${HOSTNAME##*-} + 1))
          lifecycle:
            preStop:
              exec:
                command: [bash, -c, 'timeout 600 almanac cluster prepare-stop --dir /data/prod node-$((${HOSTNAME##*-} + 1))']
          resources: {requests: {cpu: 2}, limits: {memory: 8Gi}}
          startupProbe: {httpGet: {path: /live, port: 7400, scheme: HTTPS}, periodSeconds: 5, failureThreshold: 60}
          livenessProbe: {httpGet: {path: /live, port: 7400, scheme: HTTPS}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /health, port: 7400, scheme: HTTPS}, timeoutSeconds: 5}
          volumeMounts: [{name: data, mountPath: /data}, {name: secret, mountPath: /secret}]
      volumes:
        - {name: secret, secret: {secretName: almanac, defaultMode: 0440}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: work}
spec:
  replicas: 2
  serviceName: almanac
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  minReadySeconds: 10
  selector: {matchLabels: {app: almanac, part: work}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 100Gi}}}
  template:
    metadata: {labels: {app: almanac, part: work}}
    spec:
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 630
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: almanac, part: work}}}
      containers:
        - name: almanac
          image: almanac
          command: [bash, -ec]
          args:
            - |
              mkdir -p /data/prod && tar -xzf /secret/prod.tgz -C /data/prod --no-overwrite-dir --exclude admin.token --exclude cluster.secret --exclude '*.rotating'
              tar -xzf /secret/prod.tgz -C /data/prod --skip-old-files ./admin.token ./cluster.secret # A rotation changes the pod's own.
              exec almanac node --cluster /data/prod/cluster.json --id node-$((${HOSTNAME##*-} + 6))
          lifecycle:
            preStop:
              exec:
                command: [bash, -c, 'timeout 600 almanac cluster prepare-stop --dir /data/prod node-$((${HOSTNAME##*-} + 6))']
          resources: {requests: {cpu: 8}, limits: {memory: 32Gi}}
          startupProbe: {httpGet: {path: /live, port: 7400, scheme: HTTPS}, periodSeconds: 5, failureThreshold: 60}
          livenessProbe: {httpGet: {path: /live, port: 7400, scheme: HTTPS}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /health, port: 7400, scheme: HTTPS}, timeoutSeconds: 5}
          volumeMounts: [{name: data, mountPath: /data}, {name: secret, mountPath: /secret}]
      volumes:
        - {name: secret, secret: {secretName: almanac, defaultMode: 0440}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: edge}
spec:
  replicas: 3
  serviceName: almanac
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  minReadySeconds: 10
  selector: {matchLabels: {app: almanac, part: edge}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 200Gi}}}
  template:
    metadata: {labels: {app: almanac, part: edge}}
    spec:
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 630
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: almanac, part: edge}}}
      containers:
        - name: almanac
          image: almanac
          command: [bash, -ec]
          args:
            - |
              mkdir -p /data/prod && tar -xzf /secret/prod.tgz -C /data/prod --no-overwrite-dir --exclude admin.token --exclude cluster.secret --exclude '*.rotating'
              tar -xzf /secret/prod.tgz -C /data/prod --skip-old-files ./admin.token ./cluster.secret # A rotation changes the pod's own.
              exec almanac node --cluster /data/prod/cluster.json --id serve-$((${HOSTNAME##*-} + 1))
          lifecycle:
            preStop:
              exec:
                command: [bash, -c, 'timeout 600 almanac cluster prepare-stop --dir /data/prod serve-$((${HOSTNAME##*-} + 1))']
          resources: {requests: {cpu: 4}, limits: {memory: 32Gi}}
          startupProbe: {httpGet: {path: /live, port: 7400, scheme: HTTPS}, periodSeconds: 5, failureThreshold: 60}
          livenessProbe: {httpGet: {path: /live, port: 7400, scheme: HTTPS}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /health, port: 7400, scheme: HTTPS}, timeoutSeconds: 5}
          volumeMounts: [{name: data, mountPath: /data}, {name: secret, mountPath: /secret}]
      volumes:
        - {name: secret, secret: {secretName: almanac, defaultMode: 0440}}
