"""Checks whether writes without a compare can share a lock and be ordered by timestamps.

Each vote carries its node's logical clock, and a commit has the highest of its votes. A word keeps
the write with the highest timestamp. Random schedules of a few transactions are checked against
every serial order. See journal/blind-writes.md.
"""

import argparse
import collections
import dataclasses
import itertools
import random
from collections.abc import Callable

NODE_COUNT = 3  # Each node has one word.
TRANSACTION_COUNT = 4
INITIAL_WRITER = -1
Timestamp = tuple[int, int]


@dataclasses.dataclass(frozen=True)
class Rules:
    shares_write_locks: bool = True
    # The decision of a transaction also advances the clocks of the nodes that it only read.
    advances_clock_on_read: bool = True
    # The acknowledgment follows the arrival of every decision, which takes another round trip.
    awaits_decisions: bool = True
    # An undo takes the surviving write with the highest timestamp, not the bytes that it replaced.
    keeps_overwritten_writes: bool = True


@dataclasses.dataclass
class Transaction:
    index: int
    is_write_by_node: dict[int, bool]
    start_step: int | None = None
    end_step: int | None = None
    votes: dict[int, int] = dataclasses.field(default_factory=dict)
    decided_nodes: set[int] = dataclasses.field(default_factory=set)
    # By node: the index of the transaction whose write it read or replaced.
    read_writers: dict[int, int] = dataclasses.field(default_factory=dict)
    replaced_writers: dict[int, int] = dataclasses.field(default_factory=dict)

    def get_timestamp(self) -> Timestamp:
        return max(self.votes.values()), self.index


class Schedule:
    def __init__(self, rules: Rules, generator: random.Random) -> None:
        self.rules = rules
        self.step = 0
        self.clocks = [generator.randrange(8) for _ in range(NODE_COUNT)]
        self.writers = [INITIAL_WRITER] * NODE_COUNT
        self.transactions = [
            Transaction(index, {node: generator.random() < 0.7 for node in
                                generator.sample(range(NODE_COUNT), generator.randint(1, 2))})
            for index in range(TRANSACTION_COUNT)]
        while events := self.list_events():
            self.step += 1
            handler, transaction, node = generator.choice(events)
            handler(transaction, node)

    def list_events(self) -> list[tuple[Callable[[Transaction, int], None], Transaction, int]]:
        events: list[tuple[Callable[[Transaction, int], None], Transaction, int]] = []
        for transaction in self.transactions:
            nodes = transaction.is_write_by_node.keys()
            if transaction.votes.keys() != nodes:
                events += [(self.cast_vote, transaction, node) for node in nodes
                           if node not in transaction.votes and self.may_vote(transaction, node)]
                continue
            undecided_nodes = sorted(nodes - transaction.decided_nodes)
            events += [(self.apply_decision, transaction, node) for node in undecided_nodes]
            if transaction.end_step is None and not (self.rules.awaits_decisions
                                                     and undecided_nodes):
                events.append((self.acknowledge_commit, transaction, 0))
        return events

    def may_vote(self, transaction: Transaction, node: int) -> bool:
        is_write = transaction.is_write_by_node[node]
        return all(holder.is_write_by_node[node] == is_write
                   and (self.rules.shares_write_locks or not is_write)
                   for holder in self.transactions
                   if node in holder.votes and node not in holder.decided_nodes)

    def cast_vote(self, transaction: Transaction, node: int) -> None:
        transaction.start_step = transaction.start_step or self.step
        self.clocks[node] += 1
        transaction.votes[node] = self.clocks[node]
        if not transaction.is_write_by_node[node]:
            transaction.read_writers[node] = self.writers[node]

    def apply_decision(self, transaction: Transaction, node: int) -> None:
        transaction.decided_nodes.add(node)
        is_write = transaction.is_write_by_node[node]
        if is_write or self.rules.advances_clock_on_read:
            self.clocks[node] = max(self.clocks[node], transaction.get_timestamp()[0])
        if is_write and transaction.get_timestamp() > self.get_timestamp(self.writers[node]):
            transaction.replaced_writers[node] = self.writers[node]
            self.writers[node] = transaction.index

    def acknowledge_commit(self, transaction: Transaction, _node: int) -> None:
        transaction.end_step = self.step

    def get_timestamp(self, writer: int) -> Timestamp:
        return (0, 0) if writer == INITIAL_WRITER else self.transactions[writer].get_timestamp()

    def undo_transaction(self, lost: Transaction) -> list[Transaction]:
        """Returns the survivors. Precondition: no transaction has read a write of `lost`."""
        survivors = [other for other in self.transactions if other is not lost]
        for node, writer in enumerate(self.writers):
            if writer == lost.index and self.rules.keeps_overwritten_writes:
                self.writers[node] = max(
                    (other.index for other in survivors if other.is_write_by_node.get(node)),
                    key=self.get_timestamp, default=INITIAL_WRITER)
            elif writer == lost.index:
                self.writers[node] = lost.replaced_writers[node]
        return survivors

    def has_serial_order(self, transactions: list[Transaction], respects_time: bool) -> bool:
        return any(self.is_serial_order(order, respects_time)
                   for order in itertools.permutations(transactions))

    def is_serial_order(self, order: tuple[Transaction, ...], respects_time: bool) -> bool:
        writers = [INITIAL_WRITER] * NODE_COUNT
        for transaction in order:
            for node, is_write in transaction.is_write_by_node.items():
                if is_write:
                    writers[node] = transaction.index
                elif writers[node] != transaction.read_writers[node]:
                    return False
        return writers == self.writers and not (respects_time and any(
            (later.end_step or 0) < (earlier.start_step or 0)
            for earlier, later in itertools.combinations(order, 2)))


def check_schedule(rules: Rules, seed: int) -> str:
    generator = random.Random(seed)
    schedule = Schedule(rules, generator)
    transactions = schedule.transactions
    if any(transaction.end_step is None for transaction in transactions):
        return "deadlock"  # The product breaks it by an abort.
    if not schedule.has_serial_order(transactions, respects_time=False):
        return "not_serializable"
    if not schedule.has_serial_order(transactions, respects_time=True):
        return "acknowledged_order_reversed"
    lost = generator.choice(transactions)
    if any(lost.index in other.read_writers.values() for other in transactions):
        return "correct"
    survivors = schedule.undo_transaction(lost)
    return "correct" if schedule.has_serial_order(survivors, respects_time=True) else "wrong_undo"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=50_000)
    seed_count = parser.parse_args().seeds
    for name, rules in {
        "exclusive locks": Rules(False, False, False, False),
        "timestamps": Rules(),
        "without clocks on reads": Rules(advances_clock_on_read=False),
        "without awaiting the decisions": Rules(awaits_decisions=False),
        "without overwritten writes": Rules(keeps_overwritten_writes=False),
    }.items():
        counts = collections.Counter(check_schedule(rules, seed) for seed in range(seed_count))
        print(f"{name}: {dict(sorted(counts.items()))}")


if __name__ == "__main__":
    main()
