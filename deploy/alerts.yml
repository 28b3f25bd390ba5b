# docs/guide/launch-day.md says what to do about each.
groups:
  - name: patchswarm
    rules:
      - alert: PeerDown
        expr: up{job="patchswarm"} == 0 or patchswarm_healthy == 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} does not answer, or its /health says what is wrong"
      - alert: LaunchProblem
        # The kind that is left out has an alert of its own. Every origin reports the same problem.
        expr: max by (kind) (patchswarm_launch_problems{kind!="clocks_refused"}) > 0
        for: 2m
        annotations:
          summary: "{{ $labels.kind }}: any origin's dashboard has the details"
      - alert: SeederProblem
        # An origin's are among the launch's problems. A copy is incomplete during every fetch.
        expr: >-
          patchswarm_health_troubles{name=~"release_ended|channel_failed|source_forked|ledger_not_saved|stuck|no_keys|callers_hidden|udp_unreached|behind_nat|wrong_public_address"}
          unless on (instance) patchswarm_launch_problems
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} warns of {{ $labels.name }}; its log has the details"
      - alert: NoOriginDisclosesKeys
        expr: absent(rate(patchswarm_keys_disclosed_total[1m]) > 0)
        for: 30s
        annotations:
          summary: No origin discloses keys, so updates wait for a confirmation and forgers go uncaught for longer
      - alert: OriginClockDoubted
        expr: patchswarm_clock_doubted == 1
        for: 1m
        annotations:
          summary: "The time servers of {{ $labels.instance }} say that its clock is wrong"
      - alert: ManyClocksRefused
        # Attackers may be 5% of the peers, and all claim to be refused.
        expr: patchswarm_swarm_refused_peers > 0.1 * patchswarm_swarm_players
        for: 2m
        annotations:
          summary: More than a tenth of the players say that their clocks are refused
      - alert: DiskRots
        # Not an increase: rot that is found at a start is counted before the first scrape.
        expr: >-
          patchswarm_generations_damaged_total > 0
          or on (instance) patchswarm_health_troubles{name="disk_has_rotted"}
        annotations:
          summary: "{{ $labels.instance }} has had to repair its copy of the patch"
