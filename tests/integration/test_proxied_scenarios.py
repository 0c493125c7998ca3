"""The simulated replica scenarios in the default configuration, with proxies and host journals.

proxied_scenarios.txt names the tests of replica_test that pass in that mode with 100 seeds.
A test that edits or counts messages cannot, because the proxies wrap them in frames.
"""

import os
import re
import subprocess
from pathlib import Path

from local_cluster import BUILD_DIRECTORY


def test_replica_scenarios_pass_with_proxies():
    patterns = Path(__file__).with_name("proxied_scenarios.txt").read_text().split()
    result = subprocess.run(
        [BUILD_DIRECTORY / "tests/replica_test", "--gtest_brief=1",
         "--gtest_filter=" + ":".join(patterns)],
        env=os.environ | {"MINITX_TEST_PROXIES": "1"}, stdout=subprocess.PIPE, text=True,
    )
    assert result.returncode == 0, result.stdout
    # A parameterized test counts once for each parameter, so a few renamed tests are tolerated.
    assert int(re.search(r"PASSED  \] (\d+)", result.stdout)[1]) >= len(patterns)
