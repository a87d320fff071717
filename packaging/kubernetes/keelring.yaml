# Three memory nodes and three wardens, on at least three machines. docs/containers.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: keelring-node
spec:
  clusterIP: None
  # A pod becomes ready only after others have reached it.
  publishNotReadyAddresses: true
  selector: { app: keelring-node }
  ports:
    - { name: verbs, port: 7400 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: keelring-node
spec:
  serviceName: keelring-node
  replicas: 3
  podManagementPolicy: Parallel
  # An upgrade has steps of its own, so no change of this file replaces a pod.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: keelring-node }
  template:
    metadata:
      labels: { app: keelring-node }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: keelring-node }
      securityContext:
        runAsNonRoot: true
        seccompProfile: { type: RuntimeDefault }
        fsGroup: 900
        fsGroupChangePolicy: OnRootMismatch
      containers:
        - name: node
          image: keelring
          # The local volume binds the pod to its machine, as --unique-machine promises.
          args: [memnode, --region=/var/lib/keelring/region, --size=4GiB, "--listen=0.0.0.0:7400", --unique-machine]
          env:
            - name: KEELRING_NEVER_RESTORED
              valueFrom:
                secretKeyRef: { name: keelring, key: never-restored, optional: true }
          ports:
            - { name: verbs, containerPort: 7400 }
          # The region counts as the container's memory.
          resources:
            requests: { cpu: "2", memory: 5Gi }
            limits: { memory: 5Gi }
          readinessProbe:
            exec:
              command: [sh, -c, 'keelring health --server "${HOSTNAME##*-}"']
            timeoutSeconds: 10
          livenessProbe:
            exec:
              command: [sh, -c, 'keelring health --server "${HOSTNAME##*-}" --alive-at 127.0.0.1:7400']
            timeoutSeconds: 10
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
            readOnlyRootFilesystem: true
          volumeMounts:
            - { name: pool, mountPath: /etc/keelring, readOnly: true }
            - { name: region, mountPath: /var/lib/keelring }
      volumes:
        - name: pool
          secret: { secretName: keelring }
  # A local volume on a tmpfs, which outlives the pod and binds it to its machine.
  volumeClaimTemplates:
    - metadata: { name: region }
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: keelring-memory
        resources:
          requests: { storage: 4160Mi }
---
# An evicted node's pages are out of reach, so a drain of its machine waits for you.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: keelring-node
spec:
  maxUnavailable: 0
  selector:
    matchLabels: { app: keelring-node }
---
apiVersion: v1
kind: Service
metadata:
  name: keelring-warden
spec:
  clusterIP: None
  # A pod becomes ready only after others have reached it.
  publishNotReadyAddresses: true
  selector: { app: keelring-warden }
  ports:
    - { name: raft, port: 7420 }
    - { name: metrics, port: 7410 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: keelring-warden
spec:
  serviceName: keelring-warden
  # The pool file lists these pods by name. To have five, run `keelring warden add` first.
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: keelring-warden }
  template:
    metadata:
      labels: { app: keelring-warden }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: keelring-warden }
      securityContext:
        runAsNonRoot: true
        seccompProfile: { type: RuntimeDefault }
        fsGroup: 900
        fsGroupChangePolicy: OnRootMismatch
      containers:
        - name: warden
          image: keelring
          args:
            - warden
            - --dir=/var/lib/keelring-warden/log
            - --listen=0.0.0.0:7420
            - --advertise=$(ADDRESS)
            - --metrics=0.0.0.0:7410
          env:
            - name: POD
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - name: NAMESPACE
              valueFrom:
                fieldRef: { fieldPath: metadata.namespace }
            - name: ADDRESS
              value: $(POD).keelring-warden.$(NAMESPACE).svc:7420
          ports:
            - { name: raft, containerPort: 7420 }
            - { name: metrics, containerPort: 7410 }
          resources:
            requests: { cpu: 500m, memory: 512Mi }
          readinessProbe:
            exec:
              command: [sh, -c, 'keelring health --warden "$ADDRESS"']
            timeoutSeconds: 10
          # A restart counts as a failure, so the lack of a leader must not cause one.
          livenessProbe:
            httpGet: { path: /metrics, port: 7410 }
            timeoutSeconds: 10
            failureThreshold: 6
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
            readOnlyRootFilesystem: true
          volumeMounts:
            - { name: pool, mountPath: /etc/keelring, readOnly: true }
            - { name: log, mountPath: /var/lib/keelring-warden }
      volumes:
        - name: pool
          secret: { secretName: keelring }
  volumeClaimTemplates:
    - metadata: { name: log }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 1Gi }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: keelring-warden
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: keelring-warden }
