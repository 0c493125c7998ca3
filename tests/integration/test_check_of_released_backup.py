"""`minitx fs check --backup` on the backups of earlier releases."""

import subprocess

import pytest
from local_cluster import run_minitx
from released_data import ARCHIVE_DIRECTORY


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.2.1"])
def test_file_system_without_a_group_table_is_checked(version, tmp_path):
    subprocess.run(["tar", "-xf", ARCHIVE_DIRECTORY / f"{version}.tar.xz", "--no-same-owner",
                    "-C", tmp_path, "./backup"], check=True)
    result = run_minitx("fs", "check", "--backup", tmp_path / "backup", check=False)
    assert result.returncode == 0, result.stderr
