"""The comparison script and the floor probe run and check their answers. No speed is asserted."""

import subprocess
import sys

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
