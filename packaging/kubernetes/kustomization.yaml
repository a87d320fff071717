apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [keelring.yaml]
images:
  # Set newName to the image in your registry.
  - { name: keelring, newName: localhost/keelring, newTag: 0.1.0 }
