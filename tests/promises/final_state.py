"""Reads the contents of every node after the clients have stopped."""

import dataclasses
import json
import time
from pathlib import Path

import minitx

from promises import layout
from promises.history import NodeState
from promises.records import FORMAT_VERSION

CHUNK_BYTES = 1 << 20
READ_TIMEOUT_SECONDS = 60.0


def decode_node(image: bytes) -> NodeState:
    slots = {
        str(session_id): image[offset:offset + layout.SLOT_BYTES].rstrip(b"\0").hex()
        for session_id, offset in enumerate(
            range(layout.SLOTS_OFFSET, len(image), layout.SLOT_BYTES)
        )
    }
    return NodeState(
        account=list(layout.ACCOUNT.unpack_from(image, layout.ACCOUNT_OFFSET)),
        bitmap=image[layout.BITMAP_OFFSET:layout.BITMAP_OFFSET + layout.BITMAP_BYTES].hex(),
        registers=[
            list(layout.decode_register(image[start:end]))
            for start, end in zip(layout.REGISTER_OFFSETS, layout.REGISTER_OFFSETS[1:])
        ],
        slots={session_id: slot for session_id, slot in slots.items() if slot},
    )


def read_node(session: minitx.Session, node_id: int, size: int) -> NodeState:
    chunks = []
    for offset in range(0, size, CHUNK_BYTES):
        transaction = minitx.Minitransaction()
        transaction.read(node_id, offset, min(CHUNK_BYTES, size - offset))
        chunks.append(session.execute(transaction, timeout=READ_TIMEOUT_SECONDS).reads[0])
    return decode_node(b"".join(chunks))


def save_final_state(cluster_file: Path, output_file: Path) -> None:
    """Reads until two passes agree, because a dead client's last request may still commit."""
    deadline = time.monotonic() + READ_TIMEOUT_SECONDS
    with minitx.connect(str(cluster_file)) as client:
        session = client.create_session()
        previous: list[NodeState] = []
        while True:
            nodes = [
                read_node(session, node_id, client.get_node_size(node_id))
                for node_id in range(client.get_node_count())
            ]
            if nodes == previous:
                break
            if time.monotonic() > deadline:
                raise TimeoutError(f"the state keeps changing: cluster_file={cluster_file}")
            previous = nodes
    state = {"format_version": FORMAT_VERSION, "nodes": list(map(dataclasses.asdict, nodes))}
    output_file.write_text(json.dumps(state))
