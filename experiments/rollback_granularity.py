"""Compares how far one node's lost log tail spreads under three ways of tracking dependencies.

Usage: rollback_granularity.py [SEED_COUNT]

Updates arrive evenly, and execute instantly. The victim node stops at time 0 with one sync
interval of log unpersisted, and its failure is announced 200 ms later. An update is undone if it
depends on that tail. Per-node tracking is the rule of DPR (Li et al., SIGMOD 2021).
"""

import dataclasses
import itertools
import math
import multiprocessing
import random
import statistics
import sys

NODE_COUNT = 200
SESSION_COUNT = 4000
RANGES_PER_NODE = 5000
UPDATES_PER_MS = 300
DETECTION_MS = 200
ZIPF_EXPONENT = 0.8
VICTIM_NODE = 0
# Weights of the participant counts. In "dense", a node has about 50 peers per 10 ms.
MIXES = {"sparse": {1: 70, 2: 24, 3: 4, 4: 2}, "dense": {2: 45, 3: 55}}


@dataclasses.dataclass(frozen=True)
class Update:
    time_ms: float
    session: int
    ranges: frozenset[tuple[int, int]]  # (node, range index)


@dataclasses.dataclass(frozen=True)
class Policy:
    name: str
    is_per_node: bool
    inheritance_sync_count: float  # The age limit of an inherited point, at least 4 ms.


POLICIES = (
    Policy("per node (DPR)", True, math.inf),
    Policy("per range", False, math.inf),
    Policy("per range, limit of 3 syncs", False, 3),
    Policy("per range, limit of 2 syncs", False, 2),
    Policy("per range, limit of 1 sync", False, 1),
)


def generate_updates(seed: int, mix: dict[int, int], sync_ms: int) -> list[Update]:
    generator = random.Random(seed)
    keys = list(itertools.product(range(NODE_COUNT), range(RANGES_PER_NODE)))
    generator.shuffle(keys)
    weights = list(itertools.accumulate((rank + 1) ** -ZIPF_EXPONENT for rank in range(len(keys))))
    steps = range(-sync_ms * UPDATES_PER_MS, DETECTION_MS * UPDATES_PER_MS)
    widths = generator.choices(list(mix), list(mix.values()), k=len(steps))
    return [
        Update(
            step / UPDATES_PER_MS,
            generator.randrange(SESSION_COUNT),
            frozenset(generator.choices(keys, cum_weights=weights, k=width)),
        )
        for step, width in zip(steps, widths)
    ]


def measure_rollback(updates: list[Update], policy: Policy, sync_ms: int) -> tuple[int, int, int]:
    """Returns the counts of undone updates, of their nodes, and of delayed updates."""
    inheritance_end_ms = -sync_ms + max(4, policy.inheritance_sync_count * sync_ms)
    lost_keys: set[tuple[int, int]] = set()
    lost_sessions: set[int] = set()
    undone_count = delayed_count = 0
    for update in updates:
        keys = {(node, 0 if policy.is_per_node else index) for node, index in update.ranges}
        touches_victim = any(node == VICTIM_NODE for node, _ in keys)
        inherits_loss = update.session in lost_sessions or not lost_keys.isdisjoint(keys)
        if touches_victim and update.time_ms >= 0 or not (touches_victim or inherits_loss):
            continue
        if update.time_ms > inheritance_end_ms:
            delayed_count += 1
            continue
        undone_count += 1
        lost_keys |= keys
        lost_sessions.add(update.session)
    return undone_count, len({node for node, _ in lost_keys}), delayed_count


def run_seed(seed: int, mix_name: str, sync_ms: int) -> list[tuple[int, int, int]]:
    updates = generate_updates(seed, MIXES[mix_name], sync_ms)
    return [measure_rollback(updates, policy, sync_ms) for policy in POLICIES]


def print_table(seed_count: int) -> None:
    print("| Mix | Sync | Tracking | Undone, median (max) | Nodes | Delayed |")
    print("|---|---|---|---|---|---|")
    with multiprocessing.Pool(4) as pool:
        for mix_name, sync_ms in itertools.product(MIXES, (1, 10)):
            runs = pool.starmap(run_seed, [(seed, mix_name, sync_ms) for seed in range(seed_count)])
            for policy, results in zip(POLICIES, zip(*runs)):
                undone, nodes, delayed = zip(*results)
                print(
                    f"| {mix_name} | {sync_ms} ms | {policy.name} "
                    f"| {statistics.median_low(undone)} ({max(undone)}) "
                    f"| {statistics.median_low(nodes)} | {statistics.median_low(delayed)} |"
                )


if __name__ == "__main__":
    print_table(int(sys.argv[1]) if len(sys.argv) > 1 else 15)
