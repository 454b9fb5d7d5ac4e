"""Runs one phase of a failover on a versioned bucket. Arguments: bucket, phase."""

import json
import pathlib
import sys

import boto3

bucket_name, phase = sys.argv[1:]
s3 = boto3.client("s3")
bucket = boto3.resource("s3").Bucket(bucket_name)
ids_path = pathlib.Path.home() / "version_ids.json"
version_ids = json.loads(ids_path.read_text()) if ids_path.exists() else {}
KEYS = ["overwritten", "removed", "private", "captioned"]


def put_versions(body, keys):
    for key in keys:
        version_ids[key] = s3.put_object(Bucket=bucket_name, Key=key, Body=body, ACL="public-read")["VersionId"]
    ids_path.write_text(json.dumps(version_ids))


def read_versions(key):
    return [version.get()["Body"].read() for version in bucket.object_versions.filter(Prefix=key).page_size(1)]


def replicate():
    bucket.create()
    bucket.Versioning().enable()
    put_versions(b"replicated", KEYS)


def change_old_primary():
    put_versions(b"unshipped", KEYS + ["unseen"])


def change_new_primary():
    s3.delete_object(Bucket=bucket_name, Key="removed", VersionId=version_ids["removed"])
    put_versions(b"promoted", ["overwritten"])
    for key in ["private", "unseen"]:
        s3.put_object_acl(Bucket=bucket_name, Key=key, ACL="private")
    bucket.Object("captioned").copy_from(
        CopySource=f"{bucket_name}/captioned", MetadataDirective="REPLACE", Metadata={"caption": "beach"}
    )


def check_result():
    assert read_versions("overwritten") == [b"promoted", b"unshipped", b"replicated"]
    assert read_versions("removed") == [b"replicated"]
    assert read_versions("captioned") == [b"unshipped", b"replicated", b"replicated"]  # The copy is directly above its source.
    assert bucket.Object("captioned").metadata == {"caption": "beach"}
    for key in ["private", "unseen"]:
        assert read_versions(key)[0] == b"unshipped"
        assert len(bucket.Object(key).Acl().grants) == 1, f"{key} is public"
    bucket.object_versions.page_size(2).delete()
    bucket.delete()


globals()[phase]()
