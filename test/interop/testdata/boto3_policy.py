"""Runs one phase of a failover on a bucket with a policy and lifecycle rules. Arguments: bucket, phase."""

import json
import sys

import boto3
import botocore.config
import botocore.exceptions

bucket_name, phase = sys.argv[1:]
s3 = boto3.client("s3")
bucket = boto3.resource("s3").Bucket(bucket_name)
anonymous = boto3.client("s3", config=botocore.config.Config(signature_version=botocore.UNSIGNED))


def expect_error(expected_code, operation, **arguments):
    try:
        operation(Bucket=bucket_name, **arguments)
    except botocore.exceptions.ClientError as error:
        assert error.response["Error"]["Code"] == expected_code, error
    else:
        raise AssertionError(f"{arguments} succeeded, expected {expected_code}")


def make_read_statement(condition):
    resource = f"arn:aws:s3:::{bucket_name}/*"
    return {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": resource, "Condition": condition}


def replicate():
    bucket.create(ObjectOwnership="BucketOwnerEnforced")
    bucket.Versioning().enable()
    for key in ["public/expired", "public/retagged", "history", "history", "history"]:
        bucket.put_object(Key=key, Tagging="shared=true")
    bucket.put_object(Key="internal")
    bucket.Object("marker").delete()
    bucket.Object("upload").initiate_multipart_upload()
    statements = [
        make_read_statement({"StringEquals": {"s3:ExistingObjectTag/shared": "true"}}),
        make_read_statement({"IpAddress": {"aws:SourceIp": "127.0.0.2/32"}}),
    ]
    bucket.Policy().put(Policy=json.dumps({"Version": "2012-10-17", "Statement": statements}))


def change_old_primary():
    anonymous.get_object(Bucket=bucket_name, Key="public/retagged")
    s3.delete_object_tagging(Bucket=bucket_name, Key="public/retagged")
    s3.put_public_access_block(Bucket=bucket_name, PublicAccessBlockConfiguration={"BlockPublicPolicy": True})


def change_new_primary():
    expect_error("AccessDenied", s3.put_bucket_policy, Policy=bucket.Policy().policy)
    expect_error("AccessControlListNotSupported", s3.put_object, Key="new", ACL="public-read")
    shared = {"And": {"Prefix": "public/", "Tags": [{"Key": "shared", "Value": "true"}]}}
    rules = [
        {"Status": "Enabled", "ID": "shared", "Filter": shared, "Expiration": {"Days": 1}},
        {
            "Status": "Enabled",
            "Filter": {},
            "Expiration": {"ExpiredObjectDeleteMarker": True},
            "NoncurrentVersionExpiration": {"NoncurrentDays": 1, "NewerNoncurrentVersions": 1},
            "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1},
        },
    ]
    bucket.LifecycleConfiguration().put(LifecycleConfiguration={"Rules": rules})
    assert 'rule-id="shared"' in bucket.Object("public/retagged").expiration


def check_result():
    expect_error("AccessDenied", anonymous.get_object, Key="public/retagged")
    listing = s3.list_object_versions(Bucket=bucket_name)
    expected_keys = ["history", "history", "internal", "public/expired", "public/retagged"]
    assert [version["Key"] for version in listing["Versions"]] == expected_keys, listing
    assert [marker["Key"] for marker in listing["DeleteMarkers"]] == ["public/expired"], listing
    assert not list(bucket.multipart_uploads.all())


globals()[phase]()
