"""The checks accept correct histories and reject an injected example of each violation."""

import random

import pytest

from promises import layout
from promises.checks import check_history
from promises.history import Item
from promises.model import Model
from promises.records import RecordWriter, read_records
from promises.workload import Workload

WRITE_X, WRITE_Y = Item("write", 0, 1), Item("write", 1, 1)
READ_X, READ_Y = Item("read", 0, 1), Item("read", 1, 1)
TRANSFER = (Item("transfer", 0, value=-5), Item("transfer", 1, value=5))
ALLOCATE = (Item("allocate", 0, value=1), Item("record", 1, 0, 1))


def create_model(operation_count):
    """Returns a model after a random workload, on registers that injected violations reuse."""
    model = Model()
    generator = random.Random(1)
    workloads = {session_id: Workload(2, generator) for session_id in range(10, 18)}
    for _ in range(operation_count):
        session_id = generator.choice(list(workloads))
        items = workloads[session_id].generate_items()
        result = model.execute_items(session_id, *items, durable=generator.random() < 0.5)
        workloads[session_id].observe_result(
            result["transaction_id"], items, result["registers"], result["bits"]
        )
    for session_id in workloads:
        model.append_record(session_id, "durable")
    return model


def get_register(model, node_id):
    return [node_id, 1, *model.nodes[node_id].registers[1]]


def execute_lost_write(model):
    return model.execute_items(0, WRITE_X, applied_nodes=[], durable=False)


def send_notice(model, *results):
    transaction_ids = [result["transaction_id"] for result in results]
    model.append_record(0, "notice", failure_epoch=1, transaction_ids=transaction_ids)
    model.append_record(0, "acknowledge")


def inject_partial_commit(model):
    model.execute_items(0, WRITE_X, WRITE_Y, applied_nodes=[0], status="unknown")


def inject_unrequested_write(model):
    model.nodes[0].slots[5][0] = 1


def inject_applied_abort(model):
    model.execute_items(0, WRITE_X, status="aborted")


def inject_false_compare_failure(model):
    register = get_register(model, 0)
    model.execute_items(0, Item("compare", *register), status="failed", registers=[register])


def inject_unrequested_early_failure(model):
    model.execute_items(0, Item("compare", 0, 1, -1), early=False, durable=False)


def inject_early_outcome(model):
    model.execute_items(0, WRITE_X, durable=False)["event"] = "outcome"


def record_wait(model, **fields):
    result = model.execute_items(0, READ_X, early=False)
    model.append_record(0, "wait", sequence=result["sequence"], timeout=1.0, **fields)


def inject_unreported_change(model):
    record_wait(model, changed=False, is_different=True)


def inject_wait_that_ends_before_its_timeout(model):
    record_wait(model, changed=False, is_different=False)


def inject_lost_durable_write(model):
    model.execute_items(0, WRITE_X, applied_nodes=[])
    model.record_crash()


def inject_silent_loss(model):
    execute_lost_write(model)
    model.record_crash()
    model.append_record(0, "durable")


def inject_notice_of_survivor(model):
    result = model.execute_items(0, WRITE_X, durable=False)
    model.record_crash()
    send_notice(model, result)


def inject_rollback_without_crash(model):
    model.record_crash()
    model.time += 5
    send_notice(model, execute_lost_write(model))


def inject_old_rollback(model):
    result = execute_lost_write(model)
    model.time += 0.201
    model.record_crash()
    send_notice(model, result)


def inject_session_gap(model):
    result = execute_lost_write(model)
    model.execute_items(0, WRITE_Y, durable=False)
    model.record_crash()
    send_notice(model, result)


def inject_torn_register(model):
    model.execute_items(0, READ_X, registers=[[0, 1, 1, layout.TORN_TAG]])


def inject_fractured_read(model):
    old_y = get_register(model, 1)
    model.execute_items(0, WRITE_X, WRITE_Y)
    model.execute_items(1, READ_X, READ_Y, registers=[get_register(model, 0), old_y])
    model.execute_items(2, READ_Y)


def inject_fractured_failed_compare(model):
    old_x = get_register(model, 0)
    model.execute_items(0, WRITE_X, Item("write", 0, 2))
    compares = [Item("compare", 0, key, 10**9, 10**9) for key in (1, 2)]
    model.execute_items(1, *compares)["registers"][0] = old_x


def inject_write_skew(model):
    old_x = get_register(model, 0)
    model.execute_items(0, READ_Y, WRITE_X)
    model.execute_items(1, READ_X, WRITE_Y, registers=[old_x])


def inject_stale_read(model):
    old_x = get_register(model, 0)
    model.execute_items(0, WRITE_X)
    model.execute_items(1, READ_X, registers=[old_x])


def inject_stale_audit(model):
    old_account = [0, *model.nodes[0].account]
    model.execute_items(0, *TRANSFER)
    model.execute_items(1, Item("audit", 0), accounts=[old_account])


def inject_read_of_undone_write(model):
    result = execute_lost_write(model)
    version = model.nodes[0].registers[1][0] + 1
    model.execute_items(1, READ_X, registers=[[0, 1, version, result["transaction_id"]]])
    model.record_crash()
    send_notice(model, result)


def inject_lost_update(model):
    old_x = get_register(model, 0)
    model.execute_items(0, READ_X, WRITE_X)
    model.execute_items(1, READ_X, WRITE_X, registers=[old_x])


def inject_partial_audit(model):
    model.execute_items(0, Item("audit", 0), Item("audit", 1))["accounts"][0][1] += 5


def inject_repeated_add(model):
    model.nodes[0].apply_item(TRANSFER[0], 0, 0, [])


def inject_double_allocation(model):
    bit = model.execute_items(0, *ALLOCATE)["bits"][0]
    model.nodes[0].bitmap &= ~(1 << bit)
    second = model.execute_items(1, *ALLOCATE)
    model.execute_items(1, Item("free", 0, bit, tag=second["transaction_id"]))
    model.nodes[0].bitmap |= 1 << bit


def inject_leaked_bit(model):
    model.nodes[0].bitmap |= 1 << 2000


def inject_wrong_reference(model):
    model.execute_items(0, *ALLOCATE, bits=[2000])


def inject_client_error(model):
    model.append_record(0, "error", message="session did not drain")


INJECTED_VIOLATIONS = {
    inject_partial_commit: "atomicity",
    inject_unrequested_write: "unrequested_write",
    inject_applied_abort: "aborted_applied",
    inject_false_compare_failure: "failed_compare",
    inject_unrequested_early_failure: "unrequested_early_result",
    inject_early_outcome: "unrequested_early_result",
    inject_unreported_change: "wait_result",
    inject_wait_that_ends_before_its_timeout: "wait_result",
    inject_lost_durable_write: "durable_survival",
    inject_silent_loss: "silent_loss",
    inject_notice_of_survivor: "exact_notice",
    inject_rollback_without_crash: "rollback_without_crash",
    inject_old_rollback: "rollback_age",
    inject_session_gap: "session_prefix",
    inject_torn_register: "partial_read",
    inject_partial_audit: "partial_read",
    inject_fractured_read: "serializability",
    inject_fractured_failed_compare: "serializability",
    inject_write_skew: "serializability",
    inject_stale_read: "real_time_order",
    inject_stale_audit: "real_time_order",
    inject_read_of_undone_write: "dirty_read",
    inject_lost_update: "lost_update",
    inject_repeated_add: "final_account",
    inject_double_allocation: "allocation",
    inject_leaked_bit: "allocation",
    inject_wrong_reference: "allocation",
    inject_client_error: "client_error",
}


@pytest.mark.parametrize("inject_violation", INJECTED_VIOLATIONS, ids=lambda each: each.__name__)
def test_injected_violation_is_rejected_with_a_small_counterexample(inject_violation):
    model = create_model(500)
    inject_violation(model)
    violation = check_history(model.get_history())[0]
    assert violation.check == INJECTED_VIOLATIONS[inject_violation]
    assert len(violation.counterexample) <= 4


def test_serial_history_is_accepted():
    assert check_history(create_model(20000).get_history()) == []


def test_recent_rollback_with_an_exact_notice_is_accepted():
    model = create_model(500)
    results = [execute_lost_write(model), model.execute_items(0, READ_Y, durable=False)]
    model.time += 0.19
    model.record_crash()
    send_notice(model, *results)
    model.execute_items(0, WRITE_X)
    assert check_history(model.get_history()) == []


def test_unknown_outcome_may_go_either_way():
    model = create_model(500)
    model.execute_items(0, WRITE_X, WRITE_Y, status="unknown")
    model.execute_items(0, WRITE_X, WRITE_Y, applied_nodes=[], status="unknown")
    model.execute_items(0, READ_X, READ_Y)
    assert check_history(model.get_history()) == []


def test_record_that_a_kill_truncated_is_ignored(tmp_path):
    path = tmp_path / "session-0.jsonl"
    writer = RecordWriter(path, "monotonic")
    writer.append_record("durable")
    writer.close()
    path.write_text(path.read_text() + '{"event":"dur')
    assert [record["event"] for record in read_records(path)] == ["durable"]


@pytest.mark.parametrize("key", range(layout.ZIPF_REGISTER_COUNT, layout.REGISTER_COUNT))
def test_large_register_with_exchanged_pieces_is_torn(key):
    data = layout.encode_register(key, version=3, tag=7)
    assert layout.decode_register(data) == (3, 7)
    # A failed masked compare returns only this prefix.
    assert layout.decode_register(data[:24]) == (3, 7)
    exchanged = data[:4096] + data[8192:12288] + data[4096:8192] + data[12288:]
    assert layout.decode_register(exchanged) == (3, layout.TORN_TAG)
