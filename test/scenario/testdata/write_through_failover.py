"""Usage: write_through_failover.py PID...

Writes and reads with boto3's default settings, kills the processes of cluster a, and
continues until cluster b has answered every thread. Any error that boto3 raises is fatal.
"""

import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import boto3

BUCKET = "photos"
BODY_SIZES = [0, 1_000, 200_000, 2_000_000] * 2
KILL_DELAY_SECONDS = 3

client = boto3.client("s3")


def kill_processes():
    for pid in sys.argv[1:]:
        os.kill(int(pid), signal.SIGKILL)


def get_cluster(response):
    return response["ResponseMetadata"]["HTTPHeaders"]["x-epochstore-cluster"]


def write_until_failover(index, size):
    """Returns the longest duration of a write, and the most retries that one needed."""
    key, cluster, durations, retry_counts = f"key{index}", "a", [], []
    while cluster == "a":
        body, start = os.urandom(size), time.monotonic()
        response = client.put_object(Bucket=BUCKET, Key=key, Body=body)
        durations.append(time.monotonic() - start)
        retry_counts.append(response["ResponseMetadata"]["RetryAttempts"])
        cluster = get_cluster(response)
        client.list_objects_v2(Bucket=BUCKET)
    assert client.get_object(Bucket=BUCKET, Key=key)["Body"].read() == body, f"{key} differs from its last write"
    return max(durations), max(retry_counts)


client.create_bucket(Bucket=BUCKET)
threading.Timer(KILL_DELAY_SECONDS, kill_processes).start()
with ThreadPoolExecutor(len(BODY_SIZES)) as pool:
    durations, retry_counts = zip(*pool.map(write_until_failover, range(len(BODY_SIZES)), BODY_SIZES))
print(f"The slowest write took {max(durations):.1f} s. No write needed more than {max(retry_counts)} retries.")
