"""Uploads from 64 threads that share one boto3 client, until standard input ends.

Prints an epoch once it has answered every thread. Exits with status 1 if boto3 has raised any error.
"""

import os
import sys
import threading
import time

import boto3
from botocore.config import Config

THREAD_COUNT = 64
BODY = b"x" * 150_000

client = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"], config=Config(max_pool_connections=THREAD_COUNT))
stopped, lock, threads_by_epoch, errors, durations = threading.Event(), threading.Lock(), {}, [], []


def upload_objects(index):
    # The threads are spread over a second. That is less than HAProxy needs to mark a frozen node down, so each sends it a request.
    while not stopped.wait((index / THREAD_COUNT - time.monotonic()) % 1):
        start = time.monotonic()
        try:
            epoch = client.put_object(Bucket="uploads", Key=str(index), Body=BODY)["ResponseMetadata"]["HTTPHeaders"]["x-epochstore-epoch"]
            with lock:
                answered = threads_by_epoch.setdefault(epoch, set())
                if index not in answered and len(answered) == THREAD_COUNT - 1:
                    print(epoch, flush=True)
                answered.add(index)
        except Exception as error:
            errors.append(error)
        durations.append(time.monotonic() - start)


client.create_bucket(Bucket="uploads")
threads = [threading.Thread(target=upload_objects, args=(index,)) for index in range(THREAD_COUNT)]
for thread in threads:
    thread.start()
sys.stdin.read()
stopped.set()
for thread in threads:
    thread.join()
print(f"{len(errors)} of {len(durations)} uploads failed, and the slowest took {max(durations):.1f} s.", *errors[:5], sep="\n", file=sys.stderr)
sys.exit(1 if errors else 0)
