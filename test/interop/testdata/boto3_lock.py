"""Runs one phase of a failover on a bucket with object lock. Arguments: bucket, phase."""

import datetime
import sys

import boto3
import botocore.config
import botocore.exceptions

bucket_name, phase = sys.argv[1:]
s3 = boto3.client("s3", config=botocore.config.Config(retries={"total_max_attempts": 1}))
RETAIN_UNTIL = datetime.datetime(2200, 1, 1, tzinfo=datetime.timezone.utc)
KEYS = ["uploaded", "retained", "held"]


def expect_refused_removals(expected_code):
    for key in KEYS:
        version_id = s3.head_object(Bucket=bucket_name, Key=key)["VersionId"]
        try:
            s3.delete_object(Bucket=bucket_name, Key=key, VersionId=version_id, BypassGovernanceRetention=True)
        except botocore.exceptions.ClientError as error:
            assert error.response["Error"]["Code"] == expected_code, error
        else:
            raise AssertionError(f"version {version_id} of key {key} was removed, expected {expected_code}")


def replicate():
    s3.create_bucket(Bucket=bucket_name)
    s3.put_bucket_versioning(Bucket=bucket_name, VersioningConfiguration={"Status": "Enabled"})
    s3.put_object_lock_configuration(Bucket=bucket_name, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
    s3.put_object(Bucket=bucket_name, Key="uploaded", Body=b"content", ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=RETAIN_UNTIL)
    s3.put_object(Bucket=bucket_name, Key="retained", Body=b"content")
    s3.put_object(Bucket=bucket_name, Key="held", Body=b"content")


def change_old_primary():
    s3.put_object_retention(Bucket=bucket_name, Key="retained", Retention={"Mode": "COMPLIANCE", "RetainUntilDate": RETAIN_UNTIL})
    response = s3.put_object_legal_hold(Bucket=bucket_name, Key="held", LegalHold={"Status": "ON"})
    assert response["ResponseMetadata"]["HTTPHeaders"]["x-amz-replication-status"] == "PENDING", response


def check_outage():
    expect_refused_removals("SlowDown")


def check_drained():
    expect_refused_removals("AccessDenied")
    for key in ["uploaded", "retained"]:
        response = s3.get_object(Bucket=bucket_name, Key=key)
        assert (response["ObjectLockMode"], response["ObjectLockRetainUntilDate"]) == ("COMPLIANCE", RETAIN_UNTIL), response
    assert s3.get_object_legal_hold(Bucket=bucket_name, Key="held")["LegalHold"] == {"Status": "ON"}


globals()[phase]()
