"""The comparison scripts and the probes run and check their answers. No speed is asserted."""

import socket
import subprocess
import sys
import time

from local_cluster import REPOSITORY


def test_compare_kv_prints_a_ratio_for_each_floor(tmp_path):
    command = [
        sys.executable, REPOSITORY / "benchmarks" / "compare_kv.py", "echo", "floor3",
        "--clients=2", "--depths=4", "--rounds=1", "--duration=0.3", f"--directory={tmp_path}",
    ]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    rows = [line.strip("| ").split(" | ") for line in output.splitlines()[-2:]]
    assert [row[:2] for row in rows] == [["echo", "4"], ["floor3", "4"]]
    assert list(tmp_path.iterdir()) == []


def test_a_cluster_summary_covers_every_machine_or_fails(tmp_path):
    scripts = REPOSITORY / "benchmarks" / "scale"
    servers = ["127.0.14.1", "127.0.14.2", "127.0.14.3"]
    with socket.create_server((servers[0], 0)) as listener:
        port = listener.getsockname()[1]
    arguments = [
        "--server-machines=3", "--client-machines=2", f"--output-directory={tmp_path}",
        f"--start-at={time.time() + 6}", "--warm-up=0.1", "--duration=0.5", "--clients=5",
        "--rate=400", "floor", f"--servers={','.join(servers)}", f"--port={port - 2}", "--nodes=4",
        "--read-ratio=2", f"--directory={tmp_path}",
    ]
    machines = [
        subprocess.Popen([sys.executable, scripts / "measure_cluster.py", f"--index={index}",
                          *arguments])
        for index in range(5)
    ]
    assert [machine.wait(timeout=60) for machine in machines] == [0] * 5

    command = [sys.executable, scripts / "summarize_cluster.py", tmp_path]
    summary = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert "clients=5 " in summary and "verified=True" in summary
    assert summary.count("errors=0") == 2

    (tmp_path / "machine-4.json.gz").unlink()
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1 and "machine 4 has 0 result files" in result.stderr
