# One machine's volume for a region. Put that machine's host name in place of the word in capitals.
apiVersion: v1
kind: PersistentVolume
metadata:
  name: keelring-MACHINE
spec:
  storageClassName: keelring-memory
  accessModes: [ReadWriteOnce]
  capacity: { storage: 4160Mi }
  local: { path: /mnt/keelring }
  nodeAffinity:
    required:
      nodeSelectorTerms:
        - matchExpressions:
            - { key: kubernetes.io/hostname, operator: In, values: [MACHINE] }
