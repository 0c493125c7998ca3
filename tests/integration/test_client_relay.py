"""A follower relays clients until its descriptors are used up."""

import contextlib
import os
import socket
import struct
import tomllib

from local_cluster import MINITX, run_program, wait_until

DESCRIPTOR_LIMIT = 256
# Clients get three quarters of the limit. The rest of the margin is for short-lived descriptors.
MIN_USED_DESCRIPTOR_COUNT = DESCRIPTOR_LIMIT * 3 // 4 - 12
HELLO_TYPE = 1
PROTOCOL_VERSION = 5
RELAYED_CLIENT_PURPOSE = 9


def encode_hello(cluster_id, client_id, failure_epoch):
    hello = struct.pack("<B4sHQBIQIIQQQ", HELLO_TYPE, b"MNTX", PROTOCOL_VERSION, cluster_id,
                        RELAYED_CLIENT_PURPOSE, 0, client_id, failure_epoch, 0, 0, 0, 0)
    return struct.pack("<I", len(hello)) + hello


def test_follower_relays_clients_up_to_its_descriptor_limit(start_cluster):
    cluster = start_cluster(1, 3)
    cluster.stop()
    cluster.add_settings("use_proxy = false")
    run_program("prlimit", f"--nofile={DESCRIPTOR_LIMIT}", MINITX, "up", "--dir", cluster.directory)
    cluster.wait_until_healthy()
    cluster_id = int(tomllib.loads(cluster.cluster_file.read_text())["cluster_id"], 16)
    follower = wait_until(lambda: cluster.get_replicas(0, "follower"), "a follower")[-1]
    host, port = follower["address"].rsplit(":", 1)

    def add_clients():
        failure_epoch = cluster.get_status()["failure_epoch"] or 0
        for _ in range(20):
            with contextlib.suppress(OSError):
                client = sockets.enter_context(socket.create_connection((host, port), timeout=10))
                client.sendall(encode_hello(cluster_id, client.fileno(), failure_epoch))
                client.recv(1)
        return len(os.listdir(f"/proc/{follower['pid']}/fd")) >= MIN_USED_DESCRIPTOR_COUNT

    with contextlib.ExitStack() as sockets:
        wait_until(add_clients, f"{MIN_USED_DESCRIPTOR_COUNT} descriptors in the follower")
