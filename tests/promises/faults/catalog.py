"""The faults that a campaign draws."""

from promises.faults.context import Fault
from promises.faults.damage import empty_disk, flip_disk_bits, restore_old_disk
from promises.faults.detector import DETECTOR_FAULTS
from promises.faults.disk_loss import (
    destroy_current_disks, destroy_follower_disks, destroy_host_in_power_failure,
    empty_and_revert_disks, revert_disk_of_incomplete_node,
)
from promises.faults.disks import fail_syncs, fill_disk, load_image_slowly, slow_syncs, stall_syncs
from promises.faults.exclusions import EXCLUSION_FAULTS
from promises.faults.journals import JOURNAL_FAULTS
from promises.faults.managers import (
    lose_leading_manager_host, lose_manager_disk, lose_manager_state,
    lose_manager_state_without_resume,
)
from promises.faults.old_disks import WITNESS_FAULTS, revert_node_disks
from promises.faults.partitions import (
    freeze_primary_with_client, isolate_client, isolate_host, isolate_host_from_servers,
    isolate_primary_with_client, lose_packets, partition_hosts, partition_one_way,
)
from promises.faults.power import (
    crash_during_recovery, lose_cluster_power, lose_host_silently, lose_node_power,
    lose_power_on_slow_disks, lose_replica_power, lose_subset_power,
)
from promises.faults.processes import (
    exhaust_descriptors, kill_behind_paused_proxy, kill_client, kill_manager, kill_node, kill_proxy,
    kill_replica, pause_client, pause_manager, pause_proxy, pause_replica, restart_gracefully,
    restart_host_gracefully, step_wall_clock,
)
from promises.faults.promotions import promote_damaged_follower, promote_follower_on_disk
from promises.faults.salvage import salvage_old_disks, salvage_sound_disks
from promises.faults.schedules import SCHEDULES

FAULTS = [
    Fault(kill_replica),
    Fault(kill_node),
    Fault(kill_manager),
    Fault(kill_client),
    Fault(pause_replica),
    Fault(pause_manager),
    Fault(pause_client),
    Fault(restart_gracefully, must_be_first=True),
    Fault(step_wall_clock),
    Fault(isolate_host, ("network",)),
    Fault(isolate_host_from_servers, ("network",)),
    Fault(isolate_primary_with_client, ("network",)),
    Fault(isolate_client, ("network",)),
    Fault(partition_hosts, ("network",)),
    Fault(partition_one_way, ("network",)),
    Fault(lose_packets, ("network",)),
    Fault(lose_host_silently, ("network", "disk")),
    Fault(lose_replica_power, ("disk",)),
    Fault(lose_node_power, ("disk",)),
    Fault(lose_subset_power, ("disk",)),
    Fault(lose_cluster_power, ("disk",)),
    Fault(crash_during_recovery, ("disk",)),
    Fault(slow_syncs, ("disk",)),
    Fault(lose_power_on_slow_disks, ("disk",)),
    Fault(stall_syncs, ("disk",)),
    Fault(fail_syncs, ("disk",)),
    Fault(fill_disk, ("disk",)),
    Fault(flip_disk_bits, ("replicas",), must_be_first=True),
    Fault(empty_disk, ("replicas",), must_be_first=True),
    Fault(restore_old_disk, ("replicas", "disk"), must_be_first=True),
    Fault(kill_proxy),
    Fault(pause_proxy),
    Fault(promote_follower_on_disk, ("replicas", "network"), must_be_first=True),
    Fault(promote_damaged_follower, ("replicas", "network", "disk"), must_be_first=True),
    Fault(load_image_slowly, ("disk",)),
    Fault(exhaust_descriptors, must_be_first=True),
    Fault(restart_host_gracefully, must_be_first=True),
    Fault(freeze_primary_with_client, ("network",), must_be_first=True),
    Fault(revert_node_disks, ("disk",), must_be_first=True),
    Fault(lose_manager_state, ("disk",), must_be_first=True),
    Fault(lose_leading_manager_host, ("managers", "network", "disk"), must_be_first=True),
    Fault(lose_manager_disk, ("managers", "disk"), must_be_first=True),
    Fault(kill_behind_paused_proxy),
    Fault(lose_manager_state_without_resume, ("disk",), must_be_first=True),
    Fault(destroy_host_in_power_failure, ("disk",), must_be_first=True),
    Fault(revert_disk_of_incomplete_node, ("replicas", "network", "disk"), must_be_first=True),
    Fault(empty_and_revert_disks, ("replicas", "network", "disk"), must_be_first=True),
    Fault(destroy_follower_disks, ("replicas", "disk", "own_disks"), must_be_first=True),
    Fault(destroy_current_disks, ("replicas", "network", "disk", "own_disks"), must_be_first=True),
    Fault(salvage_sound_disks, ("disk", "own_disks", "manager_disks"), must_be_first=True),
    Fault(salvage_old_disks, ("disk", "own_disks", "manager_disks"), must_be_first=True),
]
ALL_FAULTS = (
    FAULTS + SCHEDULES + DETECTOR_FAULTS + EXCLUSION_FAULTS + JOURNAL_FAULTS + WITNESS_FAULTS
)
