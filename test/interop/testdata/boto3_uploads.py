"""Usage: boto3_uploads.py BUCKET FUNCTION [ARGUMENT...]. Runs one step of a long multipart upload, or a purge."""

import hashlib
import random
import sys

import boto3

client = boto3.client("s3")
bucket = sys.argv[1]
video = {"Bucket": bucket, "Key": "alice/video.mp4"}


def make_part(number):
    return random.Random(number).randbytes(5 << 20)


def find_upload():
    (upload,) = client.list_multipart_uploads(Bucket=bucket)["Uploads"]
    return {**video, "UploadId": upload["UploadId"]}


def create_upload():
    client.create_bucket(Bucket=bucket)
    client.create_multipart_upload(**video, ContentType="video/mp4")


def upload_part(number):
    client.upload_part(**find_upload(), PartNumber=int(number), Body=make_part(int(number)))


def expect_parts(*numbers):
    listed = [str(part["PartNumber"]) for part in client.list_parts(**find_upload())["Parts"]]
    assert listed == list(numbers), f"got parts {listed}, expected {numbers}"


def complete_upload(part_count):
    bodies = [make_part(index + 1) for index in range(int(part_count))]
    parts = [{"PartNumber": index + 1, "ETag": hashlib.md5(body).hexdigest()} for index, body in enumerate(bodies)]
    client.complete_multipart_upload(**find_upload(), MultipartUpload={"Parts": parts})
    response = client.get_object(**video)
    assert response["ContentType"] == "video/mp4" and response["Body"].read() == b"".join(bodies), "the object differs from its parts"


def purge_account():
    # These handlers are the ones in docs/applications.md.
    def accept_purge_parameter(params, context, **_):
        context["purge"] = params.pop("Purge", False)

    def add_purge_query(params, context, **_):
        if context["purge"]:
            params["url"] += "?purge"

    client.meta.events.register("provide-client-params.s3.DeleteObject", accept_purge_parameter)
    client.meta.events.register("before-call.s3.DeleteObject", add_purge_query)

    for key in ("alice/a b+é.jpg", "alice2/photo.jpg"):
        client.put_object(Bucket=bucket, Key=key)
    client.delete_object(Bucket=bucket, Key="alice")
    client.delete_object(Bucket=bucket, Key="alice/", Purge=True)
    keys = [entry["Key"] for entry in client.list_objects_v2(Bucket=bucket)["Contents"]]
    assert keys == ["alice2/photo.jpg"], f"got keys {keys} after the purge"


if __name__ == "__main__":
    globals()[sys.argv[2]](*sys.argv[3:])
