"""The C++ and C interfaces of libminitx.so, and the examples."""

import os
import re
import subprocess
import sys

import pytest
from local_cluster import BUILD_DIRECTORY, REPOSITORY, kill_process, run_program


def test_cpp_and_c_interfaces(cluster):
    program = os.environ.get(
        "MINITX_CLIENT_API_TEST", BUILD_DIRECTORY / "tests" / "client_api_test"
    )
    assert "PASSED" in run_program(program, MINITX_CLUSTER=cluster.cluster_file)


def test_library_exports_the_c_headers_and_no_internals():
    output = run_program("nm", "-DCj", "--defined-only", BUILD_DIRECTORY / "lib" / "libminitx.so")
    symbols = set(output.splitlines())
    headers = "".join(path.read_text() for path in REPOSITORY.glob("include/minitx/c*.h"))
    assert set(re.findall(r"\b(minitx_\w+)\(", headers)) <= symbols
    assert [symbol for symbol in symbols if not symbol.startswith("minitx")] == []
    assert [symbol for symbol in symbols if "Coordinator" in symbol] == []


def test_counter_example(cluster):
    program = BUILD_DIRECTORY / "examples" / "counter"
    assert [run_program(program, cluster.cluster_file) for _ in range(2)] == ["0\n", "1\n"]


def test_task_queue_example(cluster):
    script = REPOSITORY / "examples" / "task_queue.py"
    output = run_program(
        sys.executable, script, cluster.cluster_file, "300", PYTHONPATH=REPOSITORY / "python"
    )
    assert "each of 300 tasks was delivered once" in output


@pytest.mark.parametrize("offset", [0, 8], ids=["head", "tail"])
def test_task_queue_example_starts_on_used_memory(start_cluster, offset):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("write", 0, offset, "hello")
    output = run_program(sys.executable, REPOSITORY / "examples/task_queue.py",
                         cluster.cluster_file, "8", timeout=30, PYTHONPATH=REPOSITORY / "python")
    assert "each of 8 tasks was delivered once" in output


def test_bank_transfer_example_survives_a_crash(cluster):
    pids = [replica["pid"] for replica in cluster.get_replicas(1)]
    command = [BUILD_DIRECTORY / "examples" / "bank_transfer", cluster.cluster_file, "1000"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline().startswith("opened")
            for pid in pids:
                kill_process(pid)
            cluster.start()
            assert "reflects all 4000 transfers" in process.communicate(timeout=120)[0]
        finally:
            process.kill()
