"""A short comparison of every byte with a model, in both replica modes."""

import pytest

from promises.disk import can_mount_disks
from promises.images import ImageOptions, check_images


@pytest.mark.parametrize("replica_count", [3, 1])
def test_images_survive_checkpoints_and_power_losses(tmp_path, replica_count):
    if not can_mount_disks():
        pytest.skip("mounting a FUSE file system is not permitted")
    options = ImageOptions(replica_count, round_count=3, seed=0)
    violations, totals = check_images(tmp_path / "cluster", options)
    assert not violations, "\n".join(map(str, violations))
    assert totals["checkpoints"] > 0
