"""Usage: boto3_outage.py EPOCHSTORE BUCKET PHASE. Runs one phase of every case, with small and large bodies."""

import json
import os
import random
import subprocess
import sys
import time
from email.utils import format_datetime
from datetime import timezone
from pathlib import Path

import boto3
import urllib3
from botocore.exceptions import ClientError

binary, bucket, phase = sys.argv[1:]
versioned_bucket = bucket + "-versioned"
client = boto3.client("s3")
cluster_urls = [os.environ[f"EPOCHSTORE_ENDPOINTS_{name}"].split(",")[0] for name in "AB"]
PART_SIZE = 5 << 20


def expect_equal(actual, expected):
    assert actual == expected, f"got {actual!r:.300}, expected {expected!r:.300}"


def expect_error(code, operation, *arguments, **keywords):
    try:
        operation(*arguments, **keywords)
    except ClientError as error:
        expect_equal(error.response["Error"]["Code"], code)
    else:
        raise AssertionError(f"the request succeeded, expected {code}")


def run_command(*arguments, expected_error=None):
    result = subprocess.run([binary, *arguments], capture_output=True, text=True)
    assert (result.returncode != 0) == bool(expected_error) and (expected_error or "") in result.stderr, result
    return result.stdout


class Case:
    """One key through the phases replicate, change_old_primary, change_new_primary and check_result."""

    def __init__(self, size):
        self.prefix = f"{type(self).__name__}-{size}/"
        self.key = self.prefix + "photo"
        self.old, self.new = (random.Random(self.key + name).randbytes(size) for name in ("old", "new"))

    def call(self, operation, **arguments):
        return getattr(client, operation)(**{"Bucket": bucket, "Key": self.key, **arguments})

    def upload(self, body, **arguments):
        if len(body) <= PART_SIZE:
            self.call("put_object", Body=body, **arguments)
            return
        upload_id = self.call("create_multipart_upload", **arguments)["UploadId"]
        parts = [
            {"PartNumber": number, "ETag": self.call("upload_part", UploadId=upload_id, PartNumber=number, Body=part)["ETag"]}
            for number, part in ((1, body[:PART_SIZE]), (3, body[PART_SIZE:]))
        ]
        self.call("complete_multipart_upload", UploadId=upload_id, MultipartUpload={"Parts": parts})

    def copy_onto_itself(self, **arguments):
        self.call("copy_object", CopySource=f"{bucket}/{self.key}", MetadataDirective="REPLACE", **arguments)

    def expect_object(self, body, metadata, **arguments):
        reply = self.call("get_object", **arguments)
        expect_equal((reply["Metadata"], reply["Body"].read()), (metadata, body))

    def expect_anonymous_status(self, status, headers=None, key=None, urls=cluster_urls):
        for url in urls:
            reply = urllib3.request("GET", f"{url}/{bucket}/{key or self.key}", headers=headers)
            expect_equal((url, headers, reply.status), (url, headers, status))

    def expect_report(self, epoch, result, superseded=None):
        lines = run_command("drain-report", str(epoch), "--list", "--json", "--prefix", f"{bucket}/{self.key}").splitlines()
        entries = [(entry["key"], entry["result"], entry.get("superseded"), entry["is_retained"]) for entry in map(json.loads, lines)]
        expect_equal(entries, [(self.key, result, superseded, result == "superseded")])

    def restore(self, epoch, **options):
        new_key = self.prefix + "restored"
        run_command("restore", bucket, self.key, "--epoch", str(epoch), "--to", new_key, **options)
        return new_key

    def replicate(self):
        self.upload(self.old, ACL="public-read", Metadata={"envelope": "old"})

    def change_old_primary(self):
        self.upload(self.new, ACL="public-read", Metadata={"envelope": "new"})


class MakeUnseenUploadPrivate(Case):
    def replicate(self):
        expect_error("NoSuchKey", self.call, "put_object_acl", ACL="private")

    def change_new_primary(self):
        self.call("put_object_acl", ACL="private")
        expect_error("NoSuchKey", self.call, "get_object")
        expect_equal(client.list_objects_v2(Bucket=bucket, Prefix=self.prefix)["KeyCount"], 0)

    def check_result(self):
        self.expect_object(self.new, {"envelope": "new"})
        self.expect_anonymous_status(403)
        self.expect_report(1, "superseded", ["acl"])


class MoveStaleVersion(Case):
    def change_new_primary(self):
        subprocess.run(["aws", "s3", "mv", f"s3://{bucket}/{self.key}", f"s3://{bucket}/{self.prefix}moved"], check=True)

    def check_result(self):
        expect_error("NoSuchKey", self.call, "get_object")
        self.expect_object(self.old, {"envelope": "old"}, Key=self.prefix + "moved")
        self.expect_report(1, "superseded", ["content", "headers", "tags", "acl"])
        restored = self.restore(1)
        self.expect_object(self.new, {"envelope": "new"}, Key=restored)
        expect_equal(len(self.call("get_object_acl", Key=restored)["Grants"]), 1)
        self.restore(1, expected_error="exists")


class PurgeAccount(Case):
    def replicate(self):
        pass

    def change_new_primary(self):
        run_command("purge", bucket, self.prefix, "--yes")

    def check_result(self):
        expect_error("NoSuchKey", self.call, "get_object")
        self.expect_anonymous_status(403)
        line = run_command("drain-report", "1", "--list", "--prefix", f"{bucket}/{self.prefix}").split()
        expect_equal([line[0], *line[3:]], ["superseded", "-", f"{bucket}/{self.key}"])
        self.restore(1, expected_error="retains no copy")


class EditHeadersOfNamedContent(Case):
    def change_new_primary(self):
        self.copy_onto_itself(CopySourceIfMatch=self.call("head_object")["ETag"], Metadata={"envelope": "rotated"})
        self.expect_object(self.old, {"envelope": "rotated"})

    def check_result(self):
        self.expect_object(self.new, {"envelope": "new"})
        self.expect_report(1, "applied")
        self.expect_report(2, "superseded", ["headers", "acl"])
        self.expect_object(self.old, {"envelope": "rotated"}, Key=self.restore(2))


class ShareNamedContent(Case):
    def replicate(self):
        self.upload(self.old)

    def change_old_primary(self):
        self.upload(self.new)

    def change_new_primary(self):
        def edit_if(header, value, operation, **arguments):
            conditional = boto3.client("s3")
            conditional.meta.events.register("before-sign.s3.*", lambda request, **_: request.headers.add_header(header, value))
            getattr(conditional, operation)(Bucket=bucket, Key=self.key, **arguments)

        etag = self.call("head_object")["ETag"]
        for header, value in (("If-Match", '"other"'), ("If-None-Match", etag), ("If-Unmodified-Since", "Sat, 01 Jan 2000 00:00:00 GMT")):
            expect_error("PreconditionFailed", edit_if, header, value, "put_object_acl", ACL="public-read")
            expect_error("PreconditionFailed", edit_if, header, value, "delete_object_tagging")
        self.expect_anonymous_status(403, urls=cluster_urls[1:])
        edit_if("If-Match", etag, "put_object_acl", ACL="public-read")
        self.call("put_object_tagging", VersionId="null", Tagging={"TagSet": [{"Key": "reviewed", "Value": "yes"}]})
        self.expect_anonymous_status(200, urls=cluster_urls[1:])
        expect_equal(json.loads(run_command("inspect", bucket, self.key, "--json"))["clusters"]["b"]["bound"], ["tags", "acl"])

    def check_result(self):
        self.expect_object(self.new, {})
        self.expect_anonymous_status(403)
        expect_equal(self.call("get_object_tagging")["TagSet"], [])


class EditCaptionAfterRevocation(Case):
    def change_old_primary(self):
        self.call("put_object_acl", ACL="private")

    def change_new_primary(self):
        self.copy_onto_itself(ACL="public-read", Metadata={"caption": "beach"})

    def check_result(self):
        self.expect_object(self.old, {"caption": "beach"})
        self.expect_anonymous_status(403)
        self.expect_report(1, "applied")


class RevalidateAfterHeaderEdit(Case):
    def get_date(self):
        return format_datetime(self.call("head_object")["LastModified"].astimezone(timezone.utc), usegmt=True)

    def get_date_path(self):
        """Returns the file that holds the date of the content that loses."""
        return Path.home() / self.prefix.strip("/")

    def expect_validation(self, date, is_valid, **options):
        self.expect_anonymous_status(304 if is_valid else 200, {"If-Modified-Since": date}, **options)
        self.expect_anonymous_status(206 if is_valid else 200, {"If-Range": date, "Range": "bytes=1-"}, **options)

    def expect_validation_by_issuer(self, date, url):
        """A standby that issued date sends the whole body whenever the primary takes over 0.5 s to confirm it."""
        body, deadline = self.call("get_object")["Body"].read(), time.monotonic() + 30
        for headers, status in (({"If-Modified-Since": date}, 304), ({"If-Range": date, "Range": "bytes=1-"}, 206)):
            while (reply := urllib3.request("GET", f"{url}/{bucket}/{self.key}", headers=headers)).status != status:
                expect_equal((reply.headers["x-epochstore-role"], reply.status, reply.data), ("standby", 200, body))
                assert time.monotonic() < deadline, f"{url} still answers 200 to {headers}, expected {status}"
                time.sleep(0.1)

    def change_new_primary(self):
        self.copy_onto_itself(ACL="public-read", Metadata={"caption": "beach"})
        self.get_date_path().write_text(self.get_date())

    def check_result(self):
        self.expect_validation(self.get_date_path().read_text(), False)
        for url in cluster_urls:  # Which cluster issued the merged date depends on the duration of the phases.
            self.expect_validation_by_issuer(self.get_date(), url)


class RevalidateAfterOverwrite(RevalidateAfterHeaderEdit):
    def change_old_primary(self):
        super().change_old_primary()
        self.get_date_path().write_text(self.get_date())

    def change_new_primary(self):
        self.expect_validation(self.get_date_path().read_text(), False, urls=cluster_urls[1:])
        self.upload(b"third content", ACL="public-read")
        self.expect_validation(self.get_date_path().read_text(), False, urls=cluster_urls[1:])


class RevalidateUnchangedObject(RevalidateAfterHeaderEdit):
    def change_old_primary(self):
        self.get_date_path().write_text(self.get_date())

    def change_new_primary(self):
        self.expect_validation(self.get_date_path().read_text(), True, urls=cluster_urls[1:])

    def check_result(self):
        date = self.get_date_path().read_text()
        self.expect_validation(date, True, urls=cluster_urls[1:])
        self.expect_validation_by_issuer(date, cluster_urls[0])


class RestoreNoncurrentVersion(Case):
    def call(self, operation, **arguments):
        return super().call(operation, Bucket=versioned_bucket, **arguments)

    def change_old_primary(self):
        super().change_old_primary()
        self.call("delete_object")

    def change_new_primary(self):
        self.upload(b"third content")

    def check_result(self):
        command = ("restore", versioned_bucket, self.key, "--to", self.key, "--epoch")
        oldest = client.list_object_versions(Bucket=versioned_bucket, Prefix=self.key)["Versions"][-1]["VersionId"]
        run_command(*command, "1", expected_error="exists")
        run_command(*command, "2", "--version-id", oldest, expected_error="no such version")
        run_command(*command, "1", "--overwrite")
        self.expect_object(self.new, {"envelope": "new"})
        expect_equal(len(self.call("get_object_acl")["Grants"]), 1)
        run_command(*command, "1", "--overwrite", "--version-id", oldest)
        self.expect_object(self.old, {"envelope": "old"})


if phase == "replicate":
    client.create_bucket(Bucket=bucket)
    client.create_bucket(Bucket=versioned_bucket)
    client.put_bucket_versioning(Bucket=versioned_bucket, VersioningConfiguration={"Status": "Enabled"})
for case in (*Case.__subclasses__(), RevalidateAfterOverwrite, RevalidateUnchangedObject):
    for size in (1000, 300_000, 2 << 20, PART_SIZE + 1000):
        print(case.__name__, size, flush=True)
        getattr(case(size), phase)()
