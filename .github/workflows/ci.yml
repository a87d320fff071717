# Each job runs one step of scripts/test, so a green run here means what a green run at home means.
name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: ${{ github.event_name == 'pull_request' }}

jobs:
  steps:
    runs-on: ubuntu-latest
    outputs:
      names: ${{ steps.list.outputs.names }}
    steps:
      - uses: actions/checkout@v4
      - id: list
        run: echo "names=$(scripts/test --list | jq -cRn '[inputs]')" >> "$GITHUB_OUTPUT"

  test:
    needs: steps
    name: ${{ matrix.step }}
    runs-on: ubuntu-latest
    timeout-minutes: 120
    strategy:
      fail-fast: false
      matrix:
        step: ${{ fromJSON(needs.steps.outputs.names) }}
    # The scripts install Debian's packages, and this is the oldest Rust that Keelring supports.
    container:
      image: rust:1.95-bookworm
      # The fault tests change priorities and make namespaces, and the pools live in /dev/shm.
      options: --privileged --init --shm-size=8g
    steps:
      - uses: actions/checkout@v4
        with:
          fetch-depth: 0 # Some tests upgrade a pool of an earlier commit.
      - run: git config --global --add safe.directory "$PWD"
      - run: scripts/test ${{ matrix.step }}
