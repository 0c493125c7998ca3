"""A serial, in-memory store that produces correct histories, for the tests of the checks."""

import itertools
from collections import defaultdict

from promises import layout
from promises.history import (
    Episode, History, Item, NodeState, SessionParser, get_modified_nodes,
)
from promises.records import Record

TICK_SECONDS = 0.001


class ModelNode:
    def __init__(self) -> None:
        self.account = [0, 0, 0]
        self.bitmap = 0
        self.registers = [[0, 0] for _ in range(layout.REGISTER_COUNT)]
        self.slots: dict[int, bytearray] = defaultdict(lambda: bytearray(layout.SLOT_BYTES))

    def apply_item(self, item: Item, session_id: int, tag: int, bits: list[int]) -> None:
        match item.kind:
            case "write":
                self.registers[item.key] = [self.registers[item.key][0] + 1, tag]
            case "replace":
                self.registers[item.key] = [item.value, tag]
            case "transfer":
                self.account[:2] = [self.account[0] + item.value, self.account[1] + 1]
            case "maximize":
                self.account[2] = max(self.account[2], item.value)
            case "allocate":
                self.bitmap |= sum(1 << bit for bit in bits)
            case "free":
                self.bitmap &= ~(1 << item.key)
            case "record":
                offset = layout.get_allocation_record_offset(item.key)
                values = [bit + 1 for bit in bits] + [0]
                layout.ALLOCATION_RECORD.pack_into(self.slots[session_id], offset, *values[:2])

    def get_state(self) -> NodeState:
        bitmap = self.bitmap.to_bytes(layout.BITMAP_BYTES, "little").hex()
        slots = {str(session_id): slot.hex() for session_id, slot in self.slots.items()}
        return NodeState(self.account, bitmap, self.registers, slots)


class Model:
    def __init__(self, node_count: int = 2) -> None:
        self.nodes = [ModelNode() for _ in range(node_count)]
        self.time = 0.0
        self._episodes: list[Episode] = []
        self._records: dict[int, list[Record]] = defaultdict(list)
        self._request_counts: dict[int, int] = defaultdict(int)

    def append_record(self, session_id: int, event: str, **fields: object) -> Record:
        self.time += TICK_SECONDS
        self._records[session_id].append({"event": event, "time": self.time, **fields})
        return self._records[session_id][-1]

    def execute_items(
        self, session_id: int, *items: Item, applied_nodes: list[int] | None = None,
        early: bool = True, **result_overrides: object,
    ) -> Record:
        """Returns the result record, whose transaction_id is the operation's tag."""
        sequence = self._request_counts[session_id]
        self._request_counts[session_id] += 1
        tag = layout.get_tag(session_id, sequence)
        self.append_record(session_id, "request", sequence=sequence, early=early, items=items)
        result = self._evaluate_items(items)
        if result["status"] == "committed":
            for node_id in get_modified_nodes(items) if applied_nodes is None else applied_nodes:
                node = self.nodes[node_id]
                node.slots[session_id][sequence // 8] |= 1 << sequence % 8
                for item in items:
                    if item.node_id == node_id:
                        node.apply_item(item, session_id, tag, result["bits"])
        fields = {"sequence": sequence, "transaction_id": tag, "durable": True}
        return self.append_record(session_id, "result", **(fields | result | result_overrides))

    def record_crash(self) -> None:
        self._episodes.append(Episode(["crash"], self.time, self.time + TICK_SECONDS, self.time))

    def get_history(self) -> History:
        sessions = [
            SessionParser(session_id).parse_records(records)
            for session_id, records in self._records.items()
        ]
        return History(sessions, self._episodes, [node.get_state() for node in self.nodes])

    def _evaluate_items(self, items: tuple[Item, ...]) -> Record:
        registers, accounts, failures = [], [], []
        bits: list[int] = []
        for item in items:
            node = self.nodes[item.node_id]
            if item.kind == "read":
                registers.append([item.node_id, item.key, *node.registers[item.key]])
            elif item.kind == "compare" and node.registers[item.key] != [item.value, item.tag]:
                failures.append([item.node_id, item.key, *node.registers[item.key]])
            elif item.kind == "audit":
                accounts.append([item.node_id, *node.account])
            elif item.kind == "allocate":
                clear_bits = (bit for bit in itertools.count() if not node.bitmap >> bit & 1)
                bits += itertools.islice(clear_bits, item.value)
        if failures:
            return {"status": "failed", "registers": failures, "bits": []}
        return {"status": "committed", "registers": registers, "accounts": accounts, "bits": bits}
