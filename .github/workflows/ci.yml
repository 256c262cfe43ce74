name: CI

on:
  push:
    branches: [main]
  pull_request:
  # An advisory can appear without any change of ours.
  schedule:
    - cron: "17 5 * * 1"

permissions:
  contents: read

jobs:
  checks:
    if: github.event_name != 'schedule'
    runs-on: ubuntu-latest
    # A hosted runner has few cores, and every run builds from cold.
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
      - run: .ci/run

  long:
    if: github.event_name != 'schedule'
    # One of these tests takes 17 GiB, which the smallest hosted runner lacks. The variable names a larger one.
    runs-on: ${{ vars.LARGE_RUNNER || 'ubuntu-latest' }}
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
      - run: .ci/run long

  # This is not part of .ci/run, which must pass on machines that reach only the package registries.
  advisories:
    runs-on: ubuntu-latest
    timeout-minutes: 30
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install
      - run: make advisories
