"""Records what callers on several mounts send and get back during faults, and checks each result.

A call may fail with an error of TOLERATED_ERRORS. An update then has an unknown outcome.
"""

import collections
import contextlib
import errno
import fcntl
import functools
import itertools
import os
import time

import pytest
from local_cluster import kill_process, wait_until
from mounts import (
    make_directory_on_node,
    mount_file_system,
    mount_in_pid_namespace,
    open_descriptor,
    pause_process,
    repeat_in_background,
    requires_fuse,
)
from system_calls import check_result, get_error_number, read_with_sendfile

pytestmark = requires_fuse
# A timeout gives EIO. Only a mount that has been killed may give the other two.
KILLED_MOUNT_ERRORS = {errno.EIO, errno.ENOTCONN, errno.ECONNABORTED}
ROUND_COUNT = int(os.environ.get("MINITX_MOUNT_FAULT_ROUNDS", 1))
RECORD_BYTES = 16


class Log:
    """Each acknowledged append is stored once, no refused one is, and every size is current."""

    def __init__(self, root):
        self.outcomes, self.acknowledged_records = {}, []
        self.indexes = itertools.count()
        (root / "log").touch()
        os.link(root / "log", root / "link")

    def append_record(self, path, open_flags, write_flags):
        record = b"%15d\n" % next(self.indexes)
        with open_descriptor(path, os.O_RDWR | open_flags) as descriptor:
            outcome = get_error_number(os.pwritev, descriptor, [record], 0, write_flags)
            self.outcomes[record] = outcome
            if outcome == 0:
                self.acknowledged_records.append(record)
            elif outcome != errno.ESTALE or not write_flags:
                check_result(-outcome)

    def read_end(self, root):
        with open_descriptor(root / "log") as descriptor:
            min_size = len(self.acknowledged_records) * RECORD_BYTES
            size = os.lseek(descriptor, 0, os.SEEK_END)
            assert size >= min_size and size % RECORD_BYTES == 0
            data = read_with_sendfile(descriptor, size)
            assert len(data) == size and b"\0" not in data

    def list_steps(self, root):
        return [
            lambda: self.append_record(root / "log", os.O_APPEND, 0),
            lambda: self.append_record(root / "link", 0, os.RWF_APPEND),
            lambda: self.read_end(root),
        ]

    def check_final_state(self, root):
        records = (root / "log").read_bytes().splitlines(keepends=True)
        assert len(set(records)) == len(records)
        assert set(self.acknowledged_records) - set(records) == set()
        assert {self.outcomes[record] for record in records} <= {0, *KILLED_MOUNT_ERRORS}


class Register:
    """One mount stores ascending versions. Each read is whole, and no older than an earlier one."""

    def __init__(self, root, uses_rename):
        self.name, self.uses_rename, self.writer_root = f"register-{uses_rename}", uses_rename, root
        self.sent_version, self.known_versions = 0, {root: 0}
        (root / self.name).write_bytes(self.encode_version(0))

    @staticmethod
    def encode_version(version):
        return b"%9d\n" % version * 2000

    def write_version(self):
        self.sent_version += 1
        path, data = self.writer_root / self.name, self.encode_version(self.sent_version)
        target = path.with_suffix(".new") if self.uses_rename else path
        with open_descriptor(target, os.O_WRONLY | os.O_CREAT) as descriptor:
            assert os.write(descriptor, data) == len(data)
        if self.uses_rename:
            target.rename(path)
        self.known_versions["writer"] = self.sent_version

    def read_version(self, root):
        min_version = max(self.known_versions.copy().values())
        with open_descriptor(root / self.name) as descriptor:
            data = os.read(descriptor, 1 << 16)
        version = self.known_versions[root] = int(data[:10])
        assert min_version <= version <= self.sent_version and data == self.encode_version(version)

    def list_steps(self, root):
        return [lambda: self.read_version(root)] + [self.write_version] * (root == self.writer_root)

    check_final_state = read_version


class Counter:
    """No two increments under a lock that are acknowledged read the same value."""

    def __init__(self, root):
        self.sent_values, self.acknowledged_values = [], []
        (root / "counter").write_bytes(b"0")

    def increment_value(self, root):
        with open_descriptor(root / "counter", os.O_RDWR) as descriptor:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            value = int(os.pread(descriptor, 100, 0)) + 1
            self.sent_values.append(value)
            os.pwrite(descriptor, b"%d" % value, 0)
            self.acknowledged_values.append(value)

    def list_steps(self, root):
        return [lambda: self.increment_value(root)]

    def check_final_state(self, root):
        values = self.acknowledged_values
        assert len(set(values)) == len(values)
        assert max(values) <= int((root / "counter").read_bytes()) <= len(self.sent_values)


class Load:
    """Repeats each step on its own thread."""

    def __init__(self):
        self.success_counts, self.error_counts = {}, collections.Counter()
        self.has_failed = False
        self.killed_steps = []

    @contextlib.contextmanager
    def run_steps(self, steps):
        with contextlib.ExitStack() as stack:
            for step in steps:
                self.success_counts[step] = 0
                stack.callback(self.success_counts.pop, step)
                stack.enter_context(repeat_in_background(functools.partial(self.run_step, step)))
            yield

    def run_step(self, step, _):
        try:
            step()
            self.success_counts[step] += 1
        except Exception as error:
            tolerated_errors = KILLED_MOUNT_ERRORS if step in self.killed_steps else {errno.EIO}
            if getattr(error, "errno", None) not in tolerated_errors:
                self.has_failed = True
                raise
            self.error_counts[errno.errorcode[error.errno]] += 1
            time.sleep(0.01)

    def wait_for_progress(self):
        old_counts = self.success_counts.copy()
        wait_until(
            lambda: self.has_failed
            or all(count >= old_counts[step] + 5 for step, count in self.success_counts.items()),
            "5 successes of each step",
            timeout=120,
        )


def kill_primaries(cluster, load, _):
    for node_id in range(2):
        kill_process(cluster.get_primary(node_id)["pid"])
    load.wait_for_progress()
    cluster.start()


def kill_all_servers(cluster, *_):
    cluster.stop("--kill")
    cluster.start()


def pause_node_until_timeouts(cluster, load, _):
    error_count = load.error_counts.total()
    with contextlib.ExitStack() as stack:
        for replica in cluster.get_replicas(1):
            stack.enter_context(pause_process(replica["pid"]))
        wait_until(lambda: load.error_counts.total() >= error_count + 10, "10 timeouts")


def pause_mount_beyond_its_expiry(_cluster, _load, mount):
    with pause_process(mount.pid):
        time.sleep(4)


@pytest.mark.parametrize("inject_fault", [
    kill_primaries, kill_all_servers, pause_node_until_timeouts, pause_mount_beyond_its_expiry
])
def test_every_result_is_right_during_faults(start_cluster, tmp_path, inject_fault):
    cluster, load = start_cluster(node_count=2, replica_count=3), Load()
    roots = [tmp_path / name / "directory" for name in ["first", "second", "killed"]]
    options = ["--timeout", "4s", "--client-timeout", "3s"]
    with contextlib.ExitStack() as stack:
        functions = [mount_file_system, mount_in_pid_namespace, mount_file_system]
        mounts = [
            stack.enter_context(mount(cluster, root.parent, *options))
            for mount, root in zip(functions, roots)
        ]
        make_directory_on_node(roots[0], 1)
        workloads = [Log(roots[0]), Counter(roots[0])]
        workloads += [Register(roots[0], uses_rename) for uses_rename in [False, True]]
        steps = [[step for item in workloads for step in item.list_steps(root)] for root in roots]
        with load.run_steps(steps[0] + steps[1]):
            with load.run_steps(steps[2]):
                load.wait_for_progress()
                for _ in range(ROUND_COUNT):
                    inject_fault(cluster, load, mounts[0])
                    load.wait_for_progress()
                load.killed_steps = steps[2]
                mounts[2].kill()
                mounts[2].wait()
            load.wait_for_progress()
    print(f"record_count={len(workloads[0].outcomes)} error_counts={dict(load.error_counts)}")
    with mount_file_system(cluster, roots[0].parent):
        for workload in workloads:
            workload.check_final_state(roots[0])
    assert cluster.run_json("fs", "check")["consistent"]
